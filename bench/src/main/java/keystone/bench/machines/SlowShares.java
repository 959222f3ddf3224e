package keystone.bench.machines;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Prints the stages in which slow transactions spent their time, by the proxies' counters. */
final class SlowShares {
  private static final String PREFIX = Role.PROXY.label() + " proxy_slow_";

  private SlowShares() {}

  /** Whether a counter is one of the times that it prints. */
  static boolean shows(String key) {
    return key.startsWith(PREFIX) && key.contains("_seconds");
  }

  /**
   * @param growth as {@link Sample#growth} gives it
   */
  static void print(Map<String, Double> growth, PrintStream out) {
    for (String kind : List.of("read", "write")) {
      double count = growth.getOrDefault(PREFIX + kind + "s", 0.0);
      double seconds = growth.getOrDefault(PREFIX + kind + "_seconds", 0.0);
      if (count == 0) {
        continue;
      }
      String stages = PREFIX + kind + "_seconds:";
      String title = String.format(Locale.ROOT, "%.0f %ss over 50 ms", count, kind);
      out.printf("%-50s %12s %12s%n", title, "% of time", "ms each");
      growth.entrySet().stream()
          .filter(stage -> stage.getKey().startsWith(stages) && stage.getValue() > 0)
          .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
          .forEach(stage ->
              out.printf(
                  Locale.ROOT,
                  "%-50s %12.1f %12.1f%n",
                  stage.getKey().substring(stages.length()),
                  100 * stage.getValue() / seconds,
                  1000 * stage.getValue() / count));
    }
  }
}
