package keystone.store.partition;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How far readers have come in counting what one layer, or the memory table, adds to all that is
 * below it. A tally stays true for as long as that does not change, so readers that race only
 * repeat each other's work. Any thread may call.
 */
public final class Tallies {
  private static final int MOST = 256;
  private static final int BYTES_EACH = 64;

  private @Nullable Long2ObjectLinkedOpenHashMap<Tally> bySubject;

  /**
   * The count of all that comes before a position, whose meaning is the counter's.
   *
   * @param version no older read may use it
   */
  public record Tally(long position, long count, long version) {
    public static final Tally NONE = new Tally(0, 0, 0);

    /** The last position, as they are unsigned. */
    public static final long END = -1;

    public boolean isComplete() {
      return position == END;
    }
  }

  public synchronized Tally of(long subject) {
    return bySubject == null ? Tally.NONE : bySubject.getOrDefault(subject, Tally.NONE);
  }

  /** Keeps a tally, unless another has come as far. */
  public synchronized void advance(long subject, Tally tally) {
    if (Long.compareUnsigned(tally.position, of(subject).position) > 0) {
      bySubject = bySubject == null ? new Long2ObjectLinkedOpenHashMap<>(2) : bySubject;
      bySubject.putAndMoveToLast(subject, tally);
      if (bySubject.size() > MOST) {
        bySubject.removeFirst();
      }
    }
  }

  synchronized long memoryBytes() {
    return bySubject == null ? 0 : BYTES_EACH * (2L + bySubject.size());
  }
}
