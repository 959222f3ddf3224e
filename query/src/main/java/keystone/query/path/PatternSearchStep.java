package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.function.Pace;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Gathering;
import keystone.query.execution.Memory;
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
  private final Shape shape;
  private final List<Leg> legs;
  private final Conditions conditions;
  private final Selection selection;
  private final long leastArcs;
  private final int[][] liveLists;
  private int[] liveSlots = {};

  /**
   * The pattern.
   *
   * @param toSlot null unless the last node is bound
   * @param targets null unless it is named by values instead
   * @param legs in the order in which they are walked
   * @param reversed whether that order is from right to left, so that lists must be turned round
   * @param text for EXPLAIN
   */
  public record Shape(
      int fromSlot,
      @Nullable Integer toSlot,
      @Nullable Targets targets,
      List<Leg> legs,
      boolean reversed,
      int lengthSlot,
      String text) {}

  public PatternSearchStep(Shape shape, Conditions conditions, Selection selection) {
    this.shape = shape;
    this.legs = shape.legs;
    this.conditions = conditions;
    this.selection = selection;
    this.leastArcs =
        legs.stream()
            .mapToLong(leg -> 1 + (long) leg.counts().min() * leg.stride().edges().size())
            .sum();
    this.liveLists = new int[legs.size()][];
  }

  @Override
  public void require(Demand demand) {
    liveSlots = demand.liveSlots();
    conditions.require(demand);
    demand.define(shape.lengthSlot);
    for (int i = 0; i < legs.size(); i++) {
      Leg leg = legs.get(i);
      liveLists[i] =
          IntStream.range(0, leg.slots().length)
              .filter(at -> demand.define(leg.slots()[at]))
              .toArray();
      demand.define(leg.nodeSlot());
      for (Stride stride : leg.strides()) {
        stride.require(demand, Demand.Duplicates.KEPT, true, liveLists[i], false);
      }
      leg.node().require(demand, Demand.Duplicates.KEPT, false, new int[0], false);
    }
    if (shape.targets != null) {
      shape.targets.require(demand);
    }
    demand.mayDropRows();
    demand.use(shape.fromSlot);
    if (shape.toSlot != null) {
      demand.use(shape.toSlot);
    }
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
    Map<Integer, PatternWalk> open = new LinkedHashMap<>();
    rows.forEach((int row) -> open.put(row, newWalk(execution, batch, row)));
    Memory.Reservation memory = execution.reserve();
    PatternReader reader = new PatternReader(execution, batch, legs, liveLists, memory, open);
    BooleanSupplier isCramped = () -> Search.isCramped(execution, memory);
    Targets unsought = shape.targets;
    boolean[] more = {true};
    Sink watched = paths -> more[0] = next.accept(paths);
    while (more[0] && !open.isEmpty()) {
      // A scan may cost far more than the whole search, so it waits until that has grown large.
      if (unsought != null && (unsought.unique() || isCramped.getAsBoolean())) {
        unsought.aim(execution, batch, List.copyOf(open.values()));
        unsought = null;
      } else {
        memory.resize(open.values().stream().mapToLong(walk -> walk.graph().sizeBytes()).sum());
        reader.grow(unsought == null ? () -> false : isCramped);
      }
      open.values().removeIf(walk -> more[0] && !tryKnownLengths(execution, batch, walk, watched));
    }
    memory.release();
    return more[0];
  }

  private PatternWalk newWalk(Execution execution, Batch batch, int row) {
    PatternWalk walk =
        new PatternWalk(
            row,
            legs,
            batch.vertices(shape.fromSlot).get(row),
            new Lengths(conditions.onLength(), shape.lengthSlot, 1),
            () -> selection.newTally(execution));
    if (shape.toSlot != null) {
      walk.aimAt(List.of(batch.vertices(shape.toSlot).get(row)));
    }
    return walk;
  }

  /** Tries each length whose paths have all been read. Returns whether to read on. */
  private boolean tryKnownLengths(Execution execution, Batch batch, PatternWalk walk, Sink next) {
    for (Pace pace = new Pace(execution); !walk.isOver(); walk.lengthen()) {
      if (!walk.graph().covers(walk.arcs())) {
        return true;
      }
      pace.spend(1 + walk.graph().arcCount());
      boolean mayMatch =
          walk.arcs() >= leastArcs
              && walk.hasCandidates()
              && walk.lengths.mayPass(execution, batch, walk.row, walk.arcs() - legs.size());
      if (!(mayMatch
          ? tryLength(execution, batch, walk, next)
          : walk.graph().mayExceed(walk.arcs()))) {
        return false;
      }
    }
    return false;
  }

  /** Returns whether longer paths may be wanted. */
  private boolean tryLength(Execution execution, Batch batch, PatternWalk walk, Sink next) {
    Candidates candidates =
        new Candidates(
            execution, conditions.onPath(), walk.arcs(), found -> rowsOf(batch, walk, found), next);
    PathsOfLength paths = new PathsOfLength(execution, walk.graph(), walk.arcs(), walk::openEnds);
    paths.forEach(path -> {
      Selection.Tally tally = walk.tallyOf(path.getLast().to());
      return !tally.wants(walk.arcs()) || candidates.add(path, tally);
    });
    return candidates.flush() && paths.longerMayExist();
  }

  private Batch rowsOf(Batch batch, PatternWalk walk, List<List<Neighbourhood.Arc>> paths) {
    int[] sameRow = new int[paths.size()];
    Arrays.fill(sameRow, walk.row);
    Batch rows = batch.select(sameRow, sameRow.length);
    rows.set(shape.lengthSlot, Columns.filled((long) walk.arcs() - legs.size(), sameRow.length));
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
            path.get(positions[row]).to().part == i;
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
                legs.stream()
                    .flatMap(leg -> Stream.concat(leg.strides().stream(), Stream.of(leg.node())))
                    .map(Stride::pipeline),
                Stream.concat(
                    Stream.of(conditions.onPath()),
                    Stream.ofNullable(shape.targets).map(Targets::pipeline)))
            .toList());
  }
}
