package keystone.bench.report;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Outcome;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Schedule.Failures;
import keystone.bench.workload.Traffic;

/** A finished run's latencies and errors: by stream, by operation and by the second it was due. */
public final class Timings {
  private final Map<Traffic, Latencies> byStream = new EnumMap<>(Traffic.class);
  private final Map<Operation, Latencies> byOperation = new EnumMap<>(Operation.class);
  private final Map<Traffic, List<Latencies>> bySecond = new EnumMap<>(Traffic.class);
  private final Map<String, Failures> failures = new TreeMap<>();
  private final List<Schedule> schedules;
  private final int seconds;
  private final long startNanos;
  private final long lastDueNanos;
  private final LongArrayList acknowledgedNanos = new LongArrayList();
  private final Latencies served = new Latencies();
  private final Latencies refusals = new Latencies();
  private final Latencies decided = new Latencies();
  private long slowestWriteNanos;
  private long firstColdAnswerNanos = Long.MAX_VALUE;
  private long slowestColdNanos;
  private long lastAnswerNanos;

  public Timings(List<Schedule> run, long startNanos, int seconds) {
    this.schedules = run;
    this.seconds = seconds;
    this.startNanos = startNanos;
    this.lastDueNanos =
        run.stream()
            .filter(schedule -> schedule.size() > 0)
            .mapToLong(schedule -> schedule.dueNanos(schedule.size() - 1))
            .max()
            .orElse(0);
    for (Schedule schedule : run) {
      schedule.failures().forEach((kind, count) -> failures.merge(kind, count, Failures::plus));
      for (int request = 0; request < schedule.size(); request++) {
        record(schedule, request);
      }
    }
    acknowledgedNanos.unstableSort(null);
  }

  private void record(Schedule schedule, int request) {
    Traffic stream = schedule.traffic(request);
    long dueNanos = schedule.dueNanos(request);
    boolean answered = schedule.outcome(request) == Outcome.ANSWERED;
    long latencyNanos = answered ? schedule.doneNanos(request) - startNanos - dueNanos : -1;
    boolean duringRun = dueNanos + latencyNanos <= lastDueNanos;
    record(of(stream), latencyNanos, duringRun);
    record(bySecond(stream).get((int) (dueNanos / 1_000_000_000)), latencyNanos, duringRun);
    if (stream != Traffic.COLD) {
      record(
          byOperation.computeIfAbsent(schedule.operation(request), _ -> new Latencies()),
          latencyNanos,
          duringRun);
    }
    lastAnswerNanos = Math.max(lastAnswerNanos, dueNanos + latencyNanos);
    if (answered && stream != Traffic.COLD) {
      served.answered(schedule.doneNanos(request) - schedule.sentNanos(request), duringRun);
    }
    if (schedule.outcome(request) == Outcome.REFUSED) {
      refusals.answered(schedule.doneNanos(request) - schedule.sentNanos(request), duringRun);
    }
    if (stream != Traffic.COLD) {
      boolean ended = answered || schedule.outcome(request) == Outcome.REFUSED;
      decided.add(ended ? schedule.doneNanos(request) - startNanos - dueNanos : -1);
    }
    if (stream == Traffic.COLD && answered) {
      firstColdAnswerNanos = Math.min(firstColdAnswerNanos, dueNanos + latencyNanos);
      slowestColdNanos = Math.max(slowestColdNanos, latencyNanos);
    }
    if (stream == Traffic.WRITES && answered) {
      acknowledgedNanos.add(schedule.doneNanos(request));
      slowestWriteNanos = Math.max(slowestWriteNanos, latencyNanos);
    }
  }

  private static void record(Latencies latencies, long latencyNanos, boolean duringRun) {
    if (latencyNanos < 0) {
      latencies.failed();
    } else {
      latencies.answered(latencyNanos, duringRun);
    }
  }

  /** Every load generator's. */
  List<Schedule> schedules() {
    return schedules;
  }

  long startNanos() {
    return startNanos;
  }

  long startEpochMillis() {
    return System.currentTimeMillis() - (System.nanoTime() - startNanos) / 1_000_000;
  }

  public Latencies of(Traffic stream) {
    return byStream.computeIfAbsent(stream, _ -> new Latencies());
  }

  /** The requests that were due from one second of the run up to, and without, another. */
  public Latencies between(Traffic stream, int fromSeconds, int toSeconds) {
    Latencies all = new Latencies();
    bySecond(stream).subList(fromSeconds, toSeconds).forEach(all::addAll);
    return all;
  }

  /** Only answered requests, and from their sending: the server's part of an overload. */
  Latencies served() {
    return served;
  }

  /** How long refused requests took, from their sending. */
  Latencies refusals() {
    return refusals;
  }

  /** How long clients waited for an answer or a refusal. The cold stream is left out. */
  Latencies decided() {
    return decided;
  }

  public List<Latencies> bySecond(Traffic stream) {
    return bySecond.computeIfAbsent(
        stream, _ -> Stream.generate(Latencies::new).limit(seconds).toList());
  }

  Map<Operation, Latencies> byOperation() {
    return byOperation;
  }

  Map<String, Failures> failures() {
    return failures;
  }

  /** Less than was planned if the run was cut short. */
  double playedSeconds() {
    return Math.max(lastDueNanos / 1e9, 1e-3);
  }

  /** Leaves out a backlog answered after the run, which would hide an overload. */
  public double perSecond(Latencies latencies) {
    return latencies.answersDuringRun() / playedSeconds();
  }

  double worstSecondP99Millis(Traffic stream) {
    return bySecond(stream).stream().mapToDouble(second -> second.millis(99)).max().orElse(0);
  }

  /** From the start of the run. */
  public double firstColdAnswerMillis() {
    return firstColdAnswerNanos / 1e6;
  }

  /** From the start of the run until its backlog was cleared. */
  public double busySeconds() {
    return lastAnswerNanos / 1e9;
  }

  public double slowestColdMillis() {
    return slowestColdNanos / 1e6;
  }

  /** Bounds how long any one partition took no writes. */
  double slowestWriteMillis() {
    return slowestWriteNanos / 1e6;
  }

  /** The longest time in which no write at all was acknowledged. */
  double longestWritePauseMillis() {
    long longestNanos = 0;
    for (int i = 1; i < acknowledgedNanos.size(); i++) {
      longestNanos =
          Math.max(longestNanos, acknowledgedNanos.getLong(i) - acknowledgedNanos.getLong(i - 1));
    }
    return longestNanos / 1e6;
  }
}
