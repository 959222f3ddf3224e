package keystone.store.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Bits;

/**
 * An immutable set of numbers that are spread about evenly from 0 to a bound. Their high bits pick
 * a bucket, and only the low ones are stored. So it is nearly as small as a Bloom filter with the
 * same false positives, and unlike one it can be cut by range.
 *
 * <pre>
 * lowBits:byte bucketCount bucketSize* word:long*
 * </pre>
 */
public final class SortedLongs {
  private static final int BUCKET_SIZE = 8;

  /** What a cursor gives after the last number. */
  private static final long END = Long.MAX_VALUE;

  private final int lowBits;

  // Where each bucket starts, and the last one ends.
  private final int[] starts;
  private final long[] words;

  private SortedLongs(int lowBits, int[] starts, long[] words) {
    this.lowBits = lowBits;
    this.starts = starts;
    this.words = words;
  }

  /** The set of the first so many values, which may be in any order and repeat. */
  public static SortedLongs of(long[] values, int count, long max) {
    int lowBits = lowBitsFor(count, max);
    int[] ends = new int[(int) (max >>> lowBits) + 2];
    for (int i = 0; i < count; i++) {
      ends[(int) (values[i] >>> lowBits) + 1]++;
    }
    accumulate(ends);
    long[] sorted = new long[count];
    for (int i = 0; i < count; i++) {
      sorted[ends[(int) (values[i] >>> lowBits)]++] = values[i];
    }
    int next = 0;
    int distinct = 0;
    for (int end : ends) {
      Arrays.sort(sorted, next, end);
      for (; next < end; next++) {
        distinct += next == 0 || sorted[next] != sorted[next - 1] ? 1 : 0;
      }
    }

    Builder set = new Builder(distinct, max);
    for (long value : sorted) {
      set.add(value);
    }
    return set.build();
  }

  /** The union of two sets. The pause is run about once a millisecond. */
  public static SortedLongs union(SortedLongs one, SortedLongs other, long max, Runnable pause) {
    Builder set = new Builder(Math.addExact(one.size(), other.size()), max);
    Cursor left = one.new Cursor(0);
    Cursor right = other.new Cursor(0);
    long a = left.next();
    long b = right.next();
    for (int taken = 1; a != END || b != END; taken++) {
      set.add(Math.min(a, b));
      if (a <= b) {
        a = left.next();
      } else {
        b = right.next();
      }
      if (taken % (1 << 16) == 0) {
        pause.run();
      }
    }
    return set.build();
  }

  static SortedLongs read(ByteReader in) {
    int lowBits = in.readByte();
    int[] starts = new int[in.readCount() + 1];
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] = starts[bucket - 1] + in.readVarInt();
    }
    long[] words = new long[wordsFor(starts[starts.length - 1], lowBits)];
    for (int word = 0; word < words.length - 1; word++) {
      words[word] = in.readLong();
    }
    return new SortedLongs(lowBits, starts, words);
  }

  void write(ByteWriter out) {
    out.writeByte(lowBits);
    out.writeVarInt(starts.length - 1);
    for (int bucket = 1; bucket < starts.length; bucket++) {
      out.writeVarInt(starts[bucket] - starts[bucket - 1]);
    }
    for (int word = 0; word < words.length - 1; word++) {
      out.writeLong(words[word]);
    }
  }

  public int size() {
    return starts[starts.length - 1];
  }

  public long memoryBytes() {
    return (long) Integer.BYTES * starts.length + (long) Long.BYTES * words.length;
  }

  /** Takes a value within the set's bound. */
  public boolean contains(long value) {
    int at = firstFrom(value);
    return at < starts[bucketOf(value) + 1] && lowAt(at) == (value & Bits.mask(lowBits));
  }

  /** Gives those of a range within the set's bound, in order. Both ends are included. */
  public void forEachBetween(long from, long to, LongConsumer action) {
    Cursor cursor = new Cursor(from);
    for (long value = cursor.next(); value <= to; value = cursor.next()) {
      action.accept(value);
    }
  }

  /** Its first few numbers. */
  public LongStream least(int count) {
    return LongStream.generate(new Cursor(0)::next).limit(Math.min(count, size()));
  }

  /** Loads the value's bucket without branching on it, so that many sets' cache misses overlap. */
  long touch(long value) {
    return lowAt(starts[bucketOf(value)]);
  }

  private int firstFrom(long value) {
    int bucket = bucketOf(value);
    long low = value & Bits.mask(lowBits);
    return Bisection.first(starts[bucket], starts[bucket + 1], at -> lowAt(at) >= low);
  }

  private int bucketOf(long value) {
    return (int) (value >>> lowBits);
  }

  private long lowAt(int position) {
    long bit = (long) position * lowBits;
    int word = (int) (bit >>> 6);
    return (words[word] >>> bit | words[word + 1] << 1 << ~bit) & Bits.mask(lowBits);
  }

  private static int lowBitsFor(int count, long max) {
    return Bits.width(max / (count / BUCKET_SIZE + 1));
  }

  /** The last is spare, so that any number can be read from two words. */
  private static int wordsFor(int count, int lowBits) {
    return (int) ((long) count * lowBits >>> 6) + 2;
  }

  private static void accumulate(int[] counts) {
    for (int i = 1; i < counts.length; i++) {
      counts[i] += counts[i - 1];
    }
  }

  private final class Cursor {
    private int bucket;
    private int position;

    Cursor(long from) {
      bucket = bucketOf(from);
      position = firstFrom(from);
    }

    long next() {
      if (position == size()) {
        return END;
      }
      while (position >= starts[bucket + 1]) {
        bucket++;
      }
      return (long) bucket << lowBits | lowAt(position++);
    }
  }

  /** Takes values in ascending order. */
  private static final class Builder {
    private final int lowBits;
    private final int[] starts;
    private final long[] words;
    private int size;
    private long last = -1;

    Builder(int most, long max) {
      lowBits = lowBitsFor(most, max);
      starts = new int[(int) (max >>> lowBits) + 2];
      words = new long[wordsFor(most, lowBits)];
    }

    void add(long value) {
      if (value != last) {
        last = value;
        long low = value & Bits.mask(lowBits);
        long bit = (long) size++ * lowBits;
        int word = (int) (bit >>> 6);
        words[word] |= low << bit;
        words[word + 1] = low >>> 1 >>> ~bit;
        starts[(int) (value >>> lowBits) + 1]++;
      }
    }

    SortedLongs build() {
      accumulate(starts);
      return new SortedLongs(lowBits, starts, LongArrays.trim(words, wordsFor(size, lowBits)));
    }
  }
}
