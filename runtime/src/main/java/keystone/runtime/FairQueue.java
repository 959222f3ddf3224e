package keystone.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for one resource, in flows that share it by weight. For one thread.
 *
 * <p>It goes in rounds, each of which gives every flow a quantum of the resource. Among the flows
 * that have some left, the earliest deadline goes first. The others wait for the next round, which
 * begins when none of the first kind has a request. So light flows are served as if they were one,
 * a heavy flow delays them by at most a quantum, and a flow that is alone gets everything.
 *
 * <p>The owner counts the cost, in any unit, before or after the work. It also decides when to
 * shed: the queue knows which requests are overdue, and which would be served last.
 */
public final class FairQueue<T> {
  private final Comparator<Ticket> byDeadline =
      (a, b) ->
          a.deadlineNanos == b.deadlineNanos
              ? Long.compare(a.arrival, b.arrival)
              : Long.signum(a.deadlineNanos - b.deadlineNanos);

  private final double quantum;
  private final Tier withinShare = new Tier();
  private final Tier overShare = new Tier();

  /** A flow is within its share while it has used less than this for each unit of weight. */
  private double allowed;

  private long arrivals;
  private int size;

  /** One request's place in the queue. */
  public final class Ticket {
    private final Flow flow;
    private final T item;
    private final long deadlineNanos;
    private final long arrival = arrivals++;

    private Ticket(Flow flow, T item, long deadlineNanos) {
      this.flow = flow;
      this.item = item;
      this.deadlineNanos = deadlineNanos;
    }

    public T item() {
      return item;
    }

    public Flow flow() {
      return flow;
    }

    public long deadlineNanos() {
      return deadlineNanos;
    }

    /** Takes it out of the queue, and says whether it was still there. */
    public boolean remove() {
      flow.unlist();
      boolean removed = flow.tickets.remove(this);
      flow.list();
      size -= removed ? 1 : 0;
      return removed;
    }
  }

  /** Those whose use is counted together. One with no request waiting costs the queue nothing. */
  public final class Flow {
    private final TreeSet<Ticket> tickets = new TreeSet<>(byDeadline);
    private double used;
    private @Nullable Tier tier;

    public Ticket add(T item, long deadlineNanos) {
      Ticket ticket = new Ticket(this, item, deadlineNanos);
      unlist();
      tickets.add(ticket);
      list();
      size++;
      return ticket;
    }

    /**
     * Counts a cost that is already divided by the flow's weight. An idle flow saves nothing up.
     */
    public void charge(double cost) {
      used = Math.max(used, allowed - quantum) + cost;
      if (tier == withinShare && !isWithinShare()) {
        unlist();
        list();
      }
    }

    /** Whether it has some of this round's quantum left. */
    public boolean isWithinShare() {
      return used < allowed;
    }

    public int size() {
      return tickets.size();
    }

    private void list() {
      if (!tickets.isEmpty()) {
        tier = isWithinShare() ? withinShare : overShare;
        tier.earliest.add(tickets.first());
        tier.latest.add(tickets.last());
      }
    }

    private void unlist() {
      if (tier != null) {
        tier.earliest.remove(tickets.first());
        tier.latest.remove(tickets.last());
        tier = null;
      }
    }
  }

  /** The first and the last ticket of each of some flows. */
  private final class Tier {
    final TreeSet<Ticket> earliest = new TreeSet<>(byDeadline);
    final TreeSet<Ticket> latest = new TreeSet<>(byDeadline);

    @Nullable Ticket find(boolean latestFirst, Predicate<T> test) {
      for (Ticket ticket : latestFirst ? latest.reversed() : earliest) {
        if (test.test(ticket.item)) {
          return ticket;
        }
      }
      return null;
    }
  }

  public FairQueue(double quantum) {
    this.quantum = quantum;
    this.allowed = quantum;
  }

  public Flow newFlow() {
    return new Flow();
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** The request to serve now. It stays in the queue, which must not be empty. */
  public Ticket next() {
    beginRoundIfDue();
    return withinShare.earliest.first();
  }

  /**
   * The same among the flows that can be served now, or null if none can.
   *
   * @param latestFirst take the latest deadline, since the earliest can no longer be met
   * @param servable is asked of one request of a flow, and speaks for all of them
   */
  public @Nullable Ticket next(boolean latestFirst, Predicate<T> servable) {
    beginRoundIfDue();
    Ticket found = withinShare.find(latestFirst, servable);
    return found != null ? found : overShare.find(latestFirst, servable);
  }

  /** The request with the earliest deadline of all. The queue must not be empty. */
  public Ticket earliest() {
    if (withinShare.earliest.isEmpty() || overShare.earliest.isEmpty()) {
      return (withinShare.earliest.isEmpty() ? overShare : withinShare).earliest.first();
    }
    Ticket light = withinShare.earliest.first();
    Ticket heavy = overShare.earliest.first();
    return byDeadline.compare(light, heavy) < 0 ? light : heavy;
  }

  /** The request to shed if the queue is too long, which is the one that would be served last. */
  public Ticket last() {
    return (overShare.latest.isEmpty() ? withinShare : overShare).latest.last();
  }

  /**
   * Removes the requests whose deadlines have passed, and hands them over.
   *
   * @param sheddable is asked of one request of a flow, and speaks for all of them
   */
  public void shedOverdue(long nowNanos, Predicate<T> sheddable, Consumer<T> shed) {
    // Copies, since whoever is told may add and remove requests.
    List<Ticket> firsts = new ArrayList<>();
    for (Tier tier : List.of(withinShare, overShare)) {
      tier.earliest.stream().takeWhile(first -> isOverdue(first, nowNanos)).forEach(firsts::add);
    }
    for (Ticket first : firsts) {
      TreeSet<Ticket> tickets = first.flow.tickets;
      while (!tickets.isEmpty()
          && isOverdue(tickets.first(), nowNanos)
          && sheddable.test(tickets.first().item)) {
        Ticket overdue = tickets.first();
        overdue.remove();
        shed.accept(overdue.item);
      }
    }
  }

  private boolean isOverdue(Ticket ticket, long nowNanos) {
    return nowNanos - ticket.deadlineNanos > 0;
  }

  /** Skips the rounds in which every flow that waits would still be over its share. */
  private void beginRoundIfDue() {
    if (withinShare.earliest.isEmpty() && !overShare.earliest.isEmpty()) {
      List<Flow> flows = overShare.earliest.stream().map(first -> first.flow).toList();
      allowed = flows.stream().mapToDouble(flow -> flow.used).min().orElseThrow() + quantum;
      for (Flow flow : flows) {
        flow.unlist();
        flow.list();
      }
    }
  }
}
