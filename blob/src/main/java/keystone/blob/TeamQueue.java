package keystone.blob;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import keystone.model.catalog.Team;
import keystone.runtime.FairQueue;

/**
 * Transfers that wait for a disk or the blob store, which teams share by bytes. Among teams that
 * are within their shares the earliest deadline goes first. That is the oldest query, so its later
 * hops go before the first hop of a new one. For one thread.
 */
public final class TeamQueue<T> {
  /** What a cold traversal reads from one node, about twice over. */
  private static final int QUANTUM_BYTES = 256 << 10;

  /** Reads whose deadlines are this close are taken to be one query's. */
  private static final long SAME_QUERY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int MAX_TEAMS = 32_768;

  private final FairQueue<T> queue = new FairQueue<>(QUANTUM_BYTES);
  private final Map<Integer, FairQueue<T>.Flow> flows = new HashMap<>();

  /** A team is known by its {@link Team#badge}. */
  public FairQueue<T>.Ticket add(T transfer, int team, long deadlineNanos) {
    return flowOf(team).add(transfer, deadlineNanos);
  }

  public int size() {
    return queue.size();
  }

  public boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Removes the transfer whose turn it is. The caller then {@link #charge}s it. */
  public T remove() {
    FairQueue<T>.Ticket next = queue.next();
    next.remove();
    return next.item();
  }

  public void charge(int team, int bytes) {
    flowOf(team).charge(Team.weighted(bytes, team));
  }

  /** Removes the transfer that would be served last. */
  public T removeLast() {
    FairQueue<T>.Ticket last = queue.last();
    last.remove();
    return last.item();
  }

  /**
   * Removes the query that would be served last, with all of its reads: half of a hop is worth
   * nothing. Returns false if that is the oldest, which is spared so that some query finishes.
   */
  public boolean shedLastQuery(Consumer<T> shed) {
    long cutNanos = queue.last().deadlineNanos() - SAME_QUERY_NANOS;
    if (queue.earliest().deadlineNanos() - cutNanos >= 0) {
      return false;
    }
    FairQueue<T>.Flow flow = queue.last().flow();
    do {
      shed.accept(removeLast());
    } while (!queue.isEmpty()
        && queue.last().flow().equals(flow)
        && queue.last().deadlineNanos() - cutNanos >= 0);
    return true;
  }

  private FairQueue<T>.Flow flowOf(int team) {
    if (flows.size() >= MAX_TEAMS) {
      flows.values().removeIf(flow -> flow.size() == 0);
    }
    return flows.computeIfAbsent(team, _ -> queue.newFlow());
  }
}
