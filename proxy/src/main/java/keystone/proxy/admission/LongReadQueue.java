package keystone.proxy.admission;

import java.util.HashMap;
import java.util.Map;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.FairQueue;
import org.jspecify.annotations.Nullable;

/**
 * Where the long reads of all of a proxy's loops wait to go on. Thread-safe.
 *
 * <p>One at a time has the turn, and sleeps off its latest work. It gives the turn up before it
 * goes on, so nobody here waits for a client, a lock or a node.
 *
 * <p>Teams get turns by their shares. Within a team they go alternately to the oldest read, so that
 * a crowd finishes one by one rather than times out together, and to the one that has cost least,
 * so that a brief one does not wait for a scan to end.
 */
final class LongReadQueue {
  private final Order byAge = new Order();
  private final Order byCost = new Order();
  private Order lastOrder = byCost;
  private volatile @Nullable Waiter first;

  private static final class Order {
    final FairQueue<Waiter> queue = new FairQueue<>(TransactionMeter.INSTALMENT_NANOS);
    private final Map<TeamAccount, FairQueue<Waiter>.Flow> flows = new HashMap<>();

    FairQueue<Waiter>.Ticket add(TeamAccount team, Waiter waiter, long rank) {
      return flows.computeIfAbsent(team, _ -> queue.newFlow()).add(waiter, rank);
    }
  }

  private static final class Waiter {
    final Lifeline lifeline;
    final double weightedNanos;
    private FairQueue<Waiter>.@Nullable Ticket ageTicket;
    private FairQueue<Waiter>.@Nullable Ticket costTicket;

    Waiter(Lifeline lifeline, double weightedNanos) {
      this.lifeline = lifeline;
      this.weightedNanos = weightedNanos;
    }

    void leaveQueues() {
      if (ageTicket != null && costTicket != null) {
        ageTicket.remove();
        costTicket.remove();
      }
    }
  }

  /**
   * Waits for a turn, for as long as the transaction lives, and sleeps in it.
   *
   * @param nanos the work that the turn is to pay for
   * @param totalNanos what the statement has cost so far
   */
  void inTurn(Lifeline lifeline, TeamAccount team, long nanos, long totalNanos, Runnable sleep) {
    Waiter waiter = new Waiter(lifeline, team.weighted((double) nanos));
    join(waiter, team, totalNanos);
    try {
      lifeline.await(Stage.ADMISSION, () -> waiter.equals(first));
      sleep.run();
    } finally {
      Waiter next = leave(waiter);
      if (next != null) {
        next.lifeline.loop().execute(next.lifeline::wake);
      }
    }
  }

  private synchronized void join(Waiter waiter, TeamAccount team, long totalNanos) {
    if (first == null) {
      first = waiter;
    } else {
      waiter.ageTicket = byAge.add(team, waiter, waiter.lifeline.startNanos());
      waiter.costTicket = byCost.add(team, waiter, totalNanos);
    }
  }

  /** Returns the one that this has given the turn to. */
  private synchronized @Nullable Waiter leave(Waiter waiter) {
    if (!waiter.equals(first)) {
      waiter.leaveQueues();
      return null;
    }
    if (byAge.queue.isEmpty()) {
      first = null;
      return null;
    }
    lastOrder = lastOrder.equals(byAge) ? byCost : byAge;
    FairQueue<Waiter>.Ticket ticket = lastOrder.queue.next();
    Waiter next = ticket.item();
    next.leaveQueues();
    ticket.flow().charge(next.weightedNanos);
    first = next;
    return next;
  }
}
