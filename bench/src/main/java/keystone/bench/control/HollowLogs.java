package keystone.bench.control;

import java.time.LocalTime;
import java.time.ZoneOffset;
import keystone.wire.directory.LogPosition;

/**
 * Where the hollow nodes' logs would end. It follows from the clock, so that nodes and proxies
 * agree without a message. Each log grows at every sync, and no two are in step.
 */
final class HollowLogs {
  private static final long SYNCS_PER_SECOND = 500;
  private static final long BYTES_PER_SYNC = 700;

  /** A few days of writes, since a larger number takes more bytes to send. */
  private static final long FIRST_END = 100L << 30;

  /** Midnight, so that stand-ins on several machines agree too. */
  private final long startNanos = System.nanoTime() - LocalTime.now(ZoneOffset.UTC).toNanoOfDay();

  LogPosition position(int incarnation, long nowNanos) {
    double phase = incarnation % 20 / 20.0;
    long syncs = (long) ((nowNanos - startNanos) / 1e9 * SYNCS_PER_SECOND + phase);
    return new LogPosition(incarnation, FIRST_END + syncs * BYTES_PER_SYNC);
  }
}
