package keystone.bench.report;

import java.io.PrintStream;
import java.util.List;
import keystone.bench.workload.Traffic;

/** Prints what the requests that were due in some spans of a run met, such as during a fault. */
public record SpanTable(PrintStream out) {
  private static final String STREAM = " | %7s %7s %7s %7s";

  /** The seconds of a run from one up to, and without, another. */
  public record Span(String label, int fromSeconds, int toSeconds) {}

  public void print(Timings timings, List<Span> spans) {
    out.printf("%n%-38s | %-31s | %s%n", "", "traversals, ms", "writes, ms");
    out.printf("%-9s %-28s", "seconds", "fault");
    out.printf(
        STREAM.repeat(2) + "%n",
        "p50",
        "p99",
        "worst s",
        "refused",
        "p50",
        "p99",
        "worst s",
        "refused");
    for (Span span : spans) {
      out.printf("%-9s %-28s", span.fromSeconds + "-" + span.toSeconds, span.label);
      for (Traffic stream : List.of(Traffic.TRAVERSALS, Traffic.WRITES)) {
        List<Latencies> seconds =
            timings.bySecond(stream).subList(span.fromSeconds, span.toSeconds);
        Latencies all = timings.between(stream, span.fromSeconds, span.toSeconds);
        double worst = seconds.stream().mapToDouble(each -> each.millis(99)).max().orElse(0);
        out.printf(STREAM, all.text(50), all.text(99), Latencies.text(worst, ""), all.failures());
      }
      out.println();
    }
  }
}
