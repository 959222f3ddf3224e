package keystone.store.read;

import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far the reading of one target has come. It is in terms of vertex hashes and edge ids, never
 * of segments, so it holds across flushes and merges, and on any replica.
 *
 * @param hash for a scan, the least vertex hash not yet finished
 * @param vertex for a scan of edges, the vertex that the rest refers to
 * @param tag the list being read; all with lower tags are done
 * @param from the least edge id not yet read
 * @param span how many ids to try next
 * @param emitted the rows already given for this target, which count towards its limit
 * @param cutoff matters only under an ordered limit
 */
record Position(
    long hash,
    @Nullable VertexId vertex,
    int tag,
    long from,
    long span,
    long emitted,
    Cutoff cutoff) {
  private static final int BEFORE_LISTS = 0;

  static Position atHash(long hash, long emitted) {
    return atHash(hash, emitted, false);
  }

  static Position atHash(long hash, long emitted, boolean byKeys) {
    return new Position(hash, null, BEFORE_LISTS, 0, byKeys ? 1 : 0, emitted, Cutoff.LEAST);
  }

  /** Whether a scan of vertices has found them by a {@link KeySeek} so far. Only a hint. */
  boolean isByKeys() {
    return span != 0;
  }

  static Position beforeLists(VertexId vertex, long emitted) {
    return atHash(0, emitted).in(vertex);
  }

  /** No list has an odd tag, so this lies between two. */
  static Position beforeList(int tag, long emitted) {
    return inList(tag - 1, 0, 0, emitted, Cutoff.LEAST);
  }

  static Position inList(int tag, long from, long span, long emitted, Cutoff cutoff) {
    return new Position(0, null, tag, from, span, emitted, cutoff);
  }

  /** The same place in the lists of a scanned vertex. */
  Position in(VertexId scanned) {
    return new Position(scanned.hash(), scanned, tag, from, span, emitted, cutoff);
  }

  static Position read(ByteReader in) {
    return new Position(
        in.readLong(),
        in.readOptional(VertexId::read),
        in.readVarInt(),
        in.readLong(),
        in.readVarLong(),
        in.readVarLong(),
        new Cutoff(in.readLong(), in.readLong()));
  }

  void write(ByteWriter out) {
    out.writeLong(hash);
    out.writeOptional(vertex, VertexId::write);
    out.writeVarInt(tag);
    out.writeLong(from);
    out.writeVarLong(span);
    out.writeVarLong(emitted);
    out.writeLong(cutoff.integer());
    out.writeLong(cutoff.seconds());
  }
}
