package keystone.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import keystone.bench.load.LoadGenerator;
import keystone.bench.workload.Outcome;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Traffic;

/** What became of the requests of an overload, and how soon it was over. */
public final class Surge {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final double peakRate;
  private final int seconds;
  private final int secondsAfter;

  public Surge(double peakRate, int seconds, int secondsAfter) {
    this.peakRate = peakRate;
    this.seconds = seconds;
    this.secondsAfter = secondsAfter;
  }

  /** Latencies count from the intended start, so a wait for a connection is in them. */
  public List<String> describe(Result result) {
    Latencies served = new Latencies();
    Latencies refused = new Latencies();
    long traversals = 0;
    long timelyTraversals = 0;
    long unsent = 0;
    long unknown = 0;
    long lastFailureNanos = 0;
    for (Schedule schedule : result.timings().schedules()) {
      for (int request = 0; request < schedule.size(); request++) {
        long dueNanos = schedule.dueNanos(request);
        long nanos = schedule.doneNanos(request) - result.timings().startNanos() - dueNanos;
        Outcome outcome = schedule.outcome(request);
        if (outcome != Outcome.ANSWERED) {
          lastFailureNanos = Math.max(lastFailureNanos, dueNanos);
        }
        if (dueNanos >= seconds * SECOND_NANOS) {
          continue;
        }
        switch (outcome) {
          case ANSWERED -> {
            served.answered(nanos, true);
            if (schedule.traffic(request) == Traffic.TRAVERSALS) {
              traversals++;
              timelyTraversals += nanos <= LoadGenerator.LATENCY_LIMIT.toNanos() ? 1 : 0;
            }
          }
          case REFUSED -> refused.answered(nanos, true);
          case UNSENT -> unsent++;
          case UNKNOWN -> unknown++;
        }
      }
    }
    List<String> after = new ArrayList<>();
    for (int second = seconds; second < seconds + secondsAfter; second++) {
      after.add(result.timings().bySecond(Traffic.TRAVERSALS).get(second).text(99));
    }
    return List.of(
        String.format(
            Locale.ROOT,
            "Served: %d traversals/s, %.0f%% of the peak of %.0f; with the writes, p50 %s ms, p99 %s ms",
            traversals / seconds,
            100.0 * traversals / seconds / peakRate,
            peakRate,
            served.text(50),
            served.text(99)),
        String.format(
            Locale.ROOT,
            "Within %d ms: %d traversals/s, %.0f%% of the peak",
            LoadGenerator.LATENCY_LIMIT.toMillis(),
            timelyTraversals / seconds,
            100.0 * timelyTraversals / seconds / peakRate),
        String.format(
            Locale.ROOT,
            "Refused: %d requests/s, p50 %s ms, p99 %s ms; %d/s found no connection; %d unknown",
            refused.requests() / seconds,
            refused.text(50),
            refused.text(99),
            unsent / seconds,
            unknown),
        String.format(
            Locale.ROOT,
            "After: the last failure was due at %+.2f s; each second's p99 in ms: %s",
            lastFailureNanos / 1e9 - seconds,
            String.join(" ", after)));
  }
}
