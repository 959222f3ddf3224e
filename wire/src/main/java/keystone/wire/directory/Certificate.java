package keystone.wire.directory;

import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What the leader must know of a serializable transaction to let it commit (W50). It travels in the
 * tick that asks for the commit, and is never logged. From level 3.
 *
 * @param sequence the transaction's, in the tick's session
 * @param version that of all its reads
 * @param names how many the catalog had at that version, or {@link #ANY_NAMES}
 * @param reads keys that no serializable transaction may have written since that version
 * @param writes keys that later ones are checked against
 */
public record Certificate(long sequence, long version, int names, long[] reads, long[] writes) {
  /** For a transaction that has learnt nothing from the catalog. */
  public static final int ANY_NAMES = 0;

  /** Counts labels, types and properties, from 1. */
  public static int namesIn(Catalog catalog) {
    return 1
        + catalog.labels().names().size()
        + catalog.types().names().size()
        + catalog.properties().names().size();
  }

  /** Whether no other commit, and no change of the catalog, can make the leader refuse it. */
  public boolean isUnconditional() {
    return names == ANY_NAMES && reads.length == 0;
  }

  public int sizeBytes() {
    return Long.BYTES * (reads.length + writes.length);
  }

  static Certificate read(ByteReader in) {
    return new Certificate(
        in.readVarLong(), in.readVarLong(), in.readVarInt(), readKeys(in), readKeys(in));
  }

  void write(ByteWriter out) {
    out.writeVarLong(sequence);
    out.writeVarLong(version);
    out.writeVarInt(names);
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
