package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The shortest paths between two bound vertices. It searches from both ends, and each round extends
 * whichever has met fewer vertices at its edge, or both while both have few. All rows of a group
 * share each round.
 */
public final class ShortestPathStep extends StreamingStep {
  /** Extending this many vertices in vain costs less than a round. */
  private static final int FEW_VERTICES = 24;

  private final Repetition link;
  private final Stride forward;
  private final Stride backward;
  private final boolean all;
  private int[] liveLists = {};

  /** The two searches of one row. */
  private record Ends(Routes start, Routes end) {
    int length() {
      return start.search.depth() + end.search.depth();
    }

    Routes side(boolean fromStart) {
      return fromStart ? start : end;
    }
  }

  /** Takes a link of at most one list, its edges, and whose least length is 0 or 1. */
  public ShortestPathStep(Repetition link, Stride forward, Stride backward, boolean all) {
    this.link = link;
    this.forward = forward;
    this.backward = backward;
    this.all = all;
  }

  /** The error for a path that must leave and come back, which the two searches cannot find. */
  public static KeystoneException sameEnds() {
    return new KeystoneException(
        ErrorCode.ARGUMENT,
        GqlStatus.SAME_PATH_ENDS,
        "The shortest path algorithm does not work when the start and end nodes are the same."
            + " Exclude such rows with WHERE, or allow paths of length 0.");
  }

  @Override
  public void require(Demand demand) {
    liveLists = link.defineLists(demand);
    demand.define(link.lengthSlot());
    demand.mayDropRows();
    demand.use(link.fromSlot());
    demand.use(link.toSlot());
    Demand.Duplicates duplicates = all ? Demand.Duplicates.KEPT : Demand.Duplicates.IGNORED;
    // The order of the edges decides which of several paths is taken, or comes first.
    boolean stable = liveLists.length > 0 && (all ? demand.isStable() : demand.isPaged());
    forward.require(demand, duplicates, false, liveLists, stable);
    backward.require(demand, duplicates, false, liveLists, stable);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    return Search.inGroupsThatFit(
        link.usableRows(batch), rows -> search(execution, batch, rows, next));
  }

  private Search.Outcome search(Execution execution, Batch batch, IntList rows, Sink next) {
    VertexColumn starts = batch.vertices(link.fromSlot());
    VertexColumn targets = batch.vertices(link.toSlot());
    Map<Integer, Ends> byRow = new LinkedHashMap<>();
    for (int row : rows.toIntArray()) {
      if (link.min() > 0 && starts.same(row, targets, row)) {
        throw sameEnds();
      }
      byRow.put(row, new Ends(new Routes(row, starts), new Routes(row, targets)));
    }
    Memory.Reservation memory = execution.reserve();
    List<Ends> open = new ArrayList<>(byRow.values());
    while (!open.isEmpty()) {
      open.removeIf(ends -> isOver(ends) || !meetings(ends).isEmpty());
      List<Runnable> sides = new ArrayList<>(2);
      for (boolean fromStart : new boolean[] {true, false}) {
        List<Ends> some = open.stream().filter(ends -> isToExtend(ends, fromStart)).toList();
        if (!some.isEmpty()) {
          sides.add(() -> advance(execution, batch, some, byRow, fromStart, memory));
        }
      }
      execution.sideBySide(open.size(), sides);
      if (byRow.size() > 1 && Search.isCramped(execution, memory)) {
        memory.release();
        return Search.Outcome.TOO_LARGE;
      }
    }
    boolean more = emit(execution, batch, byRow, next);
    memory.release();
    return Search.Outcome.of(more);
  }

  private boolean isToExtend(Ends ends, boolean fromStart) {
    int atStart = ends.start.search.frontierSize();
    int atEnd = ends.end.search.frontierSize();
    return fromStart == (atStart <= atEnd)
        || (Math.max(atStart, atEnd) <= FEW_VERTICES && ends.length() + 1 < link.max());
  }

  private boolean isOver(Ends ends) {
    return ends.length() >= link.max()
        || ends.start.search.frontierSize() == 0
        || ends.end.search.frontierSize() == 0;
  }

  /**
   * The vertices, by their number in the start's search, where the shortest paths cross its newest
   * level. If both searches have just been extended, they may also meet on paths one edge longer.
   */
  private static IntList meetings(Ends ends) {
    Search start = ends.start.search;
    IntList met = new IntArrayList();
    IntList metSooner = new IntArrayList();
    for (int vertex = start.frontierStart(); vertex < start.seen.size(); vertex++) {
      int fromEnd = ends.end.search.seen.indexOf(start.seen.vertices(), vertex);
      if (fromEnd >= 0) {
        (fromEnd < ends.end.search.frontierStart() ? metSooner : met).add(vertex);
      }
    }
    return metSooner.isEmpty() ? met : metSooner;
  }

  private void advance(
      Execution execution,
      Batch batch,
      List<Ends> some,
      Map<Integer, Ends> byRow,
      boolean fromStart,
      Memory.Reservation memory) {
    Stride stride = fromStart ? forward : backward;
    Search.advance(
        execution,
        stride,
        batch,
        some.stream().map(ends -> ends.side(fromStart).search).toList(),
        (strides, owners, parents) -> {
          VertexColumn reached = strides.vertices(stride.endSlot());
          Column edges =
              liveLists.length == 0 ? null : stride.items().getFirst().evaluate(strides, execution);
          for (int row = 0; row < strides.size(); row++) {
            int origin = strides.origin(row);
            Objects.requireNonNull(byRow.get(owners.get(origin).row))
                .side(fromStart)
                .reach(parents[origin], reached, edges, row, all);
          }
          Footprint kept = new Footprint();
          kept.addColumn(reached);
          if (edges != null) {
            kept.addColumn(edges);
          }
          memory.grow(Search.sizeBytes(strides.size()) + kept.heapBytes());
          return byRow.size() == 1 || !Search.isCramped(execution, memory);
        });
  }

  private boolean emit(Execution execution, Batch batch, Map<Integer, Ends> byRow, Sink next) {
    Output output = new Output(execution, batch, next);
    for (Ends ends : byRow.values()) {
      IntList met = meetings(ends);
      for (int i = 0; i < met.size() && (all || i == 0); i++) {
        int vertex = met.getInt(i);
        int sameFromEnd = ends.end.search.seen.indexOf(ends.start.search.seen.vertices(), vertex);
        if (!ends.start.forEachRoute(
            vertex,
            back ->
                ends.end.forEachRoute(
                    sameFromEnd, onward -> output.add(ends.start.search.row, back, onward)))) {
          return false;
        }
      }
    }
    return output.flush();
  }

  /** Collects paths into batches. */
  private final class Output {
    private final Execution execution;
    private final Batch batch;
    private final Sink next;
    private IntArrayList rows = new IntArrayList();
    private ValueColumn edges = new ValueColumn(0);
    private ValueColumn lengths = new ValueColumn(0);

    Output(Execution execution, Batch batch, Sink next) {
      this.execution = execution;
      this.batch = batch;
      this.next = next;
    }

    boolean add(int row, List<?> back, List<?> onward) {
      List<@Nullable Object> path = new ArrayList<>(back.reversed());
      path.addAll(onward);
      rows.add(row);
      edges.add(path);
      lengths.addLong(path.size());
      return rows.size() < Batch.ROWS || flush();
    }

    boolean flush() {
      if (rows.isEmpty()) {
        return true;
      }
      execution.checkpoint();
      Batch out = batch.select(rows);
      out.set(link.listSlots()[0], edges);
      out.set(link.lengthSlot(), lengths);
      rows = new IntArrayList();
      edges = new ValueColumn(0);
      lengths = new ValueColumn(0);
      return next.accept(out);
    }
  }

  @Override
  public Description describe() {
    return new Description(
        "ShortestPath", link.pattern(), List.of(forward.pipeline(), backward.pipeline()));
  }
}
