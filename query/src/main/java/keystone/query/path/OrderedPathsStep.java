package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.column.ValueColumn;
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
 * The first paths between two bound vertices, from the shortest up, that pass conditions which only
 * a whole path can answer. It reads a {@link Neighbourhood} for each row, in shared rounds and no
 * deeper than the paths that it tries, and lists them in memory only until it has enough.
 */
public final class OrderedPathsStep extends StreamingStep {
  private final Repetition link;
  private final Strides strides;
  private final Conditions conditions;
  private final Selection selection;
  private int[] liveLists = {};
  private int[] liveItems = {};
  private int[] liveSlots = {};

  /**
   * The ways to read a level.
   *
   * @param first from the start itself
   * @param backward null if each repetition is compared with the one before it
   */
  public record Strides(Stride first, Stride forward, @Nullable Stride backward) {
    List<Stride> all() {
      return Stream.of(first, forward, backward).filter(Objects::nonNull).distinct().toList();
    }
  }

  /** One row's search, and the length that it tries next. */
  private static final class Pair {
    final Selection.Tally tally;
    final Lengths lengths;
    Neighbourhood graph;
    int length;
    boolean finished;

    Pair(Neighbourhood graph, Selection.Tally tally, Lengths lengths, int length) {
      this.graph = graph;
      this.tally = tally;
      this.lengths = lengths;
      this.length = length;
    }
  }

  public OrderedPathsStep(
      Repetition link, Strides strides, Conditions conditions, Selection selection) {
    this.link = link;
    this.strides = strides;
    this.conditions = conditions;
    this.selection = selection;
  }

  @Override
  public void require(Demand demand) {
    liveSlots = demand.liveSlots();
    conditions.require(demand);
    liveLists = link.defineLists(demand);
    liveItems =
        IntStream.concat(
                Arrays.stream(liveLists),
                IntStream.range(link.listSlots().length, strides.forward.items().size()))
            .toArray();
    demand.define(link.lengthSlot());
    demand.mayDropRows();
    demand.use(link.fromSlot());
    demand.use(link.toSlot());
    strides
        .all()
        .forEach(stride -> stride.require(demand, Demand.Duplicates.KEPT, true, liveItems, false));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Gathering found = new Gathering(liveSlots, next);
    return Search.inGroups(
        link.usableRows(batch), rows -> search(execution, batch, rows, found) && found.flush());
  }

  private boolean search(Execution execution, Batch batch, IntList rows, Sink next) {
    List<Pair> open = new ArrayList<>();
    for (int row : rows.toIntArray()) {
      Lengths lengths =
          new Lengths(conditions.onLength(), link.lengthSlot(), strides.forward.edges().size());
      open.add(new Pair(newGraph(batch, row), selection.newTally(execution), lengths, link.min()));
    }
    Memory.Reservation memory = execution.reserve();
    LinkReader reader =
        new LinkReader(
            execution,
            batch,
            strides,
            liveItems,
            liveLists.length,
            LinkReader.LEAST_ARCS_GIVEN_UP,
            memory);
    Deque<Pair> waiting = new ArrayDeque<>();
    BooleanSupplier isCramped = () -> open.size() > 1 && Search.isCramped(execution, memory);
    boolean more = true;
    for (int width = open.size(); more && !open.isEmpty(); ) {
      for (Pair pair : open) {
        more = more && tryKnownLengths(execution, batch, pair, next);
      }
      open.removeIf(pair -> pair.finished);
      List<Neighbourhood> graphs = open.stream().map(pair -> pair.graph).toList();
      memory.resize(graphs.stream().mapToLong(Neighbourhood::sizeBytes).sum());
      if (more) {
        reader.grow(graphs, isCramped);
      }
      if (isCramped.getAsBoolean()) {
        width = Search.narrowed(open.size());
      }
      // Those that must wait forget what they have read, and go on at the length that they came to.
      while (open.size() > width) {
        Pair pair = open.removeLast();
        pair.graph = newGraph(batch, pair.graph.row);
        waiting.push(pair);
      }
      while (graphs.isEmpty() && open.size() < width && !waiting.isEmpty()) {
        open.add(waiting.pop());
      }
    }
    memory.release();
    return more;
  }

  private Neighbourhood newGraph(Batch batch, int row) {
    return new Neighbourhood(
        row,
        batch.vertices(link.fromSlot()).get(row),
        batch.vertices(link.toSlot()).get(row),
        strides.backward == null);
  }

  /** Tries each length whose paths have all been read. Returns false if no more rows are wanted. */
  private boolean tryKnownLengths(Execution execution, Batch batch, Pair pair, Sink next) {
    pair.finished = pair.length > link.max() || (pair.graph.isComplete() && !pair.graph.connects());
    while (!pair.finished && pair.graph.covers(pair.length)) {
      if (!pair.lengths.mayPass(execution, batch, pair.graph.row, pair.length)) {
        pair.finished = !pair.graph.mayExceed(pair.length);
      } else if (pair.graph.connects()) {
        Candidates candidates =
            new Candidates(
                execution,
                conditions.onPath(),
                pair.length,
                found -> rowsOf(batch, pair, found),
                next);
        PathsOfLength paths =
            new PathsOfLength(execution, pair.graph, pair.length, pair.graph::ends);
        paths.forEach(path -> candidates.add(path, pair.tally) && pair.tally.wants(pair.length));
        if (!candidates.flush()) {
          return false;
        }
        pair.finished = !paths.longerMayExist() || !pair.tally.wants(pair.length + 1L);
      }
      pair.finished |= pair.length++ == link.max();
    }
    return true;
  }

  private Batch rowsOf(Batch batch, Pair pair, List<List<Neighbourhood.Arc>> paths) {
    int[] sameRow = new int[paths.size()];
    Arrays.fill(sameRow, pair.graph.row);
    Batch rows = batch.select(sameRow, sameRow.length);
    rows.set(
        link.lengthSlot(),
        Columns.filled((long) pair.length * strides.forward.edges().size(), sameRow.length));
    for (int i = 0; i < liveLists.length; i++) {
      ValueColumn lists = new ValueColumn(sameRow.length);
      for (List<Neighbourhood.Arc> path : paths) {
        List<@Nullable Object> list = new ArrayList<>(path.size());
        for (Neighbourhood.Arc arc : path) {
          list.add(arc.items().get(i));
        }
        lists.add(list);
      }
      rows.set(link.listSlots()[liveLists[i]], lists);
    }
    return rows;
  }

  @Override
  public Description describe() {
    return new Description(
        "PathsByLength",
        link.pattern(),
        Stream.concat(strides.all().stream().map(Stride::pipeline), Stream.of(conditions.onPath()))
            .toList());
  }
}
