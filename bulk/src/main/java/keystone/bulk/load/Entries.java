package keystone.bulk.load;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;

/**
 * The entries that an import's vertices get for unique constraints (U7). They are spilled as
 * vertices, so the check of keys also finds repeated values, in the files and in the cluster.
 */
final class Entries {
  private final Catalog catalog;

  /** Takes the catalog as it is before any row is read. */
  Entries(Catalog catalog) {
    this.catalog = catalog;
  }

  /** The constraints on any of a row's labels. */
  List<Unique> constraintsOn(List<String> labels) {
    return catalog.enforcedUniques().stream()
        .filter(unique -> labels.contains(catalog.labels().name(unique.label())))
        .toList();
  }

  /** The labels of the entries that vertices with these identifying labels can have. */
  static IntStream labelsFor(int[] carriers, Catalog catalog) {
    return covering(carriers, catalog).mapToInt(Unique::entryLabel);
  }

  /** Fails unless the spilled entries are those that the constraints call for behind the fence. */
  void requireCurrent(int[] carriers, Catalog fenced) {
    Set<Integer> now = covering(carriers, fenced).map(Unique::id).collect(Collectors.toSet());
    Set<Integer> before =
        catalog.enforcedUniques().stream()
            .filter(unique ->
                Arrays.stream(carriers)
                    .anyMatch(carrier -> UniqueCover.of(unique, carrier, fenced) != null))
            .map(Unique::id)
            .collect(Collectors.toSet());
    if (!now.equals(before)) {
      throw new BulkException(
          "a unique constraint on these labels was created or dropped while the files were read. Import them again.");
    }
  }

  static Unique constraintOf(VertexId entry, Catalog catalog) {
    return catalog.uniques().stream()
        .filter(unique -> unique.entryLabel() == entry.label())
        .findAny()
        .orElseThrow();
  }

  private static Stream<Unique> covering(int[] carriers, Catalog catalog) {
    return Arrays.stream(carriers)
        .boxed()
        .flatMap(carrier -> UniqueCover.ofCarrier(carrier, catalog).stream())
        .map(UniqueCover::unique)
        .filter(unique -> !unique.isDropped())
        .distinct();
  }
}
