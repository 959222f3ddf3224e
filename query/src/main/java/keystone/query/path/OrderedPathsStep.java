package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.column.Column;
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
 * The first paths between two bound vertices, from the shortest up, that pass conditions which only
 * a whole path can answer. It reads a {@link Neighbourhood} for each row, in shared rounds and no
 * deeper than the paths that it tries, and lists them in memory only until it has enough.
 */
public final class OrderedPathsStep extends StreamingStep {
  private final Repetition link;
  private final Strides strides;
  private final Pipeline conditions;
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
    final Neighbourhood graph;
    final Selection.Tally tally;
    int length;
    boolean finished;

    Pair(Neighbourhood graph, Selection.Tally tally, int length) {
      this.graph = graph;
      this.tally = tally;
      this.length = length;
    }
  }

  /** The conditions are run on rows that hold a path, and drop those that fail. */
  public OrderedPathsStep(
      Repetition link, Strides strides, Pipeline conditions, Selection selection) {
    this.link = link;
    this.strides = strides;
    this.conditions = conditions;
    this.selection = selection;
  }

  @Override
  public void require(Demand demand) {
    liveSlots = demand.liveSlots();
    demand.includeSubquery(conditions, new Demand(Demand.Duplicates.IGNORED));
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
        .forEach(stride -> stride.require(demand, Demand.Duplicates.KEPT, true, liveItems));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Gathering found = new Gathering(liveSlots, next);
    return Search.inGroups(
        link.usableRows(batch), rows -> search(execution, batch, rows, found) && found.flush());
  }

  private boolean search(Execution execution, Batch batch, IntList rows, Sink next) {
    VertexColumn starts = batch.vertices(link.fromSlot());
    VertexColumn targets = batch.vertices(link.toSlot());
    List<Pair> open = new ArrayList<>();
    for (int row : rows.toIntArray()) {
      Neighbourhood graph =
          new Neighbourhood(row, starts.get(row), targets.get(row), strides.backward == null);
      open.add(new Pair(graph, selection.newTally(execution), link.min()));
    }
    Memory.Reservation memory = execution.reserve();
    boolean more = true;
    for (int level = 0; more && !open.isEmpty(); level++) {
      for (Pair pair : open) {
        more = more && tryKnownLengths(execution, batch, pair, next);
      }
      open.removeIf(pair -> pair.finished);
      List<Neighbourhood> graphs = open.stream().map(pair -> pair.graph).toList();
      memory.resize(graphs.stream().mapToLong(Neighbourhood::sizeBytes).sum());
      if (more) {
        List<Neighbourhood> backward =
            graphs.stream().filter(graph -> !graph.growsForward()).toList();
        grow(
            execution,
            batch,
            graphs.stream().filter(Neighbourhood::growsForward).toList(),
            level == 0 ? strides.first : strides.forward,
            memory);
        if (strides.backward != null) {
          grow(execution, batch, backward, strides.backward, memory);
        }
      }
    }
    memory.release();
    return more;
  }

  /** Tries each length whose paths have all been read. Returns false if no more rows are wanted. */
  private boolean tryKnownLengths(Execution execution, Batch batch, Pair pair, Sink next) {
    pair.finished = pair.length > link.max() || (pair.graph.isComplete() && !pair.graph.connects());
    while (!pair.finished && pair.graph.covers(pair.length)) {
      if (pair.graph.connects()) {
        Candidates candidates = new Candidates(execution, batch, pair, next);
        PathsOfLength paths = new PathsOfLength(execution, pair.graph, pair.length);
        paths.forEach(candidates::add);
        if (!candidates.flush()) {
          return false;
        }
        pair.finished = !paths.longerMayExist() || !pair.tally.wants(pair.length + 1L);
      }
      pair.finished |= pair.length++ == link.max();
    }
    return true;
  }

  private void grow(
      Execution execution,
      Batch batch,
      List<Neighbourhood> graphs,
      Stride stride,
      Memory.Reservation memory) {
    List<Neighbourhood> owners = new ArrayList<>();
    List<Neighbourhood.State> states = new ArrayList<>();
    for (Neighbourhood graph : graphs) {
      states.addAll(graph.takeFrontier());
      owners.addAll(Collections.nCopies(states.size() - owners.size(), graph));
    }
    for (int from = 0; from < states.size(); from += Batch.ROWS) {
      int to = Math.min(states.size(), from + Batch.ROWS);
      List<Neighbourhood> someOwners = owners.subList(from, to);
      List<Neighbourhood.State> some = states.subList(from, to);
      Batch argument =
          stride.argument(
              batch,
              someOwners.stream().mapToInt(graph -> graph.row).toArray(),
              VertexColumn.of(some.stream().map(state -> state.vertex).toArray(VertexId[]::new)));
      for (int i = 0; i < stride.recalledSlots().length; i++) {
        ValueColumn recalled = new ValueColumn(some.size());
        for (Neighbourhood.State state : some) {
          recalled.add(state.recalled.get(i));
        }
        argument.set(stride.recalledSlots()[i], recalled);
      }
      stride
          .pipeline()
          .run(
              execution,
              argument,
              found -> {
                memory.grow(addArcs(execution, stride, found, someOwners, some));
                return true;
              });
    }
  }

  /** Returns the memory that they take. */
  private long addArcs(
      Execution execution,
      Stride stride,
      Batch found,
      List<Neighbourhood> owners,
      List<Neighbourhood.State> states) {
    Column[] items = new Column[liveItems.length];
    Arrays.setAll(items, i -> stride.items().get(liveItems[i]).evaluate(found, execution));
    List<ValueColumn> ids =
        stride.edges().stream().map(edge -> Columns.asValues(found.column(edge.id()))).toList();
    VertexColumn ends = found.vertices(stride.endSlot());
    long bytes = 0;
    for (int row = 0; row < found.size(); row++) {
      long[] edgeIds = new long[ids.size()];
      for (int i = 0; i < edgeIds.length; i++) {
        edgeIds[i] = ids.get(i).getLong(row);
      }
      List<@Nullable Object> values = new ArrayList<>(items.length);
      for (Column item : items) {
        values.add(item.value(row));
      }
      Neighbourhood graph = owners.get(found.origin(row));
      Neighbourhood.State state = states.get(found.origin(row));
      bytes -= graph.sizeBytes();
      if (stride.equals(strides.backward)) {
        graph.addInto(state, ends.get(row), edgeIds, values);
      } else {
        graph.addFrom(
            state, ends.get(row), values.subList(liveLists.length, values.size()), edgeIds, values);
      }
      bytes += graph.sizeBytes();
    }
    return bytes;
  }

  /**
   * Tests one row's paths of one length, in batches that grow, and passes on those that are kept.
   */
  private final class Candidates {
    private static final int MOST_EDGES = 8 * Batch.ROWS;

    private final Execution execution;
    private final Batch batch;
    private final Pair pair;
    private final Sink next;
    private final List<List<Neighbourhood.Arc>> paths = new ArrayList<>();
    private int batchSize = 4;
    private boolean more = true;

    Candidates(Execution execution, Batch batch, Pair pair, Sink next) {
      this.execution = execution;
      this.batch = batch;
      this.pair = pair;
      this.next = next;
    }

    /** Returns whether to go on. */
    boolean add(List<Neighbourhood.Arc> path) {
      paths.add(List.copyOf(path));
      return paths.size() < batchSize || (flush() && pair.tally.wants(pair.length));
    }

    /** Returns false if no more rows are wanted. */
    boolean flush() {
      if (paths.isEmpty()) {
        return more;
      }
      Batch rows = rows();
      paths.clear();
      batchSize = Math.min(4 * batchSize, 1 + MOST_EDGES / (8 + pair.length));
      IntArrayList kept = new IntArrayList();
      conditions.run(
          execution,
          rows,
          passed -> {
            for (int row = 0; row < passed.size() && pair.tally.take(pair.length); row++) {
              kept.add(passed.origin(row));
            }
            return true;
          });
      more = kept.isEmpty() || next.accept(rows.select(kept));
      return more;
    }

    private Batch rows() {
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
  }

  @Override
  public Description describe() {
    return new Description(
        "PathsByLength",
        link.pattern(),
        Stream.concat(strides.all().stream().map(Stride::pipeline), Stream.of(conditions))
            .toList());
  }
}
