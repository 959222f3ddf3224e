package keystone.proxy.records;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.UniqueCover;
import keystone.model.catalog.UniqueEntries;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a vertex that has too many edges for one transaction.
 *
 * <p>The statement's own transaction puts the vertex on the {@link DeleteList}. Ordinary
 * transactions then delete its edges, both halves together, each only if the vertex is still
 * listed. The last deletes the vertex and takes it off the list. New edges may arrive meanwhile,
 * and are deleted too; they would make the last step lose for ever, so that one runs behind a
 * fence.
 */
public final class StagedDelete {
  private static final int BATCH_EDGES = 16_384;

  /** The read of the first batch. */
  public static final ReadSpec SOME_EDGES = edgesIn(IdRange.ALL);

  private final VertexId vertex;

  /** What one transaction did, and which edges the next one reads. */
  private record Batch(int edges, IdRange next, boolean last) {}

  public StagedDelete(VertexId vertex) {
    this.vertex = vertex;
  }

  /**
   * Takes the vertices that a transaction deletes off the list, so that one created again under the
   * same key is left alone.
   */
  public static void cancelFor(List<Change> changes, Graph graph) {
    DeleteList list = null;
    for (Change change : changes) {
      if (change instanceof Change.DeleteVertex
          && !UniqueEntries.isEntry(change.vertex().label())) {
        list = list == null ? new DeleteList(graph) : list;
        list.remove(change.vertex());
      }
    }
  }

  /** Lists the vertex. Writing it too makes a concurrent delete conflict, and then see the list. */
  public void begin(Graph graph) {
    new DeleteList(graph).add(vertex, 0);
    graph.writes().patchVertex(vertex, PropertyMap.EMPTY);
  }

  /** Returns, with the number of edges that it deleted, once the vertex is gone. */
  public long complete(Transactor transactor) {
    long edges = drain(transactor, null);
    Catalog.Fence fence = transactor.closeNames(new int[] {vertex.label()}, new int[0]);
    try {
      return edges + drain(transactor, fence);
    } finally {
      transactor.reopen(fence);
    }
  }

  private long drain(Transactor transactor, Catalog.@Nullable Fence fence) {
    long edges = 0;
    Batch batch = new Batch(0, IdRange.ALL, false);
    do {
      IdRange ids = batch.next();
      batch = transactor.transact(fence, graph -> deleteBatch(graph, ids, fence != null));
      edges += batch.edges();
    } while (!batch.last());
    return edges;
  }

  private Batch deleteBatch(Graph graph, IdRange ids, boolean mayFinish) {
    DeleteList list = new DeleteList(graph);
    if (!list.edgesGone().containsKey(vertex)) {
      return new Batch(0, IdRange.ALL, true);
    }
    // A self-loop comes once in each direction.
    LongSet deleted = new LongOpenHashSet();
    int halves = 0;
    try (Read read = graph.open(edgesIn(ids), ReadInput.of(VertexColumn.of(vertex)))) {
      Rows rows;
      while (halves < BATCH_EDGES && (rows = read.next()) != null) {
        halves += rows.size();
        deleteEdges(rows, deleted, graph);
      }
    }
    boolean last = halves < BATCH_EDGES && ids.equals(IdRange.ALL);
    if (last && mayFinish) {
      releaseEntries(graph);
      graph.writes().deleteVertex(vertex);
      list.remove(vertex);
    } else {
      list.add(vertex, deleted.size());
    }
    return new Batch(deleted.size(), ids.next(halves, BATCH_EDGES), last);
  }

  private void releaseEntries(Graph graph) {
    List<UniqueCover> covers = UniqueCover.ofCarrier(vertex.label(), graph.catalog());
    PropertyMap row = covers.isEmpty() ? null : Records.fetch(graph, vertex);
    if (row != null) {
      new EntryTable(graph).release(EntryTable.claimsOf(vertex, row, covers));
    }
  }

  private static ReadSpec edgesIn(IdRange ids) {
    return new ReadSpec.Expand(
        true,
        true,
        new int[0],
        ReadSpec.ANY_LABEL,
        ids.filters(),
        null,
        null,
        new Limit(BATCH_EDGES, Limit.ANY_ORDER, false),
        new Projection(true, true, new int[0], false, false));
  }

  private void deleteEdges(Rows rows, LongSet deleted, Graph graph) {
    for (int group = 0; group < rows.groupCount(); group++) {
      boolean outgoing = rows.direction(group) == Direction.OUT;
      for (int row = rows.start(group); row < rows.end(group); row++) {
        long id = rows.edgeIds().getLong(row);
        VertexId far = rows.vertices().get(row);
        if (deleted.add(id)) {
          graph
              .writes()
              .deleteEdge(outgoing ? vertex : far, rows.type(group), outgoing ? far : vertex, id);
        }
        graph.checkpoint();
      }
    }
  }
}
