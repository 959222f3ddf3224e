package keystone.store.segment;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.index.Bisection;

/**
 * The part of a footer that counts the rows with each tag, by the label of their vertex. Immutable.
 *
 * <pre>
 * count (label tag rows)*       ascending
 * </pre>
 */
public final class ListCounts {
  // Each is a label above a tag, and then their rows.
  private final long[] entries;

  ListCounts(ByteReader in) {
    entries = new long[2 * in.readCount()];
    for (int at = 0; at < entries.length; at += 2) {
      entries[at] = nameOf(in.readVarInt(), in.readVarInt());
      entries[at + 1] = in.readVarLong();
    }
  }

  public long of(int label, int tag) {
    long name = nameOf(label, tag);
    int at = 2 * Bisection.first(0, entries.length / 2, i -> entries[2 * i] >= name);
    return at < entries.length && entries[at] == name ? entries[at + 1] : 0;
  }

  /** Adds up all rows, each with the weight that is given to its label and tag. */
  public long sum(IntBinaryOperator weights) {
    long sum = 0;
    for (int at = 0; at < entries.length; at += 2) {
      sum += weights.applyAsInt((int) (entries[at] >>> 32), (int) entries[at]) * entries[at + 1];
    }
    return sum;
  }

  long memoryBytes() {
    return (long) Long.BYTES * entries.length;
  }

  private static long nameOf(int label, int tag) {
    return (long) label << 32 | tag;
  }

  static final class Writer {
    private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

    void add(int label, int tag, int rows) {
      counts.addTo(nameOf(label, tag), rows);
    }

    void write(ByteWriter out) {
      long[] names = counts.keySet().toLongArray();
      Arrays.sort(names);
      out.writeVarInt(names.length);
      for (long name : names) {
        out.writeVarInt((int) (name >>> 32));
        out.writeVarInt((int) name);
        out.writeVarLong(counts.get(name));
      }
    }
  }
}
