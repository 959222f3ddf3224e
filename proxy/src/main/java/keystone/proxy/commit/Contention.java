package keystone.proxy.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import keystone.model.VertexHash;
import keystone.model.catalog.CatalogLock;
import keystone.model.change.Change;
import keystone.proxy.retry.Conflict;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Lines up a proxy's conflict losers, oldest first, at the element that they contend for. One at a
 * time replays, and newcomers queue behind, so that n writers of one element take about 2n attempts
 * and none starves. Only progress depends on it: the primaries decide every conflict.
 *
 * <p>Thread-safe. An element is named by a hash, since a collision only makes someone wait.
 */
public final class Contention {

  /**
   * A replay may compute for seconds, and writes that conflict with nothing must not wait for it.
   */
  private static final long SHARED_WAIT_NANOS = MILLISECONDS.toNanos(500);

  // These stand in for a hash in a digest, which keeps the upper half.
  private static final long WHOLE_LABEL = 0;
  private static final long LABELS_ROWS = 1L << Integer.SIZE;
  private static final long LABELS_EDGES = 2L << Integer.SIZE;

  private static final Comparator<Turn> OLDEST_FIRST =
      Comparator.<Turn>comparingLong(turn -> turn.sinceNanos)
          .thenComparingLong(turn -> turn.arrival);

  /** An element is a key while someone has the turn at it. */
  private final Map<Long, Line> lines = new HashMap<>();

  private volatile boolean quiet = true;
  private long arrivals;

  private static final class Line {
    final TreeSet<Turn> waiting = new TreeSet<>(OLDEST_FIRST);
    long grantedAtNanos;

    void grant(Turn turn) {
      grantedAtNanos = turn.loop.nowNanos();
      turn.granted = true;
    }
  }

  /** A place in a line, and then the turn itself, until it is closed. */
  public final class Turn implements AutoCloseable {
    private final long element;
    private final Loop loop;
    private final Lifeline lifeline;
    private final long sinceNanos;
    private long arrival;
    private volatile boolean granted;

    private Turn(long element, Loop loop, Lifeline lifeline, long sinceNanos) {
      this.sinceNanos = sinceNanos;
      this.element = element;
      this.loop = loop;
      this.lifeline = lifeline;
    }

    public long element() {
      return element;
    }

    @Override
    public void close() {
      Turn next = leave(this);
      if (next != null) {
        next.loop.execute(next.lifeline::wake);
      }
    }
  }

  /** Waits for the turn at an element. The caller must hold no other. */
  public Turn awaitTurn(long element, Loop loop, Lifeline lifeline) {
    return await(new Turn(element, loop, lifeline, lifeline.startNanos()));
  }

  /** As {@link #awaitTurn}, but behind every transaction that has begun so far. */
  public Turn awaitLastTurn(long element, Loop loop, Lifeline lifeline) {
    return await(new Turn(element, loop, lifeline, loop.nowNanos()));
  }

  private Turn await(Turn turn) {
    join(turn);
    try {
      turn.lifeline.awaitCluster(
          Stage.CONTENTION, () -> turn.granted, "other transactions that change the same data");
    } catch (RuntimeException e) {
      turn.close();
      throw e;
    }
    return turn;
  }

  /**
   * Keeps a newcomer from overtaking a line. A shared hold only waits for those before it, since
   * their commits don't harm it, and not for long.
   *
   * @throws Conflict if it holds a contended element exclusively, and so would lose anyway
   */
  public void giveWay(List<Change> changes, Loop loop, Lifeline lifeline) {
    if (quiet) {
      return;
    }
    for (Change change : changes) {
      long element = element(change);
      if (isContended(element)) {
        if (isExclusive(change)) {
          throw new Conflict(element, List.of(change));
        }
        waitBriefly(new Turn(element, loop, lifeline, lifeline.startNanos()));
        return;
      }
    }
  }

  /** The same, for one that is serializable. Only those queue at such an element. */
  public void giveWay(Certification certification) {
    if (!quiet && isContended(certification.openElement())) {
      throw new Conflict(certification.openElement(), List.of());
    }
  }

  private void waitBriefly(Turn turn) {
    long leftNanos = SHARED_WAIT_NANOS - heldNanos(turn);
    if (leftNanos <= 0) {
      return;
    }
    join(turn);
    try (turn) {
      turn.lifeline.awaitAtMost(Stage.CONTENTION, leftNanos, () -> turn.granted);
    }
  }

  /** For how long the element's present turn has lasted. */
  private synchronized long heldNanos(Turn asker) {
    Line line = lines.get(asker.element);
    return line == null ? 0 : asker.loop.nowNanos() - line.grantedAtNanos;
  }

  /** The likeliest cause of a conflict among one partition's changes. */
  public static long suspect(List<Change> changes) {
    long suspect = Conflict.NO_ELEMENT;
    for (Change change : changes) {
      if (change instanceof Change.DeleteVertex) {
        return element(change);
      }
      if (suspect == Conflict.NO_ELEMENT && isExclusive(change)) {
        suspect = element(change);
      }
    }
    return suspect;
  }

  /** What a lock reserves a change's element by, which leaves the rest of its vertex open. */
  public static long digestOf(Change change) {
    return CatalogLock.digestOf(change.vertex().label(), VertexHash.mix(element(change)));
  }

  /** A lock with either keeps the change out. */
  public static Stream<Long> digestsOf(Change change) {
    return Stream.of(CatalogLock.digestOf(change.vertex()), digestOf(change));
  }

  /**
   * What a reservation names in place of very many changes like this one: the rows of its label,
   * their edges, or for a delete everything there.
   */
  public static long labelDigestOf(Change change) {
    long part =
        switch (change) {
          case Change.AddEdge _, Change.DeleteVertex _ -> WHOLE_LABEL;
          case Change.EdgeChange _, Change.HoldPair _ -> LABELS_EDGES;
          default -> LABELS_ROWS;
        };
    return CatalogLock.digestOf(change.vertex().label(), part);
  }

  /** A reservation with any of these keeps the change waiting. */
  public static Stream<Long> reservedAs(Change change) {
    long whole = CatalogLock.digestOf(change.vertex().label(), WHOLE_LABEL);
    return Stream.concat(digestsOf(change), Stream.of(labelDigestOf(change), whole));
  }

  private static boolean isExclusive(Change change) {
    return !(change instanceof Change.AddEdge
        || change instanceof Change.Capture
        || (change instanceof Change.HoldPair pair && pair.shared())
        || (change instanceof Change.PatchVertex patch && patch.shared()));
  }

  /** A vertex's existence, which new edges guard, is an element apart from its properties. */
  public static long element(Change change) {
    long vertex = change.vertex().hash();
    return switch (change) {
      case Change.AddEdge _, Change.DeleteVertex _ -> ~vertex;
      case Change.EdgeChange edge -> VertexHash.mix(edge.edgeId());
      case Change.HoldPair pair -> VertexHash.mix(vertex + pair.type()) ^ pair.far().hash();
      default -> vertex;
    };
  }

  private synchronized boolean isContended(long element) {
    return lines.containsKey(element);
  }

  private synchronized void join(Turn turn) {
    turn.arrival = arrivals++;
    Line line = lines.get(turn.element);
    if (line == null) {
      lines.computeIfAbsent(turn.element, _ -> new Line()).grant(turn);
      quiet = false;
    } else {
      line.waiting.add(turn);
    }
  }

  /** Returns who has the turn now, if that has changed. */
  private synchronized @Nullable Turn leave(Turn turn) {
    Line line = lines.get(turn.element);
    if (line == null || line.waiting.remove(turn)) {
      return null;
    }
    Turn next = line.waiting.pollFirst();
    if (next == null) {
      lines.remove(turn.element);
      quiet = lines.isEmpty();
    } else {
      line.grant(next);
    }
    return next;
  }
}
