package keystone.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.store.column.Chunk;
import keystone.store.job.StoredRows;
import keystone.store.manifest.SegmentRef;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/** Vertices' rows and edges' halves in a plain map, made from changes or from stored segments. */
final class PlainRows {
  private final Map<Key, Row> rows = new HashMap<>();

  /** A row, by its {@link ListTag} and, for a half, its edge. */
  record Key(VertexId vertex, int tag, long edgeId) {}

  record Row(@Nullable VertexId far, PropertyMap properties) {}

  void apply(Change change) {
    Key key = keyOf(change);
    switch (change) {
      case Change.PutVertex put -> rows.put(key, new Row(null, put.properties()));
      case Change.PatchVertex patch ->
          rows.computeIfPresent(
              key, (_, row) -> new Row(null, row.properties.patched(patch.patch())));
      case Change.AddEdge add -> rows.put(key, new Row(add.far(), add.properties()));
      case Change.ReplaceEdge replace ->
          rows.put(key, new Row(replace.far(), replace.properties()));
      case Change.DeleteVertex _, Change.DeleteEdge _ -> rows.remove(key);
      case Change.HoldPair _, Change.HoldName _, Change.Capture _ -> {}
      case Change.AttachSegment _ ->
          throw new IllegalArgumentException("the workload makes no import");
    }
  }

  /** Null if there is no such row. */
  @Nullable PropertyMap get(Key key) {
    Row row = rows.get(key);
    return row == null ? null : row.properties;
  }

  static Key keyOf(Change change) {
    return change instanceof Change.EdgeChange edge
        ? new Key(edge.vertex(), ListTag.of(edge.type(), edge.direction()), edge.edgeId())
        : keyOf(change.vertex());
  }

  static Key keyOf(VertexId vertex) {
    return new Key(vertex, ListTag.ROW, 0);
  }

  /** Lays a segment over what is here. Call it on a fiber. */
  void add(StoredRows stored, int partition, int partitionCount, SegmentRef segment) {
    Map<Key, Row> own = new HashMap<>();
    stored.forEachPart(
        partition,
        segment,
        (vertex, tag, chunk) -> {
          if (vertex.toId().partition(partitionCount) != partition) {
            throw new AssertionError(vertex.toId() + " is in partition " + partition);
          }
          if (tag == ListTag.ROW_TOMBSTONE) {
            rows.remove(new Key(vertex.toId(), ListTag.ROW, 0));
          }
          for (int row = 0; row < chunk.rows(); row++) {
            if (tag == ListTag.ROW) {
              own.put(new Key(vertex.toId(), tag, 0), new Row(null, chunk.properties(row)));
            } else if (ListTag.isTombstones(tag)) {
              rows.remove(new Key(vertex.toId(), ListTag.listOf(tag), chunk.bits(0, row)));
            } else {
              VertexColumn far = new VertexColumn(1);
              chunk.appendFarEnds(new int[] {row}, 1, far);
              own.put(
                  new Key(vertex.toId(), tag, chunk.bits(Chunk.ID_COLUMN, row)),
                  new Row(far.get(0), chunk.properties(row)));
            }
          }
        });
    rows.putAll(own);
  }

  /** All but the edges that have expired. */
  List<String> visibleUnder(Catalog catalog) {
    return rows.entrySet().stream()
        .filter(entry ->
            !ListTag.isEdges(entry.getKey().tag)
                || catalog.expiries(ListTag.type(entry.getKey().tag)).stream()
                    .noneMatch(expiry ->
                        expiry.hasExpired(entry.getValue().properties.get(expiry.property()))))
        .map(Object::toString)
        .sorted()
        .toList();
  }
}
