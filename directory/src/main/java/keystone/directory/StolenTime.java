package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import keystone.directory.consensus.HostSteal;
import keystone.runtime.Loop;

/**
 * How much of the processor time that this machine has lately needed its host has withheld, as
 * Linux counts it. It is zero on real hardware, and where the system does not say.
 */
final class StolenTime implements HostSteal {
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
  private double sufferedShare;
  private double meanStolenTicks;
  private double meanNeededTicks;
  private volatile int sufferedPercent;
  private volatile int expectedPercent = 100;

  @Override
  public int sufferedPercent() {
    return sufferedPercent;
  }

  @Override
  public int expectedPercent() {
    return expectedPercent;
  }

  /** Samples from now on. Call it on that loop, which should be one that no query waits for. */
  void watch(Loop loop) {
    try (BufferedReader lines = Files.newBufferedReader(COUNTERS)) {
      note(String.valueOf(lines.readLine()));
    } catch (IOException unsaid) {
      sufferedPercent = 0;
      expectedPercent = 0;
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
      noteSample(ticks[STEAL] - stolenTicks, needed - neededTicks);
    }
    stolenTicks = ticks[STEAL];
    neededTicks = needed;
  }

  private void noteSample(long stolen, long needed) {
    double suffered = (double) stolen / Math.max(needed, TICKS_OF_ONE_CORE);
    sufferedShare += (Math.clamp(suffered, 0, 1) - sufferedShare) / SAMPLES_IN_MEAN;
    sufferedPercent = (int) Math.round(100 * sufferedShare);

    meanStolenTicks += (stolen - meanStolenTicks) / SAMPLES_IN_MEAN;
    meanNeededTicks += (needed - meanNeededTicks) / SAMPLES_IN_MEAN;
    // The counter may be just short of its next tick, so a machine that needed none shows nothing.
    double unseen = 1.0 / SAMPLES_IN_MEAN;
    double expected = (meanStolenTicks + unseen) / (meanNeededTicks + unseen);
    expectedPercent = (int) Math.round(100 * Math.clamp(expected, 0, 1));
  }
}
