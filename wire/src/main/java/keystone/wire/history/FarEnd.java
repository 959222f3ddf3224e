package keystone.wire.history;

import keystone.model.VertexId;
import keystone.model.io.ByteReader;

/**
 * A partition's question to the coordinator: what labels and keys the far end of an edge had at a
 * transaction that did not write it (D10). Its record's body is the vertex and the properties.
 *
 * @param key that of the {@link FeedRecord.End} which answers it
 * @param partition that of the edge's start
 * @param keyProperties those of the transaction's key constraints, which may be dropped by then
 */
public record FarEnd(FeedKey key, int partition, VertexId vertex, int[] keyProperties) {
  public static FarEnd in(FeedRecord record) {
    ByteReader in = new ByteReader(record.body());
    return new FarEnd(
        as(FeedKey.Kind.EDGE_UPDATED, record.key()),
        record.partition(),
        VertexId.read(in),
        in.readIntArray());
  }

  public FeedRecord question() {
    return FeedRecord.of(
        as(FeedKey.Kind.FAR_END, key),
        partition,
        out -> {
          vertex.write(out);
          out.writeIntArray(keyProperties);
        });
  }

  public FeedRecord answer(FeedRecord.End end) {
    return FeedRecord.of(key, partition, out -> end.write(key.kind(), out));
  }

  private static FeedKey as(FeedKey.Kind kind, FeedKey key) {
    return new FeedKey(key.version(), key.transaction(), kind, key.order());
  }
}
