package keystone.query.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * A statement's source of vertices' current rows. It fetches them whole, a batch at a time, and
 * remembers them. A vertex that is deleted, or that storage lacks, has null for a row.
 */
sealed class VertexRows permits RowParts {
  static final int ENTRY_BYTES = 96;
  static final ReadSpec WHOLE_ROWS =
      new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));
  private static final int REMEMBERED_VERTICES = 8 * Batch.ROWS;
  private static final int REMEMBERED_BYTES = 32 << 20;

  final Execution execution;
  final Memory.Reservation memory;
  private final Set<VertexId> deleted;
  private final Map<VertexId, PropertyMap> fetched = new HashMap<>();
  // Never forgotten: a new vertex can be read before it is in the write set, which counts its
  // memory.
  private final Map<VertexId, PropertyMap> created = new HashMap<>();

  VertexRows(Execution execution, Set<VertexId> deleted) {
    this.execution = execution;
    this.memory = execution.reserve();
    this.deleted = deleted;
  }

  /** Takes the set of deleted vertices, which the caller keeps current. */
  static VertexRows of(Execution execution, Set<VertexId> deleted) {
    return execution.fetchesRowsInParts()
        ? new RowParts(execution, deleted)
        : new VertexRows(execution, deleted);
  }

  /** As {@link #load(List)}, for the vertices in these columns. */
  void load(Column... columns) {
    List<VertexId> vertices = new ArrayList<>();
    for (Column column : columns) {
      for (int row = 0; row < column.size(); row++) {
        if (column.value(row) instanceof VertexId vertex) {
          vertices.add(vertex);
        }
      }
    }
    load(vertices);
  }

  /** Sees to it that using these rows takes one round for each batch of them. */
  void load(List<VertexId> vertices) {
    loadWhole(vertices);
  }

  /** Fetches at once the whole rows of those that are missing. */
  final void loadWhole(List<VertexId> vertices) {
    inBatches(vertices, this::fetchWhole);
  }

  /** Fetches the row if need be. */
  final @Nullable PropertyMap whole(VertexId vertex) {
    if (isMissing(vertex)) {
      loadWhole(batchOf(vertex));
    }
    return known(vertex);
  }

  /** The row, or a part of it that covers this property. */
  @Nullable PropertyMap with(VertexId vertex, int property) {
    return whole(vertex);
  }

  /** The same for some properties, in ascending order. */
  @Nullable PropertyMap with(VertexId vertex, Supplier<IntStream> properties) {
    return whole(vertex);
  }

  /** The same for the marks of labels. */
  @Nullable PropertyMap withMarks(VertexId vertex) {
    return whole(vertex);
  }

  /** The vertices that are fetched together with this one, itself among them. */
  List<VertexId> batchOf(VertexId vertex) {
    return List.of(vertex);
  }

  /** Whether only storage can tell its whole row. */
  final boolean isMissing(VertexId vertex) {
    return known(vertex) == null && !deleted.contains(vertex);
  }

  final List<VertexId> missingAmong(List<VertexId> vertices) {
    List<VertexId> missing = new ArrayList<>();
    for (VertexId vertex : vertices) {
      if (isMissing(vertex)) {
        missing.add(vertex);
      }
    }
    return missing;
  }

  final boolean isNew(VertexId vertex) {
    return created.containsKey(vertex);
  }

  final void remember(VertexId vertex, PropertyMap row) {
    if (fetched.put(vertex, row) == null) {
      memory.grow(ENTRY_BYTES + Footprint.of(row));
    }
  }

  final void created(VertexId vertex, PropertyMap row) {
    created.put(vertex, row);
  }

  void patched(VertexId vertex, PropertyMap patch) {
    fetched.computeIfPresent(vertex, (_, row) -> row.patched(patch));
    created.computeIfPresent(vertex, (_, row) -> row.patched(patch));
  }

  final void remove(VertexId vertex) {
    fetched.remove(vertex);
    created.remove(vertex);
  }

  final void forgetCreated(VertexId vertex) {
    created.remove(vertex);
  }

  final void makeRoom() {
    if (fetched.size() > REMEMBERED_VERTICES || memory.bytes() > REMEMBERED_BYTES) {
      forgetFetched();
      memory.release();
    }
  }

  void forgetFetched() {
    fetched.clear();
  }

  /** Makes room for those that are missing, and hands them over. */
  final void inBatches(List<VertexId> vertices, Consumer<List<VertexId>> taker) {
    if (missingAmong(vertices).isEmpty()) {
      return;
    }
    makeRoom();
    List<VertexId> missing = List.copyOf(new LinkedHashSet<>(missingAmong(vertices)));
    for (int from = 0; from < missing.size(); from += Batch.ROWS) {
      taker.accept(missing.subList(from, Math.min(missing.size(), from + Batch.ROWS)));
    }
  }

  /** Hands over each chunk of the answer, in which a group's input is a place in the list. */
  final void fetch(ReadSpec spec, List<VertexId> vertices, Consumer<Rows> taker) {
    try (Read read = execution.open(spec, ReadInput.of(columnOf(vertices)))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        taker.accept(rows);
      }
    }
  }

  static VertexColumn columnOf(List<VertexId> vertices) {
    return VertexColumn.of(vertices.toArray(VertexId[]::new));
  }

  private void fetchWhole(List<VertexId> vertices) {
    fetch(
        WHOLE_ROWS,
        vertices,
        rows -> {
          for (int group = 0; group < rows.groupCount(); group++) {
            remember(vertices.get(rows.input(group)), rows.wholeRows().get(group));
          }
        });
  }

  private @Nullable PropertyMap known(VertexId vertex) {
    PropertyMap row = created.get(vertex);
    return row != null ? row : fetched.get(vertex);
  }
}
