package keystone.query.gds;

import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.query.gds.ProjectedGraphs.Held;
import org.jspecify.annotations.Nullable;

/**
 * The projected graphs as one transaction sees them, through all of its attempts.
 *
 * <p>Its changes are listed for others at once. But it keeps what each name stood for when it first
 * used it, and a replay starts from there. So a replay meets the graphs that the first run met,
 * whatever that run or another transaction has dropped or projected since.
 */
public final class GraphsInUse {
  private static final int MOST_PER_USER = 64;
  private static final int MAX_NAME_CHARS = 256;

  private final ProjectedGraphs all;
  private final Map<Name, Use> uses = new HashMap<>();
  private boolean replaying;

  private record Name(String user, String graph) {}

  /** What one name stands for. Null is no graph. */
  private final class Use {
    private final Name name;
    private final @Nullable Held first;
    private @Nullable Held current;
    // What the proxy lists, unless another transaction has changed that since. It is not held.
    private @Nullable Held published;

    Use(Name name) {
      this.name = name;
      published = listed();
      first = published == null ? null : all.hold(published);
      set(first);
    }

    @Nullable Held listed() {
      return all.listedFor(name.user).get(name.graph);
    }

    void set(@Nullable Held held) {
      Held old = current;
      current = held == null ? null : all.hold(held);
      all.letGo(old);
    }

    /** Leaves alone what another transaction has listed or dropped. */
    void publish() {
      if (!replaying && Objects.equals(listed(), published)) {
        published = current == null || current.isErased() ? null : current;
        all.list(name.user, name.graph, published);
      }
    }
  }

  public GraphsInUse(ProjectedGraphs all) {
    this.all = all;
  }

  /** Comes before the transaction's statements run again. Others do not see their steps. */
  public void beginReplay() {
    synchronized (all) {
      replaying = true;
      uses.values().forEach(use -> use.set(use.first));
    }
  }

  /** Comes once its finished statements have. That undoes what the latest one had changed. */
  public void endReplay() {
    synchronized (all) {
      replaying = false;
      uses.values().forEach(Use::publish);
    }
  }

  /** For when nothing so far will run again. Frees the graphs that only it has kept. */
  public void forget() {
    if (uses.isEmpty()) {
      return;
    }
    synchronized (all) {
      for (Use use : uses.values()) {
        all.letGo(use.first);
        all.letGo(use.current);
      }
      uses.clear();
    }
  }

  /** One user's graphs. */
  public final class Own {
    private final String user;
    private final Object rights;
    private final long version;
    private final ProjectedGraphs.Budget budget;

    /**
     * The rights are equal as long as the user may see the same. The version is the one being read.
     */
    public Own(String user, Object rights, long version, ProjectedGraphs.Budget budget) {
      this.version = version;
      this.user = user;
      this.rights = rights;
      this.budget = budget;
    }

    public void add(String name, ProjectedGraph graph) {
      synchronized (all) {
        SortedMap<String, Held> seen = seen();
        if (seen.containsKey(name) || (!replaying && all.listedFor(user).containsKey(name))) {
          throw Settings.failure("A graph with name '" + name + "' already exists");
        }
        if (name.length() > MAX_NAME_CHARS || seen.size() >= MOST_PER_USER) {
          throw new KeystoneException(
              ErrorCode.LIMIT_EXCEEDED,
              "A user may have %d projected graphs, with names of up to %d characters"
                  .formatted(MOST_PER_USER, MAX_NAME_CHARS));
        }

        Held made = all.new Held(graph, rights, version, budget);
        Use use = use(name);
        if (!replaying) {
          use.published = null;
        }
        use.set(made);
        use.publish();
        all.letGo(made);
      }
    }

    public ProjectedGraph get(String name) {
      synchronized (all) {
        Held held = seen().get(name);
        if (held == null) {
          throw ProjectedGraphs.missing(name);
        }
        if (!held.rights.equals(rights)) {
          throw new KeystoneException(
              ErrorCode.FORBIDDEN,
              "Rights have changed since '"
                  + name
                  + "' was projected. Drop it, and project it again");
        }

        use(name);
        held.noteUse();
        return held.graph;
      }
    }

    /** Returns what {@link #list} said of it, if there was one. */
    public Optional<List<Object>> drop(String name) {
      synchronized (all) {
        Held held = seen().get(name);
        if (held == null) {
          return Optional.empty();
        }

        Use use = use(name);
        use.set(null);
        use.publish();
        return Optional.of(describe(name, held.graph));
      }
    }

    /** Of each: its name, its numbers of vertices and edges, its size, and when it was made. */
    public List<List<Object>> list() {
      synchronized (all) {
        return seen().entrySet().stream()
            .map(each -> describe(each.getKey(), each.getValue().graph))
            .toList();
      }
    }

    /** A vertex of any of them with that id, or null. It may have been deleted or hidden since. */
    public @Nullable VertexId vertexWithId(long id) {
      synchronized (all) {
        return seen().values().stream()
            .map(held -> held.graph)
            .filter(graph -> graph.numberById().containsKey(id))
            .findFirst()
            .map(graph -> graph.vertices().get(graph.numberById().get(id)))
            .orElse(null);
      }
    }

    private Use use(String name) {
      return uses.computeIfAbsent(new Name(user, name), Use::new);
    }

    private SortedMap<String, Held> seen() {
      SortedMap<String, Held> seen = new TreeMap<>(all.listedFor(user));
      uses.forEach((name, use) -> {
        if (name.user.equals(user)) {
          seen.compute(name.graph, (_, _) -> use.current);
        }
      });
      seen.values().removeIf(Held::isErased);
      return seen;
    }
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
