package keystone.query.gds;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/**
 * The graphs that users have projected in one proxy. Transactions reach them through a {@link
 * GraphsInUse}. Thread-safe: its lock guards those too, and each {@link Held}.
 */
public final class ProjectedGraphs {
  private static final int MOST_IDLE_SWEEPS = 24;

  private final Map<String, SortedMap<String, Held>> byUser = new HashMap<>();
  private int heldCount;
  private long erasedBefore;

  /** Counts memory against a team. */
  public interface Budget {
    /** Returns what gives it back, or throws if there is not so much. */
    Runnable take(long bytes);
  }

  /** A graph, whose memory is counted for as long as it is listed or a transaction keeps it. */
  final class Held {
    final ProjectedGraph graph;
    final Object rights;
    private final long version;
    private final Runnable release;
    private int holders = 1;
    private int idleSweeps;

    /** The caller holds it. */
    Held(ProjectedGraph graph, Object rights, long version, Budget budget) {
      this.graph = graph;
      this.rights = rights;
      this.version = version;
      this.release = budget.take(graph.sizeBytes());
      heldCount++;
    }

    boolean isErased() {
      return version < erasedBefore;
    }

    void noteUse() {
      idleSweeps = 0;
    }
  }

  /**
   * Call it about hourly. It frees the graphs that have been forgotten, as by a user who is gone.
   */
  public synchronized void sweep() {
    for (SortedMap<String, Held> graphs : byUser.values()) {
      graphs.values().forEach(held -> held.idleSweeps++);
    }
    dropIf(held -> held.idleSweeps > MOST_IDLE_SWEEPS);
  }

  public synchronized boolean holdsAny() {
    return heldCount > 0;
  }

  /** Ends all use of those that were read before a version, whose erased keys they may hold. */
  public synchronized void dropFromBefore(long version) {
    erasedBefore = Math.max(erasedBefore, version);
    dropIf(Held::isErased);
  }

  private void dropIf(Predicate<Held> goes) {
    for (SortedMap<String, Held> graphs : byUser.values()) {
      List<Held> going = graphs.values().stream().filter(goes).toList();
      graphs.values().removeAll(going);
      going.forEach(this::letGo);
    }
    byUser.values().removeIf(Map::isEmpty);
  }

  /** By their names. */
  SortedMap<String, Held> listedFor(String user) {
    return byUser.getOrDefault(user, Collections.emptySortedMap());
  }

  /** Lists a graph, or none, in place of any that has the name. */
  void list(String user, String name, @Nullable Held held) {
    SortedMap<String, Held> graphs = byUser.computeIfAbsent(user, _ -> new TreeMap<>());
    letGo(held == null ? graphs.remove(name) : graphs.put(name, hold(held)));
  }

  Held hold(Held held) {
    held.holders++;
    return held;
  }

  void letGo(@Nullable Held held) {
    if (held != null && --held.holders == 0) {
      heldCount--;
      held.release.run();
    }
  }

  public static KeystoneException missing(String name) {
    return Settings.failure(
        "Graph with name `"
            + name
            + "` does not exist. A graph is kept only by the proxy that projected it, so connect to one with bolt://");
  }
}
