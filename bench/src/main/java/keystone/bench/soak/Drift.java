package keystone.bench.soak;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Compares a soak's last period with the first one in which all the loaded edges had expired. */
public final class Drift {
  private static final double MAX_CHANGE = 0.1;
  private static final double MB = 1e6;

  private record Figure(String name, boolean judged, ToDoubleFunction<SoakPeriod> value) {}

  private static final List<Figure> FIGURES =
      List.of(
          new Figure("Traversals' p99, ms", true, SoakPeriod::traversalP99Millis),
          new Figure("Writes' p99, ms", true, SoakPeriod::writeP99Millis),
          new Figure("Busy cores", true, each -> each.usage().cores()),
          new Figure("Live heaps, MB", true, each -> each.liveHeapBytes() / MB),
          new Figure("Resident memory, MB", true, each -> each.usage().residentBytes() / MB),
          new Figure("Stored, MB", true, each -> each.usage().storedBytes() / MB),
          new Figure("Uploads, MB/s", true, each -> each.usage().uploadBytesPerSecond() / MB),
          new Figure("PUTs a second", true, each -> each.usage().putsPerSecond()),
          new Figure("GETs a second", false, each -> each.usage().getsPerSecond()),
          new Figure("Local disks, MB", false, each -> each.usage().diskBytes() / MB),
          new Figure("Failed requests", false, each -> (double) each.failures()));

  private final List<SoakPeriod> periods;
  private final SoakPeriod settled;

  /** The run must have lasted two years of the graph's time, each of so many seconds. */
  public Drift(List<SoakPeriod> periods, double secondsPerYear) {
    this.periods = periods;
    this.settled =
        periods.stream()
            .filter(period -> period.fromSeconds() >= secondsPerYear)
            .findFirst()
            .orElseThrow();
  }

  /** The names of the figures that have moved by more than a tenth, either way. */
  public List<String> drifted() {
    return FIGURES.stream()
        .filter(figure -> figure.judged && !(Math.abs(change(figure)) <= MAX_CHANGE))
        .map(Figure::name)
        .toList();
  }

  public void print(PrintStream out) {
    out.printf("%n%-22s", "From second");
    periods.forEach(period -> out.printf("%10d", period.fromSeconds()));
    out.printf("  last against %d%n", settled.fromSeconds());
    for (Figure figure : FIGURES) {
      out.printf("%-22s", figure.name);
      periods.forEach(each -> out.printf(Locale.ROOT, "%10.2f", figure.value.applyAsDouble(each)));
      out.println(
          figure.judged ? String.format(Locale.ROOT, "  %+.1f%%", 100 * change(figure)) : "");
    }
  }

  private double change(Figure figure) {
    return figure.value.applyAsDouble(periods.getLast()) / figure.value.applyAsDouble(settled) - 1;
  }
}
