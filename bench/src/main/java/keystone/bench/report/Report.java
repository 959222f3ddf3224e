package keystone.bench.report;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import keystone.bench.check.Verdict;
import keystone.bench.workload.Traffic;

/** Prints results for people to read. */
public record Report(PrintStream out) {
  public void line(String text) {
    out.println(text);
  }

  /** One line for a warm-up or a step of the peak search. */
  public void step(String what, Result result) {
    Timings timings = result.timings();
    out.printf(
        Locale.ROOT,
        "%-8s %7.0f/s for %3.0f s: p50 %9s, p99 %9s, writes %9s and %9s, %4.1f cores, %s%n",
        what,
        result.rate(),
        timings.playedSeconds(),
        Latencies.text(timings.of(Traffic.TRAVERSALS).millis(50), " ms"),
        Latencies.text(timings.of(Traffic.TRAVERSALS).millis(99), " ms"),
        Latencies.text(timings.of(Traffic.WRITES).millis(50), " ms"),
        Latencies.text(timings.of(Traffic.WRITES).millis(99), " ms"),
        result.busyCores(),
        result.held() ? "held" : result.completed() ? "not held" : "not held, and stopped early");
    if (!result.held()) {
      errors(timings);
      stalls(result);
    }
    wrongAnswers(result.verdict());
  }

  public void details(Result result) {
    Timings timings = result.timings();
    out.printf(
        "%n%-24s %9s %8s %8s %8s %8s %18s%n",
        "", "answers/s", "failed", "p50 ms", "p99 ms", "p99.9 ms", "worst second's p99");
    for (Traffic stream : Traffic.values()) {
      String worst = Latencies.text(timings.worstSecondP99Millis(stream), "");
      row(stream.name().toLowerCase(Locale.ROOT), timings, timings.of(stream), worst);
    }
    timings.byOperation().forEach((each, times) -> row("  " + each.label(), timings, times, ""));
    errors(timings);
    stalls(result);
    if (!timings.failures().isEmpty()) {
      out.printf(
          "Answered requests alone, from their sending: p50 %s ms, p99 %s ms%n",
          timings.served().text(50), timings.served().text(99));
      out.printf(
          "Refusals: p50 %s ms, p99 %s ms%n",
          timings.refusals().text(50), timings.refusals().text(99));
      out.printf(
          "Answered or refused, from when they were due: p50 %s ms, p99 %s ms%n",
          timings.decided().text(50), timings.decided().text(99));
    }
    out.printf(
        Locale.ROOT,
        "Writes: the slowest took %.0f ms; the longest pause in all of them was %.0f ms%n",
        timings.slowestWriteMillis(),
        timings.longestWritePauseMillis());
    size("A traversal", result.traversals());
    size("A cold traversal", result.cold());
    Verdict verdict = result.verdict();
    out.printf(
        "Answers: %d checked (%d of them exactly), %d wrong%n",
        verdict.checked(), verdict.exact(), verdict.wrong());
    wrongAnswers(verdict);
    out.printf(
        Locale.ROOT,
        "Busy cores: %sload generator %.2f%n",
        result.serverCores().entrySet().stream()
            .map(role -> String.format(Locale.ROOT, "%s %.2f, ", role.getKey(), role.getValue()))
            .collect(Collectors.joining()),
        result.loadCores());
  }

  /** A row for each second, holding the requests that were due in it. */
  public void timeline(Result result) {
    List<Latencies> traversals = result.timings().bySecond(Traffic.TRAVERSALS);
    List<Latencies> writes = result.timings().bySecond(Traffic.WRITES);
    String columns = " %10s %7s %7s %7s %7s";
    out.printf("%nsecond" + columns, "traversals", "failed", "p50 ms", "p99 ms", "max ms");
    out.printf(columns + "%n", "writes", "failed", "p50 ms", "p99 ms", "max ms");
    for (int second = 0; second < traversals.size(); second++) {
      out.printf("%6d", second);
      for (Latencies each : List.of(traversals.get(second), writes.get(second))) {
        out.printf(
            columns, each.answers(), each.failures(), each.text(50), each.text(99), each.text(100));
      }
      out.println();
    }
    result.events().forEach(out::println);
  }

  /** Tells the measured run from warm-ups, probes and sweeps, for meters on other machines. */
  public void measuredSpan(Result result) {
    out.printf(
        Locale.ROOT,
        "Measured for %.0f s from epoch millisecond %d%n",
        Math.ceil(result.timings().playedSeconds()),
        result.timings().startEpochMillis());
  }

  /** The figures that matter, in one line that scripts can match. */
  public static String summary(Result result) {
    Timings timings = result.timings();
    Latencies traversals = timings.of(Traffic.TRAVERSALS);
    return String.format(
        Locale.ROOT,
        "%.0f traversals/s, %.0f writes/s, %s, p50 %s, p99 %s, writes' p99 %s, worst second %s,"
            + " %s%d errors",
        timings.perSecond(traversals),
        timings.perSecond(timings.of(Traffic.WRITES)),
        result.held() ? "held" : result.stalls().isEmpty() ? "NOT HELD" : "NOT HELD (stalled)",
        Latencies.text(traversals.millis(50), " ms"),
        Latencies.text(traversals.millis(99), " ms"),
        Latencies.text(timings.of(Traffic.WRITES).millis(99), " ms"),
        Latencies.text(timings.worstSecondP99Millis(Traffic.TRAVERSALS), " ms"),
        result.serverCores().isEmpty()
            ? ""
            : Math.round(result.cpuMicrosPer(Traffic.TRAVERSALS)) + " us CPU a traversal, ",
        traversals.failures() + timings.of(Traffic.WRITES).failures());
  }

  private void row(String name, Timings timings, Latencies times, String worst) {
    if (times.requests() > 0) {
      out.printf(
          Locale.ROOT,
          "%-24s %9.0f %8d %8s %8s %8s %18s%n",
          name,
          timings.perSecond(times),
          times.failures(),
          times.text(50),
          times.text(99),
          times.text(99.9),
          worst);
    }
  }

  private void errors(Timings timings) {
    timings
        .failures()
        .values()
        .forEach(each -> out.printf("  %d x %.260s%n", each.count(), each.example()));
  }

  private void stalls(Result result) {
    result.stalls().forEach(stall -> out.println("  Stalled: " + stall));
  }

  private void size(String what, Verdict verdict) {
    if (verdict.checked() > 0) {
      out.printf(
          "%s meets %d vertices and %d edges%n",
          what, verdict.vertices() / verdict.checked(), verdict.edges() / verdict.checked());
    }
  }

  private void wrongAnswers(Verdict verdict) {
    verdict.examples().forEach(example -> out.println("  WRONG: " + example));
  }
}
