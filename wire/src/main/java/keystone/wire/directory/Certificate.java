package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What the leader must know of a serializable transaction to let it commit (W50). It travels in the
 * tick that asks for the commit, and is never logged. From level 3.
 *
 * @param sequence the transaction's, in the tick's session
 * @param version that of all its reads
 * @param isBlind it has no read keys, and has learnt nothing from the catalog
 * @param reads keys that no serializable transaction may have written since that version
 * @param writes keys that later ones are checked against
 */
public record Certificate(
    long sequence, long version, boolean isBlind, long[] reads, long[] writes) {
  public int sizeBytes() {
    return Long.BYTES * (reads.length + writes.length);
  }

  static Certificate read(ByteReader in) {
    return new Certificate(
        in.readVarLong(), in.readVarLong(), in.readBoolean(), readKeys(in), readKeys(in));
  }

  void write(ByteWriter out) {
    out.writeVarLong(sequence);
    out.writeVarLong(version);
    out.writeBoolean(isBlind);
    writeKeys(reads, out);
    writeKeys(writes, out);
  }

  private static long[] readKeys(ByteReader in) {
    long[] keys = new long[in.readCount()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = in.readLong();
    }
    return keys;
  }

  private static void writeKeys(long[] keys, ByteWriter out) {
    out.writeVarInt(keys.length);
    for (long key : keys) {
      out.writeLong(key);
    }
  }
}
