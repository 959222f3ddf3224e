package keystone.bench.control;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What the stand-ins observe. Any thread records. */
final class Meters {
  /** From sending a tick to its reply. */
  final Recorder versionTickNanos = new Recorder(2);

  final Recorder workTickNanos = new Recorder(2);

  /**
   * From a query's intended start until it has a version, which includes waiting for a tick to go.
   */
  final Recorder versionNanos = new Recorder(2);

  /** From a write's last prepare to its outcome, which includes that wait too. */
  final Recorder commitNanos = new Recorder(2);

  final LongAdder commits = new LongAdder();
  final LongAdder aborts = new LongAdder();
  final LongAdder bytesFromLeader = new LongAdder();
  final LongAdder ticksAnswered = new LongAdder();

  /** Describes what has happened since the last call. */
  String take(double seconds) {
    Histogram ticks = versionTickNanos.getIntervalHistogram();
    Histogram work = workTickNanos.getIntervalHistogram();
    Histogram versions = versionNanos.getIntervalHistogram();
    return String.format(
        Locale.ROOT,
        "  a second: %,.0f versions, %,.0f commits, %,.0f ticks answered, %.1f MB from the leader; %d aborts in all%n  tick for a version: %s%n  tick for commits: %s%n  wait for a version: %s%n  wait for a commit: %s",
        versions.getTotalCount() / seconds,
        commits.sumThenReset() / seconds,
        ticksAnswered.sumThenReset() / seconds,
        bytesFromLeader.sumThenReset() / seconds / 1e6,
        aborts.sumThenReset(),
        describe(ticks),
        describe(work),
        describe(versions),
        describe(commitNanos.getIntervalHistogram()));
  }

  private static String describe(Histogram nanos) {
    return String.format(
        Locale.ROOT,
        "p50 %.2f ms, p99 %.2f ms, max %.0f ms",
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getMaxValue() / 1e6);
  }
}
