package keystone.bulk.load;

import static keystone.bulk.load.RecordFormat.END;
import static keystone.bulk.load.RecordFormat.START;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import keystone.bulk.ImportTarget;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.Lookup;
import keystone.bulk.mapping.Lookups;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Problems;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ends that edges name by a constraint's values: among the import's own vertices, or else
 * by the cluster's entries. It runs behind the fence, so all rows see the same owner of a value.
 */
final class EndsByValue {
  /** How many edges share one read of the cluster. */
  private static final int EDGES_PER_READ = 8_192;

  /** A cell's value, as the key of a vertex without a label. */
  private record Cell(Unique constraint, VertexId value) {}

  private final ImportTarget target;
  private final Lookups lookups;
  private final Buckets buckets;
  private final Problems dangling;
  private final Problems ambiguous;
  private final List<Unique> populated;

  EndsByValue(
      ImportTarget target,
      Lookups lookups,
      Buckets buckets,
      Problems dangling,
      Problems ambiguous) {
    this.target = target;
    this.lookups = lookups;
    this.buckets = buckets;
    this.dangling = dangling;
    this.ambiguous = ambiguous;
    this.populated =
        lookups.constraints().stream()
            .filter(constraint -> target.anyVertex(constraint.entryLabel()) != null)
            .toList();
  }

  /**
   * Empty if each of the constraints has all its entries, so that a missing one means no vertex.
   */
  static Optional<String> gapIn(List<Unique> constraints, Catalog fenced) {
    return constraints.stream()
        .filter(constraint -> {
          Unique now = fenced.unique(constraint.id());
          return now == null || !now.isComplete();
        })
        .findFirst()
        .map(constraint -> "the constraint " + constraint.name() + " lacks entries");
  }

  /** Spills each of a bucket's edges anew, to the bucket of the vertex that it starts at. */
  void resolve(int worker, int bucket) throws IOException {
    for (Spill.Slice slice : buckets.byValue.slices(bucket)) {
      Records edges = buckets.inMemory(worker).outgoing().load(slice).sort();
      for (int first = 0; first < edges.count(); first += EDGES_PER_READ) {
        int end = Math.min(edges.count(), first + EDGES_PER_READ);
        Map<Cell, VertexId> stored = storedOwners(edges, first, end);
        for (int edge = first; edge < end; edge++) {
          VertexId from = find(edges, edge, START, stored);
          VertexId to = from == null ? null : find(edges, edge, END, stored);
          if (from != null && to != null) {
            edges.writeBetween(edge, from, to, buckets.outgoing.add(worker, buckets.of(from)));
          }
        }
      }
    }
  }

  private Map<Cell, VertexId> storedOwners(Records edges, int first, int end) {
    Map<Cell, VertexId> entries = new HashMap<>();
    for (int edge = first; edge < end && !populated.isEmpty(); edge++) {
      for (int side = START; side <= END; side++) {
        Layout.IdColumn column = columnOf(edges, edge, side);
        if (lookups.of(column) instanceof Lookup.ByValue lookup
            && populated.contains(lookup.constraint())) {
          meaningsOf(edges.vertex(edge, side), column)
              .filter(value -> lookup.table().find(value.keyValue()) == null)
              .forEach(value ->
                  entries.computeIfAbsent(
                      new Cell(lookup.constraint(), value), EndsByValue::entryOf));
        }
      }
    }
    if (!entries.isEmpty()) {
      Map<VertexId, VertexId> owners = target.ownersOf(List.copyOf(entries.values()));
      entries.values().retainAll(owners.keySet());
      entries.replaceAll((_, entry) -> Objects.requireNonNull(owners.get(entry)));
    }
    return entries;
  }

  private @Nullable VertexId find(Records edges, int edge, int side, Map<Cell, VertexId> stored) {
    Layout.IdColumn column = columnOf(edges, edge, side);
    VertexId id = edges.vertex(edge, side);
    if (!(lookups.of(column) instanceof Lookup.ByValue lookup)) {
      return id;
    }
    List<VertexId> found =
        meaningsOf(id, column)
            .flatMap(value -> {
              VertexId own = lookup.table().find(value.keyValue());
              return Stream.ofNullable(
                  own != null ? own : stored.get(new Cell(lookup.constraint(), value)));
            })
            .toList();
    if (found.size() == 1) {
      return found.getFirst();
    }
    Origin origin = edges.origin(edge);
    buckets
        .file(origin.file())
        .cells()
        .report(
            found.isEmpty() ? dangling : ambiguous,
            origin.line(),
            column.column(),
            found.isEmpty()
                ? RowContext.missing(id, column)
                : "it could be the number or the text, and %s has both. %s"
                    .formatted(column.space(), column.howToDeclare()));
    return null;
  }

  private Layout.IdColumn columnOf(Records edges, int edge, int side) {
    Layout.Edges file = (Layout.Edges) buckets.file(edges.origin(edge).file());
    return side == START ? file.from() : file.to();
  }

  private static Stream<VertexId> meaningsOf(VertexId value, Layout.IdColumn column) {
    VertexId twin = column.declared() ? null : Twins.twinOf(value);
    return twin == null ? Stream.of(value) : Stream.of(value, twin);
  }

  private static VertexId entryOf(Cell cell) {
    return Objects.requireNonNull(
        UniqueEntries.of(cell.constraint, List.of(cell.value.keyValue())));
  }
}
