package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Gathering;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/**
 * The first paths of a whole pattern from a bound vertex to each of its ends, from the shortest up.
 *
 * <p>It searches a {@link Neighbourhood} whose states are a vertex and a place in the pattern. A
 * repetition takes an arc for each of its edges, and passing a node takes one more. Every match
 * passes the same number of nodes, so the order by arcs is the order by length.
 */
public final class PatternSearchStep extends StreamingStep {
  private static final long[] NO_EDGES = {};

  private final Shape shape;
  private final List<Leg> legs;
  private final Pipeline conditions;
  private final Selection selection;
  private final int[][] liveLists;
  private int[] liveSlots = {};

  /**
   * The pattern.
   *
   * @param legs in the order in which they are walked
   * @param oneEnd whether the last node is bound, so that a row's paths all end at one vertex
   * @param reversed whether that order is from right to left, so that lists must be turned round
   * @param text for EXPLAIN
   */
  public record Shape(
      int fromSlot,
      List<Leg> legs,
      boolean oneEnd,
      boolean reversed,
      int lengthSlot,
      String text) {}

  /**
   * What a state recalls.
   *
   * @param count the repetitions of that leg so far
   * @param arcsLeft above 0 within a repetition of several edges, which was read whole
   * @param repetition tells such a repetition from all others
   */
  private record Place(int leg, int count, int arcsLeft, long repetition) {
    static Place of(Neighbourhood.State state) {
      return state.recalled.isEmpty()
          ? new Place(0, 0, 0, 0)
          : (Place) Objects.requireNonNull(state.recalled.getFirst());
    }

    static List<@Nullable Object> recall(int leg, int count, int arcsLeft, long repetition) {
      return List.of(new Place(leg, count, arcsLeft, arcsLeft == 0 ? 0 : repetition));
    }
  }

  /** One row's search, and the number of arcs that it tries next. */
  private static final class Walk {
    final Neighbourhood graph;
    // By the number of each state that is past the last node.
    final Map<Integer, Selection.Tally> ends = new HashMap<>();
    int arcs;

    Walk(Neighbourhood graph) {
      this.graph = graph;
    }

    BitSet openEnds() {
      BitSet open = new BitSet();
      ends.forEach((state, tally) -> open.set(state, tally.wants(arcs)));
      return open;
    }
  }

  /** The conditions are run on rows that hold a path, and drop those that fail. */
  public PatternSearchStep(Shape shape, Pipeline conditions, Selection selection) {
    this.shape = shape;
    this.legs = shape.legs;
    this.conditions = conditions;
    this.selection = selection;
    this.liveLists = new int[legs.size()][];
  }

  @Override
  public void require(Demand demand) {
    liveSlots = demand.liveSlots();
    demand.includeSubquery(conditions, new Demand(Demand.Duplicates.IGNORED));
    demand.define(shape.lengthSlot);
    for (int i = 0; i < legs.size(); i++) {
      Leg leg = legs.get(i);
      liveLists[i] =
          IntStream.range(0, leg.slots().length)
              .filter(at -> demand.define(leg.slots()[at]))
              .toArray();
      demand.define(leg.nodeSlot());
      leg.stride().require(demand, Demand.Duplicates.KEPT, true, liveLists[i]);
      leg.node().require(demand, Demand.Duplicates.KEPT, false, new int[0]);
    }
    demand.mayDropRows();
    demand.use(shape.fromSlot);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Gathering found = new Gathering(liveSlots, next);
    return Search.inGroups(
        IntArrayList.wrap(Columns.sequence(batch.size())),
        rows -> search(execution, batch, rows, found) && found.flush());
  }

  private boolean search(Execution execution, Batch batch, IntList rows, Sink next) {
    // Refuses a bad count even if there is no path.
    Selection.Tally _ = selection.newTally(execution);
    Map<Neighbourhood, Walk> open = new LinkedHashMap<>();
    for (int row : rows.toIntArray()) {
      Neighbourhood graph = new Neighbourhood(row, batch.vertices(shape.fromSlot).get(row));
      open.put(graph, new Walk(graph));
    }
    Memory.Reservation memory = execution.reserve();
    boolean[] more = {true};
    Sink watched = paths -> more[0] = next.accept(paths);
    while (more[0] && !open.isEmpty()) {
      grow(execution, batch, open, memory);
      open.values().removeIf(walk -> more[0] && !tryKnownLengths(execution, batch, walk, watched));
      memory.resize(open.keySet().stream().mapToLong(Neighbourhood::sizeBytes).sum());
    }
    memory.release();
    return more[0];
  }

  /** Tries each length whose paths have all been read. Returns whether to read on. */
  private boolean tryKnownLengths(Execution execution, Batch batch, Walk walk, Sink next) {
    for (; walk.graph.covers(walk.arcs); walk.arcs++) {
      if (walk.openEnds().isEmpty()) {
        if (walk.graph.isComplete() || (shape.oneEnd && !walk.ends.isEmpty())) {
          return false;
        }
        continue;
      }
      Candidates candidates =
          new Candidates(
              execution, conditions, walk.arcs, found -> rowsOf(batch, walk, found), next);
      PathsOfLength paths = new PathsOfLength(execution, walk.graph, walk.arcs, walk::openEnds);
      paths.forEach(path -> {
        Selection.Tally tally = Objects.requireNonNull(walk.ends.get(path.getLast().to().number));
        return !tally.wants(walk.arcs) || candidates.add(path, tally);
      });
      if (!candidates.flush() || !paths.longerMayExist()) {
        return false;
      }
    }
    return !shape.oneEnd || walk.ends.isEmpty() || !walk.openEnds().isEmpty();
  }

  /** Adds a level to each neighbourhood. */
  private void grow(
      Execution execution, Batch batch, Map<Neighbourhood, Walk> walks, Memory.Reservation memory) {
    List<Frontier> repeating = new ArrayList<>();
    List<Frontier> leaving = new ArrayList<>();
    for (int i = 0; i < legs.size(); i++) {
      repeating.add(new Frontier(legs.get(i).stride(), liveLists[i], this::addRepetition));
      leaving.add(
          new Frontier(
              legs.get(i).node(),
              new int[0],
              (graph, from, _, _, _) ->
                  passNode(execution, Objects.requireNonNull(walks.get(graph)), from)));
    }
    for (Neighbourhood graph : walks.keySet()) {
      for (Neighbourhood.State state : graph.takeFrontier()) {
        Place at = Place.of(state);
        if (at.arcsLeft > 0) {
          List<@Nullable Object> then =
              Place.recall(at.leg, at.count, at.arcsLeft - 1, at.repetition);
          graph.addFrom(state, state.vertex, then, NO_EDGES, List.of());
        } else if (at.leg < legs.size()) {
          if (at.count < legs.get(at.leg).max()) {
            repeating.get(at.leg).add(graph, state);
          }
          if (at.count >= legs.get(at.leg).min()) {
            leaving.get(at.leg).add(graph, state);
          }
        }
      }
    }
    execution.checkpoint();
    Stream.concat(repeating.stream(), leaving.stream())
        .forEach(frontier -> frontier.read(execution, batch, memory));
  }

  private void addRepetition(
      Neighbourhood graph,
      Neighbourhood.State from,
      VertexId reached,
      long[] edgeIds,
      List<@Nullable Object> items) {
    Place at = Place.of(from);
    int count = legs.get(at.leg).countAfter(at.count);
    List<@Nullable Object> then = Place.recall(at.leg, count, edgeIds.length - 1, graph.arcCount());
    graph.addFrom(from, reached, then, edgeIds, items);
  }

  private void passNode(Execution execution, Walk walk, Neighbourhood.State from) {
    int leg = Place.of(from).leg + 1;
    Neighbourhood.State past =
        walk.graph.addFrom(from, from.vertex, Place.recall(leg, 0, 0, 0), NO_EDGES, List.of());
    if (leg == legs.size()) {
      walk.ends.computeIfAbsent(past.number, _ -> selection.newTally(execution));
    }
  }

  private Batch rowsOf(Batch batch, Walk walk, List<List<Neighbourhood.Arc>> paths) {
    int[] sameRow = new int[paths.size()];
    Arrays.fill(sameRow, walk.graph.row);
    Batch rows = batch.select(sameRow, sameRow.length);
    rows.set(shape.lengthSlot, Columns.filled((long) walk.arcs - legs.size(), sameRow.length));
    // For each path, its next arc.
    int[] positions = new int[paths.size()];
    for (int i = 0; i < legs.size(); i++) {
      Leg leg = legs.get(i);
      VertexColumn nodes = new VertexColumn(paths.size());
      List<List<Neighbourhood.Arc>> repetitions = new ArrayList<>();
      for (int row = 0; row < paths.size(); row++) {
        List<Neighbourhood.Arc> path = paths.get(row);
        List<Neighbourhood.Arc> own = new ArrayList<>();
        for (;
            Place.of(path.get(positions[row]).to()).leg == i;
            positions[row] += leg.stride().edges().size()) {
          own.add(path.get(positions[row]));
        }
        nodes.add(path.get(positions[row]++).to().vertex);
        repetitions.add(shape.reversed ? own.reversed() : own);
      }
      rows.set(leg.nodeSlot(), nodes);
      for (int item = 0; item < liveLists[i].length; item++) {
        rows.set(leg.slots()[liveLists[i][item]], column(leg, repetitions, item));
      }
    }
    return rows;
  }

  private static ValueColumn column(Leg leg, List<List<Neighbourhood.Arc>> repetitions, int item) {
    ValueColumn column = new ValueColumn(repetitions.size());
    for (List<Neighbourhood.Arc> arcs : repetitions) {
      List<@Nullable Object> list =
          arcs.stream().<@Nullable Object>map(arc -> arc.items().get(item)).toList();
      column.add(leg.repeats() ? list : list.getFirst());
    }
    return column;
  }

  @Override
  public Description describe() {
    return new Description(
        "PatternByLength",
        shape.text,
        Stream.concat(
                legs.stream().flatMap(leg -> leg.strides().stream()).map(Stride::pipeline),
                Stream.of(conditions))
            .toList());
  }
}
