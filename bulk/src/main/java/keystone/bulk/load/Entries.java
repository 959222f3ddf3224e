package keystone.bulk.load;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.bulk.mapping.Layout;
import keystone.bulk.spill.Spill;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.catalog.UniqueEntries;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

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
        .filter(unique -> !unique.type().onEdges() && labels.contains(unique.subject(catalog)))
        .toList();
  }

  /**
   * The labels of the entries that vertices with these identifying labels, and edges of these
   * types, can have.
   */
  static IntStream labelsFor(int[] carriers, int[] types, Catalog catalog) {
    return covering(catalog.enforcedUniques(), carriers, types, catalog)
        .mapToInt(Unique::entryLabel);
  }

  /** Empty if the rows were held to the constraints that there are behind the fence. */
  Optional<String> changeIn(int[] carriers, int[] types, Catalog fenced) {
    Set<Integer> now =
        covering(fenced.enforcedUniques(), carriers, types, fenced)
            .map(Unique::id)
            .collect(Collectors.toSet());
    Set<Integer> before =
        covering(catalog.enforcedUniques(), carriers, types, fenced)
            .map(Unique::id)
            .collect(Collectors.toSet());
    return now.equals(before)
        ? Optional.empty()
        : Optional.of("a constraint on these labels or types was created or dropped");
  }

  /** Spills the entry for some values, and those that it rules out. None counts as a vertex. */
  static void spill(
      Unique unique,
      List<@Nullable Object> values,
      PropertyMap row,
      long origin,
      Buckets buckets,
      Spill spill,
      int worker)
      throws IOException {
    List<VertexId> equal =
        unique.type().hasEntries() ? UniqueEntries.ofAllEqual(unique, values) : List.of();
    VertexId own = equal.size() == 1 ? equal.getFirst() : UniqueEntries.of(unique, values);
    for (VertexId entry : equal) {
      ByteWriter out = spill.add(worker, buckets.of(entry), 0);
      int start =
          RecordFormat.begin(
              out,
              entry.equals(own) ? 0 : RecordFormat.ONLY_CHECKED,
              entry,
              RecordFormat.NO_END,
              origin);
      SpilledProperties.write(out, row);
      RecordFormat.end(out, start);
    }
  }

  Catalog catalog() {
    return catalog;
  }

  /** The column of a file that a message about a constraint names. */
  static int columnOf(Unique unique, Layout file, Catalog catalog) {
    return file.cells().properties().stream()
        .filter(
            property -> unique.properties().contains(catalog.properties().token(property.name())))
        .mapToInt(Layout.Property::column)
        .findFirst()
        .orElse(idColumnOf(file));
  }

  static int idColumnOf(Layout file) {
    return file instanceof Layout.Vertices vertices && vertices.id() != null
        ? vertices.id().column()
        : 0;
  }

  static Unique constraintOf(VertexId entry, Catalog catalog) {
    return catalog.uniques().stream()
        .filter(unique -> unique.entryLabel() == entry.label())
        .findAny()
        .orElseThrow();
  }

  /** Those of some constraints that bind such vertices or edges. */
  static Stream<Unique> covering(
      List<Unique> constraints, int[] carriers, int[] types, Catalog catalog) {
    return constraints.stream()
        .filter(unique ->
            unique.type().onEdges()
                ? Arrays.stream(types).anyMatch(type -> type == unique.label())
                : Arrays.stream(carriers)
                    .anyMatch(carrier -> UniqueCover.of(unique, carrier, catalog) != null));
  }
}
