package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import keystone.runtime.Loop;

/**
 * How much of the processor time that this machine has lately needed its host has withheld, as
 * Linux counts it. It is zero on real hardware, and where the system does not say.
 */
final class StolenTime {
  private static final Path COUNTERS = Path.of("/proc/stat");
  private static final long SAMPLE_MILLIS = 500;

  /** About three seconds, since a crowded spell lasts for tens of them. */
  private static final int SAMPLES_IN_MEAN = 6;

  /** The counters are in hundredths of a second. */
  private static final long TICKS_OF_ONE_CORE = SAMPLE_MILLIS / 10;

  // The first columns are user, nice, system, idle, iowait, irq, softirq and steal.
  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;
  private static final int STEAL = 7;

  private long stolenTicks;
  private long neededTicks;
  private double share;
  private volatile int percent;

  /** Any thread may call. */
  int percent() {
    return percent;
  }

  /** Samples from now on. Call it on that loop, which should be one that no query waits for. */
  void watch(Loop loop) {
    try (BufferedReader lines = Files.newBufferedReader(COUNTERS)) {
      note(String.valueOf(lines.readLine()));
    } catch (IOException unsaid) {
      percent = 0;
    }
    loop.schedule(MILLISECONDS.toNanos(SAMPLE_MILLIS), () -> watch(loop));
  }

  /** Takes the line that sums all cores. */
  void note(String line) {
    if (!line.matches("cpu( +\\d{1,17}){8,}")) {
      return;
    }
    long[] ticks = Arrays.stream(line.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
    long needed = Arrays.stream(ticks, 0, STEAL + 1).sum() - ticks[IDLE] - ticks[IO_WAIT];
    if (neededTicks != 0) {
      // An idle machine loses much of the little that it needs, and that delays nobody.
      double latest =
          (double) (ticks[STEAL] - stolenTicks) / Math.max(needed - neededTicks, TICKS_OF_ONE_CORE);
      share += (Math.clamp(latest, 0, 1) - share) / SAMPLES_IN_MEAN;
      percent = (int) Math.round(100 * share);
    }
    stolenTicks = ticks[STEAL];
    neededTicks = needed;
  }
}
