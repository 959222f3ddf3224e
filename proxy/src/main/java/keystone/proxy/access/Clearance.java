package keystone.proxy.access;

import java.util.BitSet;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.User;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Wanted;
import keystone.query.graph.Read;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's rights, and all that it has needed them for, so that other rights can be held
 * against what it has already read. Every read is checked here as it leaves for the storage nodes,
 * so no plan can get around it. One that could return something forbidden is refused whole.
 */
public final class Clearance {
  /** Tokens are noted by their distance from this one, which is the lowest. */
  private static final int FIRST = ReadSpec.ANY_LABEL;

  private final BitSet labels = new BitSet();
  private final BitSet types = new BitSet();
  private User.Role role = User.Role.READ;
  private String action = "";
  private Rights rights = Rights.ALL;

  /** Takes these rights in place of the former, or throws if they do not cover what was needed. */
  public void renew(Rights current, Catalog catalog) {
    if (!current.equals(rights)) {
      current.require(role, action);
      labels.stream().forEach(label -> current.checkLabel(label + FIRST, catalog));
      types.stream().forEach(type -> current.checkType(type + FIRST, catalog));
      rights = current;
    }
  }

  public void require(User.Role needed, String what) {
    rights.require(needed, what);
    if (needed.compareTo(role) > 0) {
      role = needed;
      action = what;
    }
  }

  /** Whether it may see other users, teams and their transactions. If so, it now has. */
  public boolean seesOthers() {
    if (rights.isAdmin()) {
      require(User.Role.ADMIN, "see other users and teams");
    }
    return rights.isAdmin();
  }

  /** Whether the user is limited to some labels or types. */
  public boolean isLimited() {
    return rights.labels() != null || rights.types() != null;
  }

  public void checkWrites(List<Change> changes, Catalog catalog) {
    rights.checkWrites(changes, catalog);
  }

  public void checkNames(SessionCommand.MakeTokens names) {
    rights.checkNames(names);
  }

  /** The marks by which a permitted label leads a plan to a forbidden one among these. */
  public List<LabelMarks.Mark> obstacles(BitSet carriers, Catalog catalog) {
    List<String> permitted = rights.labels();
    if (permitted == null
        || carriers.stream().mapToObj(catalog.labels()::name).allMatch(permitted::contains)) {
      return List.of();
    }
    return LabelMarks.all(catalog.labels(), catalog.properties()).stream()
        .filter(mark -> carriers.get(mark.carrier()))
        .filter(mark -> rights.isShutOutBy(catalog.labels().name(mark.carrier()), mark.label()))
        .toList();
  }

  /** If it passes, the read's answer must go through {@link #narrowed}. */
  public void checkRead(ReadSpec spec, ReadInput input, Catalog catalog) {
    checkLabels(input.vertices(), catalog);
    checkLabels(input.partners(), catalog);
    checkLabels(input.wanted().starts(), catalog);
    checkLabels(input.wanted().vertices(), catalog);
    int found =
        switch (spec) {
          case ReadSpec.Fetch _ -> Catalog.UNKNOWN;
          case ReadSpec.Scan scan -> scan.label();
          case ReadSpec.Expand expand -> checkExpand(expand, input, catalog);
          case ReadSpec.EdgeScan scan -> {
            checkType(scan.type(), catalog);
            yield ReadSpec.ANY_LABEL;
          }
        };
    if (found != ReadSpec.ANY_LABEL || !input.wanted().narrows(spec)) {
      checkLabel(found, catalog);
    }
  }

  /**
   * The read without the rows that its plan would drop for their labels, if the user is limited. A
   * test that comes first could otherwise fail on a forbidden value, and so tell it.
   */
  public Read narrowed(Read read, ReadSpec spec, Wanted wanted) {
    return rights.labels() != null && wanted.narrows(spec) ? new NarrowedRead(read, wanted) : read;
  }

  public void checkLabel(int label, Catalog catalog) {
    // A label without a name is the system's own, or comes from an element id that nothing has.
    if (label < catalog.labels().names().size() && !labels.get(label - FIRST)) {
      rights.checkLabel(label, catalog);
      labels.set(label - FIRST);
    }
  }

  /** Returns the label of the far ends that it finds, or none if it tells nothing of them. */
  private int checkExpand(ReadSpec.Expand expand, ReadInput input, Catalog catalog) {
    if (expand.types().length == 0) {
      checkType(ReadSpec.ANY_LABEL, catalog);
    }
    for (int type : expand.types()) {
      checkType(type, catalog);
    }
    VertexSet farEnds = expand.farEnds();
    checkLabels(farEnds == null ? null : farEnds.vertices(), catalog);
    boolean givesDegrees =
        input.wanted().degreesOnly()
            || (expand.projection().countOnly()
                && expand.filters().isEmpty()
                && expand.bound() == null);
    return expand.farLabel() == ReadSpec.ANY_LABEL
            && (givesDegrees || farEnds != null || input.partners() != null)
        ? Catalog.UNKNOWN
        : expand.farLabel();
  }

  private void checkLabels(@Nullable BitSet tokens, Catalog catalog) {
    if (tokens != null) {
      tokens.stream().forEach(label -> checkLabel(label, catalog));
    }
  }

  private void checkLabels(@Nullable VertexColumn vertices, Catalog catalog) {
    for (int row = 0; vertices != null && row < vertices.size(); row++) {
      if (row == 0 || vertices.label(row) != vertices.label(row - 1)) {
        checkLabel(vertices.label(row), catalog);
      }
    }
  }

  private void checkType(int type, Catalog catalog) {
    if (!types.get(type - FIRST)) {
      rights.checkType(type, catalog);
      types.set(type - FIRST);
    }
  }
}
