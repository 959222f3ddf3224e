package keystone.proxy.schema;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keystone.model.ErrorCode;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.Administration;
import keystone.query.graph.Read;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * A key decides where a label's vertices live, so it changes only while the label is empty. A
 * statement looks whether it is. The commit closes the label to writes, and looks again (C1).
 */
record KeyChanges(Administration administration) {
  /** Whether no vertex has the label, be it as a second one. */
  boolean isUnused(int label, Catalog catalog) {
    return isEmpty(label)
        && marksOf(label, catalog).stream()
            .allMatch(mark ->
                findsNothing(
                    mark.carrier(), List.of(new Filter(mark.property(), Comparison.EQUAL, true))));
  }

  boolean isEmpty(int label) {
    return findsNothing(label, List.of());
  }

  /** Closes the labels whose keys these change. Returns null if there are none. */
  Catalog.@Nullable Fence close(List<SessionCommand> changes) {
    Catalog catalog = administration.latestCatalog();
    Set<Integer> labels = new TreeSet<>();
    for (SessionCommand change : changes) {
      if (change instanceof SessionCommand.DeclareKey(_, Catalog.Key key)) {
        labels.add(key.label());
        marksOf(key.label(), catalog).forEach(mark -> labels.add(mark.carrier()));
      } else if (change instanceof SessionCommand.DropKey drop) {
        labels.add(drop.label());
      }
    }
    return labels.isEmpty()
        ? null
        : administration.closeNames(
            labels.stream().mapToInt(Integer::intValue).toArray(), new int[0]);
  }

  /**
   * The command to send for a change. Any other than that of a key stays as it is.
   *
   * @throws RetryReason if the label has come into use
   */
  SessionCommand behind(Catalog.Fence fence, SessionCommand change) {
    return switch (change) {
      case SessionCommand.DeclareKey(_, Catalog.Key key) -> {
        require(isUnused(key.label(), administration.latestCatalog()));
        yield new SessionCommand.DeclareKey(fence.session(), key);
      }
      case SessionCommand.DropKey(_, int label) -> {
        require(isEmpty(label));
        yield new SessionCommand.DropKey(fence.session(), label);
      }
      default -> change;
    };
  }

  private static void require(boolean empty) {
    if (!empty) {
      throw new StaleSnapshot(
          ErrorCode.CONFLICT, "A label came into use before its key could be changed");
    }
  }

  private static List<LabelMarks.Mark> marksOf(int label, Catalog catalog) {
    return LabelMarks.giving(catalog.labels().name(label), catalog.labels(), catalog.properties());
  }

  private boolean findsNothing(int label, List<Filter> filters) {
    Projection keys = new Projection(true, false, new int[0], false, false);
    ReadSpec scan = new ReadSpec.Scan(label, filters, new Limit(1, Limit.ANY_ORDER, false), keys);
    return administration.read(reader -> {
      try (Read read = reader.open(scan, ReadInput.NONE)) {
        return read.next() == null;
      }
    });
  }
}
