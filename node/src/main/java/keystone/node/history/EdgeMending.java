package keystone.node.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.node.history.RowFitting.Origin;
import keystone.store.column.Chunk;
import keystone.store.job.StoredRows;
import keystone.store.manifest.SegmentRef;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.wire.history.ChangeFile;

/**
 * Brings rebuilt partitions into line with the others (Q3). Each half holds its whole edge, so
 * every change to a half whose far end was lost is repeated there. Its methods block the calling
 * fiber.
 */
final class EdgeMending {
  private static final int HALVES_A_FLUSH = 100_000;

  private final LostPartitions lost;
  private final StoredRows stored;
  private final ReleasedKeys releasedKeys;
  private final Map<Long, Change.EdgeChange> unflushed = new LinkedHashMap<>();
  private final List<VertexId> bareVertices = new ArrayList<>();
  private long mended;

  /** That of the commit which is being followed. */
  private long version;

  EdgeMending(LostPartitions lost, StoredRows stored, ReleasedKeys releasedKeys) {
    this.lost = lost;
    this.stored = stored;
    this.releasedKeys = releasedKeys;
  }

  /** Takes each of the other partitions' commits in order. */
  void follow(ChangeFile.Part part) {
    version = part.version();
    releasedKeys.follow(part);
    for (Change change : part.changes()) {
      switch (change) {
        case Change.EdgeChange half -> mirror(half);
        case Change.AttachSegment attach ->
            stored.forEachPart(part.partition(), SegmentRef.of(attach), this::mirrorImported);
        default -> {}
      }
    }
  }

  long mended() {
    return mended;
  }

  /** The ends of mended edges whose own creation was lost, and which now have at most their key. */
  List<VertexId> bareVertices() {
    return bareVertices;
  }

  private void mirrorImported(VertexKey vertex, int tag, Chunk rows) {
    for (int row = 0;
        ListTag.isEdges(tag) && !ListTag.isTombstones(tag) && row < rows.rows();
        row++) {
      VertexColumn far = new VertexColumn(1);
      rows.appendFarEnds(new int[] {row}, 1, far);
      mirror(
          new Change.AddEdge(
              vertex.toId(),
              ListTag.direction(tag),
              ListTag.type(tag),
              far.get(0),
              rows.bits(Chunk.ID_COLUMN, row),
              rows.properties(row)));
    }
  }

  /** It keeps one net change for each edge. */
  private void mirror(Change.EdgeChange half) {
    VertexId lostEnd = half.far();
    VertexId keptEnd = half.vertex();
    if (!lost.hold(lostEnd)) {
      return;
    }
    releasedKeys.need(lostEnd, version);
    Direction back = half.direction() == Direction.OUT ? Direction.IN : Direction.OUT;
    PropertyMap row = half.row();
    unflushed.compute(
        half.edgeId(),
        (id, earlier) -> {
          if (half instanceof Change.AddEdge || earlier instanceof Change.AddEdge) {
            return row == null
                ? null
                : new Change.AddEdge(lostEnd, back, half.type(), keptEnd, id, row);
          }
          return row == null
              ? new Change.DeleteEdge(lostEnd, back, half.type(), keptEnd, id)
              : new Change.ReplaceEdge(lostEnd, back, half.type(), keptEnd, id, row);
        });
    if (unflushed.size() >= HALVES_A_FLUSH) {
      flush();
    }
  }

  /** Call it after the last commit, which may have shown that an earlier vertex has a key. */
  void finish() {
    List<Change> keyed =
        bareVertices.stream()
            .filter(vertex -> releasedKeys.mayBeGenerated(vertex) && releasedKeys.isInIdOf(vertex))
            .<Change>map(vertex -> new Change.PutVertex(vertex, PropertyMap.EMPTY))
            .toList();
    if (!keyed.isEmpty()) {
      lost.commit(Origin.TAIL, keyed);
    }
    flush();
  }

  private void flush() {
    mended += unflushed.size();
    List<Change> changes = new ArrayList<>();
    for (VertexId vertex : absentEnds()) {
      bareVertices.add(vertex);
      changes.add(new Change.PutVertex(vertex, PropertyMap.EMPTY));
    }
    changes.addAll(unflushed.values());
    unflushed.clear();
    lost.commit(Origin.TAIL, changes);
  }

  private Set<VertexId> absentEnds() {
    Set<VertexId> absent =
        unflushed.values().stream()
            .filter(Change.AddEdge.class::isInstance)
            .map(Change::vertex)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    lost.read(
        List.copyOf(absent), ReadSpec.Fetch.EXISTENCE, (vertex, _, _) -> absent.remove(vertex));
    return absent;
  }
}
