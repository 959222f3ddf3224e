package keystone.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import keystone.runtime.Loop;
import keystone.runtime.Stalls;

/**
 * Whether a node's core loop has time for short reads (R13). While it has, they share its packets
 * and wake-ups with the writes, and the read loops sleep. It goes by the clock, since a loop that
 * waits for a core, or whose host withholds one, is full long before its CPU time says so. Only
 * {@link #isBusy} may be called off the core loop.
 */
public final class CoreLoad {
  /** Beyond this share of its time, a loop's queue grows quickly. */
  private static final double FULL_SHARE = 0.85;

  /** A message of this size takes milliseconds to apply, and more like it usually follow. */
  private static final int BULK_BYTES = 256 << 10;

  private static final long CALM_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final Meter meter;
  private final Stalls stalls;
  private volatile boolean busy;
  private long fullAtNanos;
  private long reviewedAtNanos;
  private long coreNanos;
  private long readNanos;
  private long occupiedNanos;

  /** The share of its time that the core loop was occupied, in which each tick counts for half. */
  private double coreShare;

  /** What all the loops have taken since the core loop was last found full. */
  private double apartNanos;

  /** The CPU time of the core loop, and of the read loops in all. */
  public record Meter(LongSupplier coreNanos, LongSupplier readNanos) {
    /** For loops whose work takes no time. */
    public static final Meter IDLE = new Meter(() -> 0, () -> 0);
  }

  public CoreLoad(Loop loop, Meter meter) {
    this(loop, meter, loop.stalls());
  }

  CoreLoad(Loop loop, Meter meter, Stalls stalls) {
    this.loop = loop;
    this.stalls = stalls;
    occupiedNanos = stalls.occupiedNanos();
    this.meter = meter;
    reviewedAtNanos = loop.nowNanos();
    coreNanos = meter.coreNanos.getAsLong();
    readNanos = meter.readNanos.getAsLong();
  }

  public boolean isBusy() {
    return busy;
  }

  /** Notes the size of a request, a prepare or an append that the core loop must handle. */
  public void received(int bytes) {
    if (bytes >= BULK_BYTES) {
      full();
    }
  }

  public void tick() {
    long nowNanos = loop.nowNanos();
    long elapsedNanos = nowNanos - reviewedAtNanos;
    long coreWorkNanos = meter.coreNanos.getAsLong() - coreNanos;
    long readWorkNanos = meter.readNanos.getAsLong() - readNanos;
    reviewedAtNanos = nowNanos;
    coreNanos += coreWorkNanos;
    readNanos += readWorkNanos;
    long tookNanos = Math.max(coreWorkNanos, stalls.occupiedNanos() - occupiedNanos);
    occupiedNanos = stalls.occupiedNanos();
    coreShare = (coreShare + (double) tookNanos / (double) Math.max(1, elapsedNanos)) / 2;
    // Back on the core loop, reads would be held up as much as its own work is.
    double stretch = coreWorkNanos == 0 ? 1 : (double) tookNanos / (double) coreWorkNanos;
    apartNanos += (double) tookNanos + stretch * (double) readWorkNanos;
    long sinceFullNanos = nowNanos - fullAtNanos;
    if (coreShare > FULL_SHARE) {
      full();
    } else if (busy && sinceFullNanos >= CALM_NANOS) {
      // Together on one loop, reads and writes take about two thirds of what they take apart.
      busy = apartNanos > (double) sinceFullNanos;
      fullAtNanos = nowNanos;
      apartNanos = 0;
    }
  }

  private void full() {
    busy = true;
    apartNanos = 0;
    fullAtNanos = loop.nowNanos();
  }
}
