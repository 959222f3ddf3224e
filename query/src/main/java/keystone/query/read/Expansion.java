package keystone.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keystone.model.catalog.TimeProperty;
import keystone.model.column.VertexSet;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.Work;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The read of one hop for one batch.
 *
 * <p>When both ends are bound, as where a cycle closes, it picks the side to read from. One side
 * often has far fewer distinct vertices, but they may have huge lists, so their degrees are counted
 * first and weighed against one lookup for each pair.
 */
final class Expansion {
  /** The most rows of a read that are held at once. */
  private static final int SWEEP_ROWS = 8 * Batch.ROWS;

  /**
   * Fewer pairs than this for each vertex of the smaller side are not worth a round of counting.
   */
  private static final int PAIRS_WORTH_COUNTING = 8;

  /** About how many edges a storage node scans in the time that it takes to look up a vertex. */
  private static final int EDGES_PER_LOOKUP = 32;

  /** The edges of one read from which a shortlist may save more than its rounds cost. */
  private static final int MANY_ROWS = 2048;

  private final Execution execution;
  private final Hop hop;
  private final HopOutput needed;
  private final Batch batch;
  private final Sources sources;
  private ReadInput input;
  private @Nullable VertexSet farEnds;
  // Whether the read starts from the hop's far end.
  private boolean reversed;
  // Whether it reads whole lists of one side, whose edges must then be sorted into pairs.
  private boolean wholeLists;

  Expansion(Execution execution, Hop hop, HopOutput needed, Batch batch, Sources sources) {
    this.execution = execution;
    this.hop = hop;
    this.needed = needed;
    this.batch = batch;
    this.sources = sources;
    this.input = sources.input();
  }

  /** Returns false if no more rows are wanted. */
  boolean run(@Nullable Shortlist shortlist, Sink next) {
    Pairs pairs = sources.pairs();
    if (pairs != null && !chooseSide(pairs)) {
      return true;
    }
    Bounds recheck = sources.boundsToRecheck();
    boolean checksIds = sources.mayRepeatEdge() != null;
    if (needed.isEmpty()
        && needed.duplicates() == Demand.Duplicates.COUNTED
        && recheck == null
        && !checksIds
        && !wholeLists
        && (pairs == null || !hop.edge().isUndirected())) {
      return count(next);
    }
    Projection projection =
        new Projection(
            needed.far() || wholeLists || hop.edge().isUndirected(),
            needed.id() || checksIds,
            properties(recheck != null),
            needed.wholeRow(),
            false);
    boolean stable = needed.stable() && !needed.isEmpty();
    Limit limit =
        (recheck != null || wholeLists ? Limit.NONE : limit(checksIds)).withStable(stable);
    // A limit on both directions at once could be used up by the halves of self-loops that get
    // dropped. A stable order must be the same with and without one, and from either side.
    boolean split = hop.edge().isUndirected() && !limit.equals(Limit.NONE);
    try (Read read =
            execution.open(
                spec(limit, projection, !split || !reversed, !split || reversed), input);
        Read incoming =
            split ? execution.open(spec(limit, projection, reversed, !reversed), input) : null) {
      EdgeJoin join = new EdgeJoin(execution, hop, needed, batch, sources, recheck, reversed);
      Sweep sweep = new Sweep(execution, read, incoming);
      if (shortlist == null
          || !(narrow(sweep, MANY_ROWS, shortlist) || narrow(sweep, SWEEP_ROWS, shortlist))) {
        for (boolean more = sweep.extend(SWEEP_ROWS); more; ) {
          if (!join.emit(index(sweep), next)) {
            return false;
          }
          more = sweep.advance(SWEEP_ROWS);
          if (shortlist != null) {
            execution.work().fundOf(shortlist).add(sweep.rowCount());
          }
        }
        return true;
      }
    }
    return run(null, next);
  }

  /**
   * Reads up to so many edges, and returns whether the far ends have then been found from their own
   * side.
   */
  private boolean narrow(Sweep sweep, int rows, Shortlist shortlist) {
    int before = sweep.rowCount();
    sweep.extend(rows);
    if (sweep.rowCount() < MANY_ROWS) {
      return false;
    }
    Work.Fund fund = execution.work().fundOf(shortlist);
    fund.add(sweep.rowCount() - before);
    farEnds = fund.spend(most -> shortlist.findForAny(execution, batch, most));
    return farEnds != null;
  }

  /** Returns false if it finds that there are no edges at all. */
  private boolean chooseSide(Pairs pairs) {
    boolean farSide = pairs.side(true).size() < pairs.side(false).size();
    VertexSet few = pairs.side(farSide);
    if (pairs.size() < few.size() * PAIRS_WORTH_COUNTING) {
      return true;
    }
    long edges = degree(few, farSide);
    wholeLists = edges <= (long) pairs.size() * EDGES_PER_LOOKUP;
    if (wholeLists) {
      reversed = farSide;
      input = ReadInput.of(few.vertices());
      // Whichever is smaller travels: the lists to the proxy, or the other side to the lists.
      farEnds = edges > 2L * pairs.side(!farSide).size() ? pairs.side(!farSide) : null;
    } else if (!farSide) {
      reversed = true;
      input = pairs.asked(true);
    }
    return edges > 0;
  }

  private long degree(VertexSet vertices, boolean farSide) {
    EdgeSlots edge = hop.edge();
    ReadSpec spec =
        new ReadSpec.Expand(
            farSide ? edge.incoming() : edge.outgoing(),
            farSide ? edge.outgoing() : edge.incoming(),
            edge.types(),
            ReadSpec.ANY_LABEL,
            windowFilters(),
            null,
            null,
            Limit.NONE,
            Projection.COUNT);
    try (Read read = execution.open(spec, ReadInput.of(vertices.vertices()))) {
      long edges = 0;
      for (long count : Sweep.countByInput(read, vertices.size())) {
        edges += count;
      }
      return edges;
    }
  }

  /** A query that keeps to a recent window must not count old edges either: they may be cold. */
  private List<Filter> windowFilters() {
    List<TimeProperty> times = execution.catalog().timeProperties();
    if (times.isEmpty()) {
      return List.of();
    }
    List<Filter> window = new ArrayList<>(1);
    for (Filter filter : PushedFilter.resolve(hop.filters(), execution)) {
      for (TimeProperty time : times) {
        if (time.recentWindow() > 0 && time.property() == filter.property()) {
          window.add(filter);
          break;
        }
      }
    }
    return window;
  }

  private boolean count(Sink next) {
    ReadSpec spec = spec(Limit.NONE, Projection.COUNT, true, true);
    long[] counts;
    // A self-loop has two halves but matches an undirected pattern once.
    try (Read all = execution.open(spec, input);
        Read loops =
            hop.edge().isUndirected()
                ? execution.open(
                    spec, new ReadInput(input.vertices(), input.bounds(), input.vertices()))
                : null) {
      counts = Sweep.countByInput(all, input.size());
      if (loops != null) {
        long[] loopHalves = Sweep.countByInput(loops, input.size());
        Arrays.setAll(counts, i -> counts[i] - loopHalves[i] / 2);
      }
    }
    return Sweep.emitCounts(batch, sources.inputOf(), sources.weights(), counts, next);
  }

  private ReadSpec spec(Limit limit, Projection projection, boolean allowOut, boolean allowIn) {
    EdgeSlots edge = hop.edge();
    return new ReadSpec.Expand(
        allowOut && (reversed ? edge.incoming() : edge.outgoing()),
        allowIn && (reversed ? edge.outgoing() : edge.incoming()),
        edge.types(),
        hop.farLabel(),
        PushedFilter.resolve(hop.filters(), execution),
        hop.bound() == null ? null : hop.bound().with(null, execution),
        farEnds,
        limit,
        projection);
  }

  /** The properties to read. The bound's comes last, if it has to be checked again. */
  private int[] properties(boolean withBound) {
    int[] tokens = hop.edge().properties().tokens(execution, withBound ? 1 : 0);
    if (withBound) {
      tokens[tokens.length - 1] =
          Objects.requireNonNull(hop.bound()).with(null, execution).property();
    }
    return tokens;
  }

  /** Asks for enough edges that the wanted number is left once repeats have been dropped. */
  private Limit limit(boolean checksIds) {
    Demand.FirstRows first =
        needed.isEmpty() && needed.duplicates() == Demand.Duplicates.IGNORED
            ? Demand.FirstRows.ONE
            : needed.firstRows();
    if (first == null) {
      return Limit.NONE;
    }
    long rows = Math.min(Integer.MAX_VALUE, first.count().applyAsLong(execution));
    rows += checksIds ? hop.distinctFrom().size() : 0;
    return hop.edge().properties().limit(first, rows, execution);
  }

  private EdgeRanges index(Sweep sweep) {
    EdgeRanges ranges = new EdgeRanges(sources.input().size());
    Pairs pairs = wholeLists ? sources.pairs() : null;
    for (Rows rows : sweep.chunks()) {
      for (int group = 0; group < rows.groupCount(); group++) {
        if (pairs == null) {
          ranges.add(rows.input(group), rows, group, rows.start(group), rows.end(group));
          continue;
        }
        for (int row = rows.start(group); row < rows.end(group); row++) {
          int pair = pairs.find(reversed, rows.input(group), rows.vertices(), row);
          if (pair >= 0) {
            ranges.add(pair, rows, group, row, row + 1);
          }
        }
      }
    }
    if (hop.edge().isUndirected()) {
      ranges.markSelfLoops(input.vertices());
    }
    return ranges;
  }
}
