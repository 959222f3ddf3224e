package keystone.wire.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * Which of one sender's peers may be sent another batch.
 *
 * <p>Each peer may have one in flight. So a quiet sender holds nothing back, and a busy one sends
 * each peer one batch for each round trip. If packets are dear, round trips lengthen, and batches
 * grow.
 *
 * <p>A batch is in flight until a reply shows that it was taken up, or for twice the usual round
 * trip. It may have been lost, and TCP repairs a loss quickly only if another packet follows.
 */
public final class Window {
  private static final long LEAST_TRIP_NANOS = MILLISECONDS.toNanos(1) / 2;
  private static final long LONGEST_TRIP_NANOS = MILLISECONDS.toNanos(10);
  private static final int TRIP_STEP_DIVISOR = 128;

  /** Batches that were given up on are remembered, since their replies show the round trip. */
  private static final int MAX_UNTAKEN = 3;

  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private int inFlight;

  /** The lower quartile, since the reply to a write waits for its replicas too. */
  private long usualTripNanos = LEAST_TRIP_NANOS;

  private static final class Flight {
    final Account account;
    final long batch;
    final long sentAtNanos;
    boolean counted = true;

    Flight(Account account, long batch, long sentAtNanos) {
      this.account = account;
      this.batch = batch;
      this.sentAtNanos = sentAtNanos;
    }
  }

  /** One peer's batches. */
  public final class Account {
    private final ArrayDeque<Flight> untaken = new ArrayDeque<>(MAX_UNTAKEN);
    private int own;

    public boolean hasRoom(long nowNanos) {
      giveUpOnOverdue(nowNanos);
      return own == 0;
    }

    public void sent(long batch, long nowNanos) {
      Flight flight = new Flight(this, batch, nowNanos);
      if (untaken.size() == MAX_UNTAKEN) {
        release(untaken.remove());
      }
      untaken.add(flight);
      flights.add(flight);
      own++;
      inFlight++;
    }

    boolean isNews(long takenBatch) {
      return !untaken.isEmpty() && untaken.getFirst().batch <= takenBatch;
    }

    public void taken(long takenBatch, long nowNanos) {
      while (isNews(takenBatch)) {
        Flight flight = untaken.remove();
        release(flight);
        if (flight.batch == takenBatch) {
          noteTrip(nowNanos - flight.sentAtNanos);
        }
      }
    }
  }

  /** Whether no peer has a batch in flight. */
  boolean isQuiet(long nowNanos) {
    giveUpOnOverdue(nowNanos);
    return inFlight == 0;
  }

  private void giveUpOnOverdue(long nowNanos) {
    while (!flights.isEmpty()
        && (!flights.getFirst().counted
            || nowNanos - flights.getFirst().sentAtNanos >= 2 * usualTripNanos)) {
      release(flights.remove());
    }
  }

  private void release(Flight flight) {
    if (flight.counted) {
      flight.counted = false;
      flight.account.own--;
      inFlight--;
    }
  }

  private void noteTrip(long nanos) {
    long stepNanos = usualTripNanos / TRIP_STEP_DIVISOR;
    long nextNanos = usualTripNanos + (nanos > usualTripNanos ? stepNanos : -3 * stepNanos);
    usualTripNanos = Math.clamp(nextNanos, LEAST_TRIP_NANOS, LONGEST_TRIP_NANOS);
  }
}
