package keystone.query.path;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import keystone.cypher.function.Pace;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;

/**
 * Finds the distinct vertices that paths of up to some length reach from each of a few rows, and
 * the length of the shortest path to each.
 *
 * <p>A shortest walk repeats no edge, so a breadth-first search finds them all. The exception is
 * the start itself, which is left to {@link Cycles}. With a lower bound of 2 or more, or
 * repetitions of several edges, there are more exceptions, and all are left to {@link
 * DoubtfulEnds}.
 */
final class Reach {
  private final Execution execution;
  private final Repetition link;
  private final Stride stride;
  private final boolean needsEdgeIds;
  private final boolean withLengths;
  private final Batch batch;
  private final List<Search> searches = new ArrayList<>();
  // By row, for the searches that have yet to return to their start.
  private final Int2ObjectMap<Cycles> cycles = new Int2ObjectOpenHashMap<>();
  // By row, in place of those.
  private final Int2ObjectMap<DoubtfulEnds> doubtful = new Int2ObjectOpenHashMap<>();

  // Rows with a bound far end that has been found.
  private final BitSet finished = new BitSet();
  private final Memory.Reservation memory;
  private IntArrayList foundRows = new IntArrayList();
  private VertexColumn foundEnds = new VertexColumn(0);
  private ValueColumn foundLengths = new ValueColumn(0);

  Reach(
      Execution execution,
      Repetition link,
      Stride stride,
      Cycles.Crossing crossing,
      boolean withLengths,
      Batch batch,
      IntList rows) {
    this.execution = execution;
    this.link = link;
    this.stride = stride;
    this.needsEdgeIds = needsEdgeIds(link, stride, crossing);
    this.withLengths = withLengths;
    this.batch = batch;
    this.memory = execution.reserve();
    VertexColumn starts = batch.vertices(link.fromSlot());
    Pace pace = new Pace(execution);
    for (int i = 0; i < rows.size(); i++) {
      Search search = new Search(rows.getInt(i), starts);
      searches.add(search);
      if (!isPlain(link, stride)) {
        doubtful.put(search.row, new DoubtfulEnds(link, stride.edges().size(), withLengths, pace));
        reached(search, 0);
      } else if (link.min() == 0) {
        found(search, 0, 0);
      } else if (isWanted(search, 0)) {
        cycles.put(search.row, crossing.watch(search));
      }
    }
  }

  /** Whether every shortest walk to another vertex is a match. */
  static boolean isPlain(Repetition link, Stride stride) {
    return link.min() <= 1 && stride.edges().size() == 1;
  }

  static boolean needsEdgeIds(Repetition link, Stride stride, Cycles.Crossing crossing) {
    return !isPlain(link, stride) || (link.min() > 0 && crossing != Cycles.Crossing.ONE_WAY);
  }

  /** It may give up after some ends, since nothing minds if they come again. */
  Search.Outcome run(Sink next) {
    boolean mayGiveUp = searches.size() > 1;
    boolean[] cramped = {false};
    boolean more = flush(next);
    for (int depth = 0; more && depth < link.max() && !searches.isEmpty(); depth++) {
      more =
          Search.advance(
              execution,
              stride,
              batch,
              searches,
              (strides, owners, parents) -> {
                visit(strides, owners, parents);
                cramped[0] = mayGiveUp && Search.isCramped(execution, memory);
                return !cramped[0] && flush(next);
              });
      if (more) {
        searches.forEach(doubtful.isEmpty() ? this::returnToStart : this::settleDoubts);
        more = flush(next);
      }
      searches.removeIf(search -> search.frontierSize() == 0 || finished.get(search.row));
    }
    memory.release();
    return cramped[0] ? Search.Outcome.TOO_LARGE : Search.Outcome.of(more);
  }

  private void visit(Batch strides, List<Search> owners, int[] parents) {
    VertexColumn ends = strides.vertices(stride.endSlot());
    long[][] edgeIds = new long[needsEdgeIds ? stride.edges().size() : 0][];
    Arrays.setAll(edgeIds, i -> Columns.longs(strides.column(stride.edges().get(i).id())));
    long bytes = 0;
    for (int row = 0; row < strides.size(); row++) {
      Search search = owners.get(strides.origin(row));
      int parent = parents[strides.origin(row)];
      int known = search.seen.size();
      int vertex = search.seen.add(ends, row);
      if (!doubtful.isEmpty()) {
        bytes += doubtful.get(search.row).add(parent, vertex, search.depth(), edgeIds, row);
      }
      if (vertex == known) {
        reached(search, vertex);
        bytes += Search.sizeBytes(1);
      }
      Cycles open = cycles.get(search.row);
      if (open != null) {
        bytes += open.add(parent, needsEdgeIds ? edgeIds[0][row] : 0, vertex);
      }
    }
    memory.grow(bytes);
  }

  private void reached(Search search, int vertex) {
    if (doubtful.isEmpty()
        || (isWanted(search, vertex) && !doubtful.get(search.row).doubts(vertex, search.depth()))) {
      found(search, vertex, search.depth());
    }
  }

  private boolean endsHere(Search search) {
    return search.frontierSize() == 0 || search.depth() == link.max();
  }

  private void settleDoubts(Search search) {
    doubtful
        .get(search.row)
        .settle(search.depth(), endsHere(search))
        .forEach((vertex, length) -> found(search, vertex, length));
  }

  private void returnToStart(Search search) {
    Cycles open = cycles.get(search.row);
    int length = open == null ? Cycles.NONE : open.shortest(endsHere(search));
    if (length != Cycles.NONE) {
      cycles.remove(search.row);
      if (length <= link.max()) {
        found(search, 0, length);
      }
    }
  }

  private boolean isWanted(Search search, int vertex) {
    return !link.into()
        || search.seen.vertices().same(vertex, batch.vertices(link.toSlot()), search.row);
  }

  private void found(Search search, int vertex, int length) {
    if (isWanted(search, vertex)) {
      finished.set(search.row, link.into());
      foundRows.add(search.row);
      foundEnds.addFrom(search.seen.vertices(), vertex);
      if (withLengths) {
        foundLengths.addLong((long) length * stride.edges().size());
      }
    }
  }

  private boolean flush(Sink next) {
    if (foundRows.isEmpty()) {
      return true;
    }
    Batch out = batch.select(foundRows);
    out.set(link.toSlot(), foundEnds);
    if (withLengths) {
      out.set(link.lengthSlot(), foundLengths);
      foundLengths = new ValueColumn(0);
    }
    foundRows = new IntArrayList();
    foundEnds = new VertexColumn(0);
    return next.accept(out);
  }
}
