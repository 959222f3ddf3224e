package keystone.bulk.load;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.mapping.IdSpace;
import keystone.bulk.mapping.Layout;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.ValueColumn;

/**
 * The vertices that one batch's column of ends names by ids that are no keys: in the import's own
 * files, or else in the cluster, by the entries of a unique constraint. That takes one round.
 */
final class EndsByValue {
  private final Layout.IdColumn end;
  private final IdSpace space;
  private final Map<VertexId, VertexId> owners;

  EndsByValue(Layout.IdColumn end, ValueColumn cells, int rowCount, ImportTarget target) {
    this.end = end;
    this.space = end.space();
    Unique constraint = space.constraint();
    List<VertexId> entries =
        constraint == null
            ? List.of()
            : IntStream.range(0, rowCount)
                .mapToObj(cells::get)
                .filter(id -> id instanceof Long || id instanceof String)
                .flatMap(this::meaningsOf)
                .filter(id -> space.find(id) == null)
                .distinct()
                .map(id -> entryOf(constraint, id))
                .toList();
    if (constraint != null && !entries.isEmpty() && !constraint.isComplete()) {
      throw new BulkException(
          "edges' ends are found by the constraint %s, which is still being built or checked. Run the import again once that has ended."
              .formatted(constraint.name()));
    }
    this.owners = entries.isEmpty() ? Map.of() : target.ownersOf(entries);
  }

  /** There are two if the cell could mean a number or a text, and both are in use. */
  List<VertexId> find(Object id) {
    Unique constraint = space.constraint();
    if (constraint == null) {
      VertexId found = space.find(id);
      return found == null ? List.of() : List.of(found);
    }
    return meaningsOf(id)
        .flatMap(meant ->
            Stream.ofNullable(
                space.find(meant) != null
                    ? space.find(meant)
                    : owners.get(entryOf(constraint, meant))))
        .toList();
  }

  private Stream<Object> meaningsOf(Object id) {
    return id instanceof Long && !end.declared() ? Stream.of(id, id.toString()) : Stream.of(id);
  }

  private static VertexId entryOf(Unique constraint, Object id) {
    return Objects.requireNonNull(UniqueEntries.of(constraint, List.of(id)));
  }
}
