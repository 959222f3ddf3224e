package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.function.LongSupplier;
import keystone.wire.health.Hold;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a process's reads take relays (R12), by what its packets are measured to cost.
 * Where they are dear they queue, and round trips lengthen with the load. But so they do where the
 * nodes lack CPU, which relays make worse. So the other way is tried from time to time, ever more
 * seldom, and the quicker is kept. Any thread may call.
 */
public final class RelayChoice {
  private static final Logger LOG = LoggerFactory.getLogger(RelayChoice.class);
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** A relayed read makes two round trips and waits for three batches, so it beats no less. */
  private static final long WORTH_TRYING_NANOS = MILLISECONDS.toNanos(12);

  /** Relays must spare a loop the packets of this many nodes. */
  private static final int LEAST_NODES_SPARED = 12;

  /** A way is judged by the best of this many periods, since one may hold a stall. */
  private static final int PERIODS = 3;

  /** Relays must take less than this share of the direct time. */
  private static final double CLEAR_GAIN = 0.9;

  /** When reads take relays. */
  public enum Mode {
    AUTO,
    ALWAYS,
    NEVER
  }

  private final LongSupplier session;
  private final Hold betweenTrials;
  private final long[] delaysNanos = new long[PERIODS];
  private volatile Mode mode = Mode.AUTO;
  private volatile boolean relayed;
  private long periodStartNanos;
  private int position;
  private int trialPeriodsLeft;
  private long beforeTrialNanos;

  /** The session tells proxies apart, so that they take different relays. */
  public RelayChoice(LongSupplier session, long nowNanos) {
    this.session = session;
    periodStartNanos = nowNanos;
    betweenTrials = new Hold(nowNanos);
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
   * @param delayNanos the median node's round trip
   * @param nodesSpared how many nodes owe it an answer, less the number of groups
   */
  synchronized void report(long delayNanos, int nodesSpared, long nowNanos) {
    if (nowNanos - periodStartNanos < PERIOD_NANOS || mode != Mode.AUTO) {
      return;
    }
    periodStartNanos = nowNanos;
    position = (position + 1) % PERIODS;
    delaysNanos[position] = delayNanos;
    long bestNanos = Arrays.stream(delaysNanos).min().orElseThrow();
    betweenTrials.endIfOver(nowNanos);
    boolean promising = bestNanos > WORTH_TRYING_NANOS && nodesSpared >= LEAST_NODES_SPARED;
    if (trialPeriodsLeft == 0 && !betweenTrials.isOn() && (relayed || promising)) {
      beforeTrialNanos = bestNanos;
      trialPeriodsLeft = PERIODS;
      relayed = !relayed;
    } else if (trialPeriodsLeft > 0 && --trialPeriodsLeft == 0) {
      long relayedNanos = relayed ? bestNanos : beforeTrialNanos;
      long directNanos = relayed ? beforeTrialNanos : bestNanos;
      relayed = (double) relayedNanos < CLEAR_GAIN * (double) directNanos;
      betweenTrials.extend(nowNanos);
      LOG.info(
          "A read takes {} µs directly, and {} through a relay",
          directNanos / 1000,
          relayedNanos / 1000);
    }
  }
}
