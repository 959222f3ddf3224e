package keystone.wire.directory;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of transaction sequence numbers, as sorted ranges. Numbers are handed out
 * densely and end roughly in order, so even "all that ever finished" is a few ranges.
 */
public final class SequenceSet {
  public static final SequenceSet EMPTY = new SequenceSet(new long[0]);

  /** Rising. A range starts at each even index, and stops just short of the next value. */
  private final long[] bounds;

  private SequenceSet(long[] bounds) {
    this.bounds = bounds;
  }

  public static SequenceSet of(long... sequences) {
    long[] sorted = sequences.clone();
    Arrays.sort(sorted);
    long[] bounds = new long[2 * sorted.length];
    int size = 0;
    for (long sequence : sorted) {
      if (size == 0 || bounds[size - 1] < sequence) {
        bounds[size] = sequence;
        size += 2;
      }
      bounds[size - 1] = sequence + 1;
    }
    return new SequenceSet(Arrays.copyOf(bounds, size));
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean contains(long sequence) {
    return boundsUpTo(sequence) % 2 == 1;
  }

  private int boundsUpTo(long sequence) {
    int at = Arrays.binarySearch(bounds, sequence);
    return at >= 0 ? at + 1 : -at - 1;
  }

  /** It takes one search of the other set for each of this one's ranges. */
  public boolean intersects(SequenceSet other) {
    if (!mayOverlap(other)) {
      return false;
    }
    for (int i = 0; i < bounds.length; i += 2) {
      int next = other.boundsUpTo(bounds[i]);
      if (next % 2 == 1 || (next < other.bounds.length && other.bounds[next] < bounds[i + 1])) {
        return true;
      }
    }
    return false;
  }

  public SequenceSet union(SequenceSet other) {
    return isEmpty() ? other : combine(other, true);
  }

  public SequenceSet minus(SequenceSet other) {
    return intersects(other) ? combine(other, false) : this;
  }

  private boolean mayOverlap(SequenceSet other) {
    return !isEmpty()
        && !other.isEmpty()
        && bounds[0] < other.bounds[other.bounds.length - 1]
        && other.bounds[0] < bounds[bounds.length - 1];
  }

  private SequenceSet combine(SequenceSet other, boolean add) {
    if (other.isEmpty()) {
      return this;
    }
    long[] theirs = other.bounds;
    long[] result = new long[bounds.length + theirs.length];
    int size = 0;
    int j = 0;
    while (!add && j + 1 < theirs.length && theirs[j + 1] <= bounds[0]) {
      j += 2;
    }
    for (int i = 0; i < bounds.length || (add && j < theirs.length); ) {
      long next =
          Math.min(
              i < bounds.length ? bounds[i] : Long.MAX_VALUE,
              j < theirs.length ? theirs[j] : Long.MAX_VALUE);
      i += i < bounds.length && bounds[i] == next ? 1 : 0;
      j += j < theirs.length && theirs[j] == next ? 1 : 0;
      boolean inside = j % 2 == 1 ? add : i % 2 == 1;
      if (inside != (size % 2 == 1)) {
        result[size++] = next;
      }
    }
    return new SequenceSet(Arrays.copyOf(result, size));
  }

  public static SequenceSet read(ByteReader in) {
    long[] bounds = new long[in.readCount()];
    long previous = 0;
    for (int i = 0; i < bounds.length; i++) {
      previous += in.readVarLong();
      bounds[i] = previous;
    }
    return new SequenceSet(bounds);
  }

  public void write(ByteWriter out) {
    out.writeVarInt(bounds.length);
    long previous = 0;
    for (long bound : bounds) {
      out.writeVarLong(bound - previous);
      previous = bound;
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SequenceSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return Arrays.toString(bounds);
  }
}
