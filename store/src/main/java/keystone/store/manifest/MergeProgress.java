package keystone.store.manifest;

import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.manifest.SegmentRef.Age;
import org.jspecify.annotations.Nullable;

/**
 * How far a merge of several jobs has come, and all else that any primary needs to go on with it.
 * Each of its segments' references has a copy, so it survives whatever they do, even a restore.
 *
 * @param firstRun the {@linkplain Span#run run} of its lowest output. The others count up from it
 * @param age that of its highest output. Any others are old
 */
public record MergeProgress(boolean isPurge, long firstRun, int outputs, Age age, Cursor cursor) {
  private static final Age[] AGES = Age.values();

  /**
   * Where the next job starts.
   *
   * @param hash the lowest that has not been merged completely
   * @param within null if nothing of that hash has been
   */
  public record Cursor(long hash, @Nullable InList within) {
    public static final Cursor START = new Cursor(0, null);
  }

  /** The first edge id of a long list that has not been merged. */
  public record InList(VertexId vertex, int tag, long edgeId) {
    static InList read(ByteReader in) {
      return new InList(VertexId.read(in), in.readVarInt(), in.readLong());
    }

    void write(ByteWriter out) {
      vertex.write(out);
      out.writeVarInt(tag);
      out.writeLong(edgeId);
    }
  }

  static MergeProgress read(ByteReader in) {
    return new MergeProgress(
        in.readBoolean(),
        in.readLong(),
        in.readVarInt(),
        in.readEnum(AGES),
        new Cursor(in.readLong(), in.readOptional(InList::read)));
  }

  void write(ByteWriter out) {
    out.writeBoolean(isPurge);
    out.writeLong(firstRun);
    out.writeVarInt(outputs);
    out.writeEnum(age);
    out.writeLong(cursor.hash);
    out.writeOptional(cursor.within, InList::write);
  }
}
