package keystone.bench.machines;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Sums up the logs and samples of all machines. It relies on their clocks to within a second. */
final class Summary {
  private static final Pattern RUN_LOG = Pattern.compile("run-(.+)-0\\.log");
  private static final Pattern FLOOR_LOG = Pattern.compile("floor-(.+)-\\d+\\.log");
  private static final Pattern TRIAL =
      Pattern.compile("Measured for (\\d+) s from epoch millisecond (\\d+)");
  private static final Pattern VERDICT =
      Pattern.compile("keystone .*: (\\d+) traversals/s, (\\d+) writes/s.*");
  private static final Pattern FLOOR = Pattern.compile("floor: .* p99 (\\S+) ms.*");

  private final List<Path> files;
  private final List<List<Sample>> machines = new ArrayList<>();

  Summary(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      files = all.sorted(Comparator.comparing(Path::getFileName)).toList();
    }
    ObjectMapper json = new ObjectMapper();
    for (Path file : files) {
      if (file.endsWith(Meter.FILE)) {
        machines.add(json.readerFor(Sample.class).<Sample>readValues(file.toFile()).readAll());
      }
    }
    if (machines.isEmpty()) {
      throw new IOException(folder + " holds no " + Meter.FILE);
    }
  }

  static String runLog(String name, int generator) {
    return "run-" + name + "-" + generator;
  }

  static String floorLog(String name, int sender) {
    return "floor-" + name + "-" + sender;
  }

  void print(PrintStream out) throws IOException {
    Map<String, List<MatchResult>> floors = new TreeMap<>();
    for (Path file : files) {
      String name = file.getFileName().toString();
      for (MatchResult run : RUN_LOG.matcher(name).results().toList()) {
        printRun(run.group(1), Files.readString(file), out);
      }
      for (MatchResult floor : FLOOR_LOG.matcher(name).results().toList()) {
        last(FLOOR, Files.readString(file))
            .ifPresent(floors.computeIfAbsent(floor.group(1), _ -> new ArrayList<>())::add);
      }
    }
    floors.forEach((name, senders) -> {
      senders.sort(Comparator.comparingDouble(Summary::p99));
      out.printf(
          "%n%s, the median by p99 of %d senders, and then the worst%n", name, senders.size());
      if (!senders.isEmpty()) {
        out.println(senders.get(senders.size() / 2).group());
        out.println(senders.getLast().group());
      }
    });
  }

  private static double p99(MatchResult floor) {
    return floor.group(1).equals("miss") ? Double.MAX_VALUE : Double.parseDouble(floor.group(1));
  }

  /** The costs are those of the trial that the verdict is about. */
  private void printRun(String name, String log, PrintStream out) {
    MatchResult trial = last(TRIAL, log).orElse(null);
    MatchResult verdict = last(VERDICT, log).orElse(null);
    out.printf("%n%s%n%s%n", name, verdict == null ? "It did not end." : verdict.group());
    if (trial == null || verdict == null) {
      return;
    }
    long seconds = Long.parseLong(trial.group(1));
    long fromMillis = Long.parseLong(trial.group(2));
    double traversals = Math.max(1, seconds * Long.parseLong(verdict.group(1)));
    double writes = Math.max(1, seconds * Long.parseLong(verdict.group(2)));
    Map<String, Double> total = new TreeMap<>();
    String columns = "%-16s %8s %14s %11s %12s %14s %8s%n";
    out.printf(
        columns,
        "machines",
        "count",
        "busy % (most)",
        "stolen %",
        "packets each",
        "packets/s most",
        "resent");
    machines.stream()
        .filter(samples -> !samples.isEmpty())
        .collect(groupingBy(samples -> samples.getFirst().roles(), TreeMap::new, toList()))
        .forEach((roles, alike) -> {
          List<Map<String, Double>> each =
              alike.stream()
                  .map(samples -> Sample.growth(samples, fromMillis, fromMillis + 1000 * seconds))
                  .toList();
          each.forEach(
              growth -> growth.forEach((key, value) -> total.merge(key, value, Double::sum)));
          out.printf(
              columns,
              roles,
              each.size(),
              percent(each, Sample.BUSY_TICKS),
              percent(each, Sample.STOLEN_TICKS),
              number("%.1f", values(each, Sample.PACKETS).sum() / traversals),
              number("%.0f", values(each, Sample.PACKETS).max().orElse(0) / seconds),
              number("%.0f", values(each, Sample.RESENT_PACKETS).sum()));
        });
    String rates = "%-50s %12s %12s %10s%n";
    out.printf(rates, "servers", "a second", "a traversal", "a write");
    total.forEach((key, value) -> {
      if (key.contains(" ") && value > 0 && !SlowShares.shows(key)) {
        boolean cpu = key.endsWith(" " + Sample.CPU_SECONDS);
        String format = cpu ? "%.0f us" : "%.3f";
        double scaled = cpu ? value * 1e6 : value;
        out.printf(
            rates,
            key,
            number("%.2f", value / seconds),
            number(format, scaled / traversals),
            cpu ? "" : number(format, scaled / writes));
      }
    });
    SlowShares.print(total, out);
  }

  /** A kind of ticks among all: on average, and on the machine that has most. */
  private static String percent(List<Map<String, Double>> machines, String ticks) {
    DoubleSummaryStatistics shares =
        machines.stream()
            .filter(growth -> growth.containsKey(ticks))
            .mapToDouble(growth ->
                100 * growth.getOrDefault(ticks, 0.0) / growth.getOrDefault(Sample.ALL_TICKS, 1.0))
            .summaryStatistics();
    return number("%.0f", shares.getAverage()) + number(" (%.0f)", Math.max(0, shares.getMax()));
  }

  private static DoubleStream values(List<Map<String, Double>> machines, String name) {
    return machines.stream().mapToDouble(growth -> growth.getOrDefault(name, 0.0));
  }

  private static String number(String format, double value) {
    return String.format(Locale.ROOT, format, value);
  }

  private static Optional<MatchResult> last(Pattern pattern, String text) {
    return pattern.matcher(text).results().reduce((_, later) -> later);
  }
}
