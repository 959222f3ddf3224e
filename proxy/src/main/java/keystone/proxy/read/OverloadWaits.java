package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Which of a loop's reads ask again after a node has shed them. A node sheds its newest reads
 * whenever its queue for the blob store has stood for a moment, which one wide read can cause, or a
 * read's own hedges. While few are shed, they wait for that to pass. In an overload many are, and
 * asking again would only add to it.
 */
final class OverloadWaits {
  /**
   * How long a read goes on asking. Then it needs a new place, and a young one that was hedged is
   * shed.
   */
  static final long WAIT_NANOS = MILLISECONDS.toNanos(700);

  /**
   * At this age a read is due a pin, and would wait. Pins are few, so it may begin anew without.
   */
  static final long OLD_NANOS = MILLISECONDS.toNanos(1000);

  /** More than this, within the time of a wait, are an overload. */
  private static final int FEW = 32;

  /** When the latest were shed, whether or not they then waited. */
  private final Queue<Long> shedNanos = new ArrayDeque<>();

  /** Whether a read that has been shed may begin a wait. In an overload none may. */
  boolean admit(long nowNanos) {
    shedNanos.add(nowNanos);
    return shedNanos.size() <= FEW || nowNanos - shedNanos.remove() >= WAIT_NANOS;
  }
}
