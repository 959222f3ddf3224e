package keystone.store.testing;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import org.jspecify.annotations.Nullable;

/** Seeded values and valid transactions over a few vertices, so that everything collides. */
public final class RandomData {
  public static final int LABELS = 2;
  public static final int TYPES = 2;
  public static final int PROPERTIES = 4;

  private static final List<Object> ODD_VALUES =
      List.of(
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          (1L << 53) + 1,
          0x1p53,
          -0.0,
          0.0,
          2.5,
          3.0,
          -7L,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY,
          1e300,
          true,
          false,
          "",
          "a",
          "ab",
          "b",
          "ünï",
          "\uD83D\uDE00",
          "\uFFFD",
          "a long text that shares its start 1",
          "a long text that shares its start 2",
          "too long for an index ".repeat(200),
          List.of(1L, 2L),
          List.of(1.0, 2.0),
          List.of("x"));

  public final Random random;
  private final int keys;
  private final boolean tidy;
  private final boolean dated;
  private long edgeIds;

  public RandomData(long seed) {
    random = new Random(seed);
    keys = 2 + random.nextInt(pick(List.of(3, 3, 30, 150)));
    tidy = random.nextBoolean();
    dated = Long.remainderUnsigned(seed >>> 8, 4) == 0;
  }

  public <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  public boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  public VertexId vertex() {
    int key = random.nextInt(1 + random.nextInt(keys));
    int label = tidy && !oneIn(20) ? 0 : random.nextInt(LABELS);
    if (tidy || key % 3 == 0) {
      return VertexId.of(label, key);
    }
    return key % 3 == 1
        ? VertexId.of(label, "kéy" + key)
        : VertexId.of(label, key * 0x9E3779B97F4A7C15L);
  }

  /** Property 0 is nearly always an integer or a datetime, 1 a float, and the others anything. */
  public Object value(int token) {
    if (token == 0 && (tidy || !oneIn(30))) {
      int time = random.nextInt(100);
      return dated && (tidy || time % 31 != 0)
          ? (Object) Instant.ofEpochMilli(time * 400L - 9000).atZone(ZoneOffset.ofHours(time % 3))
          : (Object) (long) time;
    }
    if (token == 1 && (tidy || !oneIn(10))) {
      return random.nextInt(40) / 2.0 - 3;
    }
    return oneIn(3) ? (Object) (long) random.nextInt(5) : pick(ODD_VALUES);
  }

  public @Nullable Object operand(int token) {
    return oneIn(30) ? null : value(oneIn(4) ? random.nextInt(PROPERTIES) : token);
  }

  public PropertyMap properties(boolean withRemovals) {
    PropertyMap map = PropertyMap.EMPTY;
    for (int token = 0; token < PROPERTIES; token++) {
      if (withRemovals || token > 1 ? oneIn(3) : tidy || !oneIn(20)) {
        map = map.with(token, withRemovals && oneIn(4) ? null : value(token));
      }
    }
    return map;
  }

  public Change.AddEdge newEdge(VertexId vertex) {
    // Ids come from blocks that several proxies hold, so they are only roughly in order.
    long id = ++edgeIds * 8 + (oneIn(5) ? 1001 : 0) + (oneIn(200) ? (1L << 40) + 2 : 0);
    Direction direction = oneIn(4) ? Direction.IN : Direction.OUT;
    return new Change.AddEdge(vertex, direction, oneIn(4) ? 1 : 0, vertex(), id, properties(false));
  }

  /** Changes that are valid on a graph, which they are applied to. */
  public List<Change> transaction(ModelGraph graph) {
    List<Change> changes = new ArrayList<>();
    for (int left = 1 + random.nextInt(oneIn(6) ? 40 : 3); left > 0; left--) {
      List<Change> step = step(graph);
      step.forEach(graph::apply);
      changes.addAll(step);
    }
    return changes;
  }

  private List<? extends Change> deletes(List<Change.AddEdge> halves) {
    return halves.stream()
        .map(h -> new Change.DeleteEdge(h.vertex(), h.direction(), h.type(), h.far(), h.edgeId()))
        .toList();
  }

  private List<Change> step(ModelGraph graph) {
    VertexId vertex = vertex();
    int dice = random.nextInt(200);
    if (!graph.vertices.containsKey(vertex) || dice < 3) {
      return List.of(new Change.PutVertex(vertex, properties(false)));
    }
    List<Change.AddEdge> halves = graph.halvesOf(vertex);
    if (dice < 5 || (halves.size() < 3 && dice < 15)) {
      List<Change> changes = new ArrayList<>(deletes(halves));
      changes.add(new Change.DeleteVertex(vertex));
      return changes;
    }
    if (dice < 35) {
      return List.of(new Change.PatchVertex(vertex, properties(true), !oneIn(4)));
    }
    if (dice < 38) {
      return List.of(
          oneIn(2)
              ? new Change.HoldName(vertex)
              : new Change.HoldPair(vertex, 0, vertex(), oneIn(2)));
    }
    if (dice < 55 && !halves.isEmpty()) {
      return List.copyOf(deletes(List.of(pick(halves))));
    }
    if (dice < 70 && !halves.isEmpty()) {
      Change.AddEdge half = pick(halves);
      return List.of(
          new Change.ReplaceEdge(
              vertex, half.direction(), half.type(), half.far(), half.edgeId(), properties(false)));
    }
    return List.of(newEdge(vertex));
  }
}
