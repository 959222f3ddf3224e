package keystone.bench.soak;

import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import keystone.bench.report.Latencies;
import keystone.bench.report.Timings;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.workload.Traffic;

/** Reads the servers' usage sixty times in a run, on a thread of its own, and prints it at once. */
public final class SoakLog {
  /** The run is judged in so many equal periods: of ten minutes, if it lasts an hour. */
  public static final int PERIODS = 6;

  private static final int READINGS_PER_PERIOD = 10;
  private static final double MB = 1e6;

  private final UsageMeter meter;
  private final int periodSeconds;
  private final PrintStream out;
  private final List<Usage> usage = new ArrayList<>();
  private final List<Double> liveHeapBytes = new ArrayList<>();
  private final FutureTask<Boolean> reader = new FutureTask<>(this::readAll);

  public SoakLog(KeystoneCluster cluster, int seconds, PrintStream out) throws IOException {
    this.meter = new UsageMeter(cluster);
    this.periodSeconds = seconds / PERIODS;
    this.out = out;
    // The first time, a JVM takes longer to answer.
    meter.liveHeapBytes();
  }

  /** Call it as the run begins. */
  public void start() {
    Thread.ofPlatform().daemon().name("soak-log").start(reader);
  }

  /** Waits for the last reading, and puts each period's beside its latencies. */
  public List<SoakPeriod> finish(Timings timings) throws IOException, InterruptedException {
    try {
      reader.get();
    } catch (ExecutionException e) {
      throw new IOException("the servers could not be measured: " + e.getCause(), e);
    }
    List<SoakPeriod> periods = new ArrayList<>();
    for (int period = 0; period < PERIODS; period++) {
      int from = period * periodSeconds;
      Latencies traversals = timings.between(Traffic.TRAVERSALS, from, from + periodSeconds);
      Latencies writes = timings.between(Traffic.WRITES, from, from + periodSeconds);
      periods.add(
          new SoakPeriod(
              from,
              traversals.millis(99),
              writes.millis(99),
              traversals.failures() + writes.failures(),
              liveHeapBytes.get(period),
              usage.get(period)));
    }
    return periods;
  }

  private boolean readAll() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long gapNanos = TimeUnit.SECONDS.toNanos(periodSeconds) / READINGS_PER_PERIOD;
    meter.read();
    out.println("second  cores  resident MB  disk MB  stored MB  upload MB/s  PUTs/s  GETs/s");
    for (int period = 0; period < PERIODS; period++) {
      List<Usage> readings = new ArrayList<>();
      for (int i = 1; i <= READINGS_PER_PERIOD; i++) {
        long dueNanos = (period * READINGS_PER_PERIOD + i) * gapNanos;
        TimeUnit.NANOSECONDS.sleep(startNanos + dueNanos - System.nanoTime());
        readings.add(meter.read());
        print(dueNanos / 1e9, readings.getLast());
        if (i == READINGS_PER_PERIOD - 1) {
          liveHeapBytes.add(meter.liveHeapBytes());
          out.printf(Locale.ROOT, "Live heaps: %.1f MB%n", liveHeapBytes.getLast() / MB);
        }
      }
      usage.add(Usage.mean(readings));
    }
    return true;
  }

  private void print(double seconds, Usage used) {
    out.printf(
        Locale.ROOT,
        "%6.0f %6.2f %12.0f %8.0f %10.1f %12.2f %7.1f %7.0f%n",
        seconds,
        used.cores(),
        used.residentBytes() / MB,
        used.diskBytes() / MB,
        used.storedBytes() / MB,
        used.uploadBytesPerSecond() / MB,
        used.putsPerSecond(),
        used.getsPerSecond());
  }
}
