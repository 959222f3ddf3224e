package keystone.bench.report;

import java.time.Duration;
import java.util.Locale;
import keystone.bench.load.LoadGenerator;
import org.HdrHistogram.Histogram;

/** Some requests' latencies from their intended starts. One that failed counts as endless. */
public final class Latencies {
  private static final long MISS_MICROS = Duration.ofHours(1).toNanos() / 1_000;

  private final Histogram micros = new Histogram(MISS_MICROS, 2);
  private long failed;
  private long answeredDuringRun;

  /** Counts a request, which failed if its latency is negative. */
  public void add(long latencyNanos) {
    if (latencyNanos < 0) {
      failed();
    } else {
      answered(latencyNanos, true);
    }
  }

  Histogram micros() {
    return micros;
  }

  void addAll(Latencies other) {
    micros.add(other.micros);
    failed += other.failed;
    answeredDuringRun += other.answeredDuringRun;
  }

  void answered(long latencyNanos, boolean duringRun) {
    answeredDuringRun += duringRun ? 1 : 0;
    micros.recordValue(latencyNanos / 1_000);
  }

  void failed() {
    micros.recordValue(MISS_MICROS);
    failed++;
  }

  public long requests() {
    return micros.getTotalCount();
  }

  public long failures() {
    return failed;
  }

  public long answers() {
    return requests() - failed;
  }

  long answersDuringRun() {
    return answeredDuringRun;
  }

  /** Infinite if the percentile falls among the failures. */
  public double millis(double percentile) {
    long value = micros.getValueAtPercentile(percentile);
    return value >= MISS_MICROS ? Double.POSITIVE_INFINITY : value / 1e3;
  }

  public boolean withinLimit() {
    return millis(99) <= LoadGenerator.LATENCY_LIMIT.toMillis();
  }

  public String text(double percentile) {
    return text(millis(percentile), "");
  }

  static String text(double millis, String unit) {
    return Double.isInfinite(millis) ? "miss" : String.format(Locale.ROOT, "%.1f%s", millis, unit);
  }
}
