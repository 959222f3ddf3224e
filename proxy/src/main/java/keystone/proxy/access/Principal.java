package keystone.proxy.access;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import org.jspecify.annotations.Nullable;

/** A user's rights, with what every statement asks of them worked out once. For one loop. */
final class Principal {
  static final Principal UNLIMITED = new Principal(Rights.ALL);

  final Rights rights;
  final boolean hasAccess;
  final boolean readsAll;
  final boolean writesAll;
  final boolean writesSome;
  final boolean managesSome;
  final Set<String> labelsDecidingWrites;
  private final Set<String> labelsDecidingReads;

  /** Those that can change what it sees or may write. None if it may do everything. */
  private final List<String> testedLabels;

  private @Nullable VisibleGraph graph;

  Principal(Rights rights) {
    this.rights = rights;
    labelsDecidingWrites = rights.decidingLabels(List.of(Action.SET_PROPERTY, Action.DELETE));
    labelsDecidingReads = rights.decidingLabels(Rights.READS);
    hasAccess = rights.allows(Action.ACCESS);
    readsAll = rights.elements().allMatch(element -> rights.allowsAll(Rights.READS, element));
    writesAll = rights.elements().allMatch(element -> rights.allowsAll(Rights.WRITES, element));
    writesSome =
        Stream.concat(rights.granted().stream(), rights.limited().stream())
            .anyMatch(grant -> Rights.WRITES.stream().anyMatch(grant.action()::includes));
    managesSome = rights.allowsSomeCommand();
    testedLabels =
        Stream.concat(
                labelsDecidingReads.stream().filter(_ -> !readsAll),
                labelsDecidingWrites.stream().filter(_ -> !writesAll))
            .distinct()
            .toList();
  }

  boolean testsLabelWithoutKey(Catalog catalog) {
    for (int i = 0; i < testedLabels.size(); i++) {
      if (!LabelMarks.hasKey(testedLabels.get(i), catalog)) {
        return true;
      }
    }
    return false;
  }

  /** Only for one that does not read all. */
  VisibleGraph graph(Catalog catalog) {
    if (graph == null || !graph.suits(catalog)) {
      graph = new VisibleGraph(rights, labelsDecidingReads, catalog);
    }
    return graph;
  }
}
