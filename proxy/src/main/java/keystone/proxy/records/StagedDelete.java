package keystone.proxy.records;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keystone.model.Direction;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.CatalogLock;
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
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a vertex that has too many edges for one transaction.
 *
 * <p>The statement first puts the vertex in a {@link CatalogLock}, and its own transaction then
 * puts it on the {@link DeleteList}. Ordinary transactions delete its edges, both halves together,
 * each only if the vertex is still closed under their ticket. The last deletes the vertex and takes
 * it off the list, and only then is it opened (I3).
 */
public final class StagedDelete {
  private static final int BATCH_EDGES = 16_384;

  private final VertexId vertex;

  /** What one transaction did, and which edges the next one reads. */
  private record Batch(int edges, IdRange next, boolean last) {}

  public StagedDelete(VertexId vertex) {
    this.vertex = vertex;
  }

  /**
   * Takes the vertices that a transaction deletes off the list, so that one created again under the
   * same key is left alone. Only a delete that was listed before there were locks is open to that.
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

  /**
   * Lists the vertex. Writing it too makes the transaction wait for another's lock. So it does for
   * a listed neighbour's, whose statement has already decided on the edges between them.
   *
   * @param key the statement's, whose repeats must wait for the delete
   */
  public void begin(Graph graph, @Nullable IdempotencyKey key) {
    DeleteList list = new DeleteList(graph);
    for (VertexId listed : list.vertices()) {
      if (isJoinedTo(listed, graph)) {
        graph.writes().patchVertex(listed, PropertyMap.EMPTY);
      }
    }
    list.add(vertex, key);
    graph.writes().patchVertex(vertex, PropertyMap.EMPTY);
  }

  /**
   * Returns, with the number of edges that it deleted, once the vertex is gone. It fails if another
   * proxy has taken over, since that number would then be wrong.
   */
  public long complete(Transactor transactor, long ticket) {
    BatchSize size = new BatchSize(BATCH_EDGES);
    long edges = 0;
    Batch batch = new Batch(0, IdRange.ALL, false);
    do {
      CatalogLock lock = transactor.latestCatalog().lock(ticket);
      if (lock != null && lock.worker() == CatalogLock.NO_WORKER) {
        // The session has expired, but this process lives.
        transactor.call(new SessionCommand.TakeLock(ticket, ticket));
      }
      IdRange ids = batch.next();
      batch =
          size.transact(transactor, ticket, (graph, most) -> deleteBatch(graph, ticket, ids, most));
      edges += batch.edges();
    } while (!batch.last());
    transactor.submit(
        new SessionCommand.OpenVertices(ticket, List.of(CatalogLock.digestOf(vertex))));
    return edges;
  }

  private boolean isJoinedTo(VertexId other, Graph graph) {
    ReadInput pair = new ReadInput(VertexColumn.of(vertex), null, VertexColumn.of(other));
    try (Read read = graph.open(edgesIn(IdRange.ALL, 1, false), pair)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        if (rows.size() > 0) {
          return true;
        }
      }
      return false;
    }
  }

  private Batch deleteBatch(Graph graph, long ticket, IdRange ids, int most) {
    CatalogLock lock = graph.catalog().lock(ticket);
    if (lock == null || !lock.closes(vertex)) {
      throw new KeystoneException(ErrorCode.UNAVAILABLE, "Another proxy has taken the delete over");
    }
    // A self-loop comes once in each direction.
    LongSet deleted = new LongOpenHashSet();
    int halves = 0;
    List<EntryTable.Claim> claims = new ArrayList<>();
    boolean withRows = UniqueCover.anyEdgesHaveEntries(graph.catalog());
    try (Read read =
        graph.open(edgesIn(ids, most, withRows), ReadInput.of(VertexColumn.of(vertex)))) {
      Rows rows;
      while (halves < most && (rows = read.next()) != null) {
        halves += rows.size();
        deleteEdges(rows, deleted, claims, graph);
      }
    }
    new EntryTable(graph).release(claims);
    boolean last = halves < most && ids.equals(IdRange.ALL);
    if (last) {
      releaseEntries(graph);
      graph.writes().deleteVertex(vertex);
      new DeleteList(graph).remove(vertex);
    }
    return new Batch(deleted.size(), ids.next(halves, most), last);
  }

  private void releaseEntries(Graph graph) {
    List<UniqueCover> covers = UniqueCover.ofCarrier(vertex.label(), graph.catalog());
    PropertyMap row = covers.isEmpty() ? null : Records.fetch(graph, vertex);
    if (row != null) {
      new EntryTable(graph).release(EntryTable.claimsOf(EntryTable.Owner.of(vertex), row, covers));
    }
  }

  private static ReadSpec edgesIn(IdRange ids, int most, boolean withRows) {
    return new ReadSpec.Expand(
        true,
        true,
        new int[0],
        ReadSpec.ANY_LABEL,
        ids.filters(),
        null,
        null,
        new Limit(most, Limit.ANY_ORDER, false),
        new Projection(true, true, new int[0], withRows, false));
  }

  private void deleteEdges(Rows rows, LongSet deleted, List<EntryTable.Claim> claims, Graph graph) {
    for (int group = 0; group < rows.groupCount(); group++) {
      List<UniqueCover> covers =
          rows.wholeRows().isEmpty()
              ? List.of()
              : UniqueCover.ofType(rows.type(group), graph.catalog());
      boolean outgoing = rows.direction(group) == Direction.OUT;
      for (int row = rows.start(group); row < rows.end(group); row++) {
        long id = rows.edgeIds().getLong(row);
        VertexId far = rows.vertices().get(row);
        if (deleted.add(id)) {
          if (!covers.isEmpty()) {
            claims.addAll(
                EntryTable.claimsOf(
                    new EntryTable.Owner(outgoing ? vertex : far, id),
                    rows.wholeRows().get(row),
                    covers));
          }
          graph
              .writes()
              .deleteEdge(outgoing ? vertex : far, rows.type(group), outgoing ? far : vertex, id);
        }
        graph.checkpoint();
      }
    }
  }
}
