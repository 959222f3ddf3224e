package keystone.query.gds;

import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * The graphs that users have projected in one proxy. Thread-safe.
 *
 * <p>A statement may be run again. So each change comes with a <em>token</em>, a random number that
 * a replay draws again, and is harmless to repeat with the same.
 */
public final class ProjectedGraphs {
  private static final int MOST_PER_USER = 64;
  private static final int MAX_NAME_CHARS = 256;
  private static final int MOST_IDLE_SWEEPS = 24;
  private static final int REMEMBERED_DROPS = 1024;

  private final Map<String, SortedMap<String, Held>> byUser = new HashMap<>();
  private final LinkedHashMap<Long, List<Object>> dropsByToken = new LinkedHashMap<>();

  private record Held(
      ProjectedGraph graph,
      Object rights,
      long version,
      long token,
      Runnable release,
      AtomicInteger idleSweeps) {
    boolean isForgotten() {
      return idleSweeps.get() > MOST_IDLE_SWEEPS;
    }
  }

  /** Counts memory against a team. */
  public interface Budget {
    /** Returns what gives it back, or throws if there is not so much. */
    Runnable take(long bytes);
  }

  /**
   * Call it about hourly. It frees the graphs that have been forgotten, as by a user who is gone.
   */
  public synchronized void sweep() {
    for (SortedMap<String, Held> graphs : byUser.values()) {
      graphs.values().forEach(held -> held.idleSweeps.incrementAndGet());
    }
    dropIf(Held::isForgotten);
  }

  public synchronized boolean holdsAny() {
    return byUser.values().stream().anyMatch(graphs -> !graphs.isEmpty());
  }

  /** Frees those that were read before a version, since they may hold keys that it erases. */
  public synchronized void dropFromBefore(long version) {
    dropIf(held -> held.version < version);
  }

  private void dropIf(Predicate<Held> goes) {
    for (SortedMap<String, Held> graphs : byUser.values()) {
      graphs.values().stream().filter(goes).forEach(held -> held.release.run());
      graphs.values().removeIf(goes);
    }
    byUser.values().removeIf(Map::isEmpty);
  }

  /** One user's graphs. */
  public final class Own {
    private final String user;
    private final Object rights;
    private final long version;
    private final Budget budget;

    /**
     * The rights are equal as long as the user may see the same. The version is the one being read.
     */
    public Own(String user, Object rights, long version, Budget budget) {
      this.version = version;
      this.user = user;
      this.rights = rights;
      this.budget = budget;
    }

    public void add(String name, ProjectedGraph graph, long token) {
      locked(graphs -> {
        Held old = graphs.get(name);
        if (old != null && old.token != token) {
          throw Settings.failure("A graph with name '" + name + "' already exists");
        }
        if (name.length() > MAX_NAME_CHARS || (old == null && graphs.size() == MOST_PER_USER)) {
          throw new KeystoneException(
              ErrorCode.LIMIT_EXCEEDED,
              "A user may have %d projected graphs, with names of up to %d characters"
                  .formatted(MOST_PER_USER, MAX_NAME_CHARS));
        }
        Stream.ofNullable(graphs.remove(name)).forEach(held -> held.release.run());
        graphs.put(
            name,
            new Held(
                graph,
                rights,
                version,
                token,
                budget.take(graph.sizeBytes()),
                new AtomicInteger()));
        return graph;
      });
    }

    public ProjectedGraph get(String name) {
      Held held =
          locked(graphs -> Optional.ofNullable(graphs.get(name))).orElseThrow(() -> missing(name));
      if (!held.rights.equals(rights)) {
        throw new KeystoneException(
            ErrorCode.FORBIDDEN,
            "Rights have changed since '"
                + name
                + "' was projected. Drop it, and project it again");
      }
      held.idleSweeps.set(0);
      return held.graph;
    }

    /** Returns what {@link #list} said of it, if there was one. */
    public Optional<List<Object>> drop(String name, long token) {
      return locked(graphs -> {
        Held held = graphs.remove(name);
        if (held != null) {
          held.release.run();
          dropsByToken.put(token, describe(name, held.graph));
        }
        if (dropsByToken.size() > REMEMBERED_DROPS) {
          dropsByToken.pollFirstEntry();
        }
        return Optional.ofNullable(dropsByToken.get(token));
      });
    }

    /** Of each: its name, its numbers of vertices and edges, its size, and when it was made. */
    public List<List<Object>> list() {
      return locked(graphs ->
          graphs.entrySet().stream()
              .map(each -> describe(each.getKey(), each.getValue().graph))
              .toList());
    }

    /** A vertex of any of them with that id, or null. It may have been deleted or hidden since. */
    public @Nullable VertexId vertexWithId(long id) {
      return locked(graphs ->
              graphs.values().stream()
                  .map(Held::graph)
                  .filter(graph -> graph.numberById().containsKey(id))
                  .findFirst())
          .map(graph -> graph.vertices().get(graph.numberById().get(id)))
          .orElse(null);
    }

    private <T> T locked(Function<SortedMap<String, Held>, T> work) {
      synchronized (ProjectedGraphs.this) {
        return work.apply(byUser.computeIfAbsent(user, _ -> new TreeMap<>()));
      }
    }
  }

  public static KeystoneException missing(String name) {
    return Settings.failure(
        "Graph with name `"
            + name
            + "` does not exist. A graph is kept only by the proxy that projected it, so connect to one with bolt://");
  }

  private static List<Object> describe(String name, ProjectedGraph graph) {
    return List.of(
        name,
        (long) graph.vertices().size(),
        graph.edgeCount(),
        graph.sizeBytes(),
        graph.made().atZone(ZoneOffset.UTC));
  }
}
