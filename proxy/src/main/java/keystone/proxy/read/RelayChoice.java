package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;
import keystone.wire.health.Hold;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a process's reads take relays (R12), by what its packets are measured to cost.
 * Where they are dear they queue, and round trips lengthen with the load. Relays are then tried,
 * and are kept while they are quicker and the load lasts. Any thread may call.
 */
public final class RelayChoice {
  private static final Logger LOG = LoggerFactory.getLogger(RelayChoice.class);
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** A relayed read makes two round trips and waits for three batches, so it beats no less. */
  private static final long WORTH_TRYING_NANOS = MILLISECONDS.toNanos(6);

  /** A relay sends its own packets and returns several, so it must stand for this many nodes. */
  private static final int LEAST_NODES_A_RELAY = 8;

  /** One period may hold a stall. */
  private static final int PERIODS_OF_PROOF = 3;

  /** Below this share of the load that was too much, direct reads are tried again. */
  private static final double LIGHTER = 0.75;

  /** When reads take relays. */
  public enum Mode {
    AUTO,
    ALWAYS,
    NEVER
  }

  private final LongSupplier session;
  private final Hold retry;
  private volatile Mode mode = Mode.AUTO;
  private volatile boolean relayed;
  private long periodStartNanos;
  private long periodReads;
  private int contraryPeriods;

  // Of the last period of direct reads.
  private long directNanos;
  private double directRate;

  /** The session tells proxies apart, so that they take different relays. */
  public RelayChoice(LongSupplier session, long nowNanos) {
    this.session = session;
    periodStartNanos = nowNanos;
    retry = new Hold(nowNanos);
  }

  public void setMode(Mode mode) {
    this.mode = mode;
  }

  boolean isRelayed() {
    return mode == Mode.AUTO ? relayed : mode == Mode.ALWAYS;
  }

  long session() {
    return session.getAsLong();
  }

  /**
   * Takes one loop's word, about once a period.
   *
   * @param reads how many it has sent since its last
   * @param delayNanos the median node's round trip
   * @param nodesARelay how many nodes owe it an answer, for each group
   */
  synchronized void report(int reads, long delayNanos, int nodesARelay, long nowNanos) {
    periodReads += reads;
    if (nowNanos - periodStartNanos < PERIOD_NANOS || delayNanos <= 0 || mode != Mode.AUTO) {
      return;
    }
    double rate = periodReads / (double) (nowNanos - periodStartNanos);
    periodStartNanos = nowNanos;
    periodReads = 0;
    boolean contrary =
        relayed
            ? delayNanos > directNanos || rate < LIGHTER * directRate
            : isCongested(delayNanos, rate, nowNanos) && nodesARelay >= LEAST_NODES_A_RELAY;
    contraryPeriods = contrary ? contraryPeriods + 1 : 0;
    if (contraryPeriods == PERIODS_OF_PROOF) {
      contraryPeriods = 0;
      relayed = !relayed;
      if (!relayed) {
        retry.extend(nowNanos);
      }
      LOG.info(
          "Reads {} relays, as a round trip takes {} µs",
          relayed ? "take" : "leave",
          delayNanos / 1000);
    }
  }

  private boolean isCongested(long delayNanos, double rate, long nowNanos) {
    directNanos = delayNanos;
    directRate = rate;
    retry.endIfOver(nowNanos);
    return delayNanos > WORTH_TRYING_NANOS && !retry.isOn();
  }
}
