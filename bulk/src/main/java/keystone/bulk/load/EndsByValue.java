package keystone.bulk.load;

import static keystone.bulk.load.RecordFormat.END;
import static keystone.bulk.load.RecordFormat.START;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import keystone.bulk.ImportTarget;
import keystone.bulk.mapping.IdTable;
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

  private static final long KNOWN_ENTRY_BYTES = 200;

  /** A cell's value, as the key of a vertex without a label. */
  private record Cell(int constraintId, VertexId value) {}

  private final ImportTarget target;
  private final Lookups lookups;
  private final Buckets buckets;
  private final Problems dangling;
  private final Problems ambiguous;
  private final Set<Integer> populatedIds;

  /** Earlier answers of the cluster, as many as fit. The fence keeps them true. */
  private final Map<Cell, Optional<VertexId>> known = new ConcurrentHashMap<>();

  private final AtomicLong knownBytesLeft;

  EndsByValue(
      ImportTarget target,
      Lookups lookups,
      Buckets buckets,
      Problems dangling,
      Problems ambiguous,
      long cacheBytes) {
    this.knownBytesLeft = new AtomicLong(cacheBytes);
    this.target = target;
    this.lookups = lookups;
    this.buckets = buckets;
    this.dangling = dangling;
    this.ambiguous = ambiguous;
    this.populatedIds =
        lookups.constraints().stream()
            .filter(constraint -> target.anyVertex(constraint.entryLabel()) != null)
            .map(Unique::id)
            .collect(Collectors.toSet());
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
        Map<Cell, Optional<VertexId>> stored = storedOwners(edges, first, end);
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

  private Map<Cell, Optional<VertexId>> storedOwners(Records edges, int first, int end) {
    Map<Cell, VertexId> entries = new HashMap<>();
    for (int edge = first; edge < end && !populatedIds.isEmpty(); edge++) {
      for (int side = START; side <= END; side++) {
        Layout.IdColumn column = columnOf(edges, edge, side);
        if (lookups.of(column) instanceof Lookup.ByValue(Unique constraint, IdTable table)
            && populatedIds.contains(constraint.id())) {
          for (VertexId value : meaningsOf(edges.vertex(edge, side), column)) {
            Cell cell = new Cell(constraint.id(), value);
            if (!known.containsKey(cell) && table.find(value.keyValue()) == null) {
              entries.computeIfAbsent(cell, _ -> entryOf(constraint, value));
            }
          }
        }
      }
    }
    Map<VertexId, VertexId> owners =
        entries.isEmpty() ? Map.of() : target.ownersOf(List.copyOf(entries.values()));
    Map<Cell, Optional<VertexId>> rest = new HashMap<>();
    entries.forEach((cell, entry) -> {
      VertexId owner = owners.get(entry);
      long bytes = KNOWN_ENTRY_BYTES + 2L * (lengthOf(cell.value) + lengthOf(owner));
      (knownBytesLeft.addAndGet(-bytes) >= 0 ? known : rest).put(cell, Optional.ofNullable(owner));
    });
    return rest;
  }

  private static int lengthOf(@Nullable VertexId vertex) {
    return vertex == null || vertex.text() == null ? 0 : vertex.text().length();
  }

  private @Nullable VertexId find(
      Records edges, int edge, int side, Map<Cell, Optional<VertexId>> stored) {
    Layout.IdColumn column = columnOf(edges, edge, side);
    VertexId id = edges.vertex(edge, side);
    if (!(lookups.of(column) instanceof Lookup.ByValue lookup)) {
      return id;
    }
    List<VertexId> found = new ArrayList<>(2);
    for (VertexId value : meaningsOf(id, column)) {
      Cell cell = new Cell(lookup.constraint().id(), value);
      Optional.ofNullable(lookup.table().find(value.keyValue()))
          .or(() -> stored.getOrDefault(cell, known.getOrDefault(cell, Optional.empty())))
          .ifPresent(found::add);
    }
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

  private static List<VertexId> meaningsOf(VertexId value, Layout.IdColumn column) {
    VertexId twin = column.declared() ? null : Twins.twinOf(value);
    return twin == null ? List.of(value) : List.of(value, twin);
  }

  private static VertexId entryOf(Unique constraint, VertexId value) {
    return Objects.requireNonNull(UniqueEntries.of(constraint, List.of(value.keyValue())));
  }
}
