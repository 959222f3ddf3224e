package keystone.bench.report;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import keystone.bench.workload.Traffic;

/** Prints what the requests that were due in some spans of a run met, such as during a fault. */
public record SpanTable(PrintStream out, List<Traffic> streams) {
  private static final String STREAM = " | %7s %7s %7s %7s";

  /** The seconds of a run from one up to, and without, another. */
  public record Span(String label, int fromSeconds, int toSeconds) {}

  public SpanTable(PrintStream out) {
    this(out, List.of(Traffic.TRAVERSALS, Traffic.WRITES));
  }

  public void print(Timings timings, List<Span> spans) {
    StringBuilder heading = new StringBuilder("%-38s".formatted(""));
    for (Traffic stream : streams) {
      heading.append(" | %-31s".formatted(stream.name().toLowerCase(Locale.ROOT) + ", ms"));
    }
    out.printf("%n%s%n%-9s %-28s", heading.toString().stripTrailing(), "seconds", "fault");
    out.println(STREAM.formatted("p50", "p99", "worst s", "refused").repeat(streams.size()));
    for (Span span : spans) {
      out.printf("%-9s %-28s", span.fromSeconds + "-" + span.toSeconds, span.label);
      for (Traffic stream : streams) {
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
