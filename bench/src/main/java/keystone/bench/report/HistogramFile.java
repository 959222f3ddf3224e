package keystone.bench.report;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import keystone.bench.workload.Traffic;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogWriter;

/**
 * A run's latencies as an HdrHistogram log, for lining them up with faults on other machines. It
 * has an interval for each second and stream, tagged with the stream and stamped in seconds since
 * 1970. Values are microseconds, and a request that failed counts as an hour.
 */
public final class HistogramFile {
  private HistogramFile() {}

  public static void write(Timings timings, Path path) throws IOException {
    double startSeconds = timings.startEpochMillis() / 1e3;
    try (PrintStream out = new PrintStream(Files.newOutputStream(path))) {
      HistogramLogWriter log = new HistogramLogWriter(out);
      log.outputLogFormatVersion();
      log.outputLegend();
      for (int second = 0; second < timings.bySecond(Traffic.TRAVERSALS).size(); second++) {
        for (Traffic stream : List.of(Traffic.values())) {
          Histogram micros = timings.bySecond(stream).get(second).micros();
          micros.setTag(stream.name().toLowerCase(Locale.ROOT));
          log.outputIntervalHistogram(
              startSeconds + second, startSeconds + second + 1, micros, 1e3);
        }
      }
    }
  }
}
