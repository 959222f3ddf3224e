package keystone.sim.latency;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** How long the requests of one stretch of time took, by the second in which each began. */
public final class Latencies {
  private final long startNanos;
  private final List<List<Long>> bySecond = new ArrayList<>();
  private int failures;

  public Latencies(long startNanos, int seconds) {
    this.startNanos = startNanos;
    IntStream.range(0, seconds).forEach(_ -> bySecond.add(new ArrayList<>()));
  }

  public void add(long beganNanos, long endedNanos, boolean succeeded) {
    int second = (int) ((beganNanos - startNanos) / SECONDS.toNanos(1));
    bySecond.get(Math.min(second, bySecond.size() - 1)).add(endedNanos - beganNanos);
    failures += succeeded ? 0 : 1;
  }

  public int failures() {
    return failures;
  }

  public double medianMillis() {
    return millisAt(50, bySecond.stream().flatMap(List::stream).toList());
  }

  public double p99Millis() {
    return p99MillisFrom(0);
  }

  /** Leaves out the seconds before this one. */
  public double p99MillisFrom(int second) {
    return p99Millis(bySecond.stream().skip(second).flatMap(List::stream).toList());
  }

  /** The highest p99 of any one second. */
  public double worstSecondMillis() {
    return bySecond.stream().mapToDouble(Latencies::p99Millis).max().orElseThrow();
  }

  private static double p99Millis(List<Long> nanos) {
    return millisAt(99, nanos);
  }

  private static double millisAt(int percentile, List<Long> nanos) {
    return nanos.stream().sorted().toList().get((nanos.size() - 1) * percentile / 100) / 1e6;
  }
}
