package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;

/** A breadth-first search from one vertex. Many advance together, a level in one round. */
final class Search {
  /** How many rows search at once. More would save rounds, but each search may grow large. */
  private static final int GROUP_ROWS = 256;

  private static final int VERTEX_BYTES = 48;

  /** How the searches of a group ended. */
  enum Outcome {
    DONE,
    /** No more rows are wanted. */
    STOPPED,
    /** They were given up. That of a single row never is. */
    TOO_LARGE;

    static Outcome of(boolean moreAreWanted) {
      return moreAreWanted ? DONE : STOPPED;
    }
  }

  /** Hears of each stride that a search makes from its frontier. */
  @FunctionalInterface
  interface Visitor {
    /**
     * Takes one batch of strides.
     *
     * @param searches for each of the batch's origins, the search that it belongs to
     * @param parents for each origin, its vertex's number in that search
     */
    boolean visit(Batch strides, List<Search> searches, int[] parents);
  }

  /** The row of the batch that it searches for. */
  final int row;

  /** The vertices found, in order of their distance. */
  final VertexSet seen = new VertexSet(4);

  // The number of the first vertex of each level.
  private final IntArrayList levelStarts = IntArrayList.of(0);

  Search(int row, VertexColumn starts) {
    this.row = row;
    seen.add(starts, row);
  }

  /** Calls for a few of the rows at a time, until a call returns false. */
  static boolean inGroups(IntArrayList rows, Predicate<IntList> search) {
    return inGroupsThatFit(rows, group -> Outcome.of(search.test(group)));
  }

  /** The same, but the rows of a group that was too large are searched again, in smaller ones. */
  static boolean inGroupsThatFit(IntArrayList rows, Function<IntList, Outcome> search) {
    for (int from = 0, width = GROUP_ROWS; from < rows.size(); ) {
      IntList group = rows.subList(from, Math.min(rows.size(), from + width));
      switch (search.apply(group)) {
        case DONE -> from += group.size();
        case TOO_LARGE -> width = narrowed(group.size());
        case STOPPED -> {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether a group holds so much that its searches should go to some trouble to hold less. */
  static boolean isCramped(Execution execution, Memory.Reservation held) {
    return held.bytes() > execution.graph().memoryLimitBytes() / 8;
  }

  /** How many rows search at once, after so many were cramped. */
  static int narrowed(int rows) {
    return Math.ceilDiv(rows, 4);
  }

  /** Starts a new level in each search, and strides from its last. Returns false if stopped. */
  static boolean advance(
      Execution execution, Stride stride, Batch batch, List<Search> searches, Visitor visitor) {
    List<Search> owners = new ArrayList<>();
    IntArrayList parents = new IntArrayList();
    for (Search search : searches) {
      for (int vertex = search.frontierStart(); vertex < search.seen.size(); vertex++) {
        owners.add(search);
        parents.add(vertex);
      }
      search.levelStarts.add(search.seen.size());
    }
    for (int from = 0; from < owners.size(); from += Batch.ROWS) {
      int to = Math.min(owners.size(), from + Batch.ROWS);
      List<Search> someOwners = owners.subList(from, to);
      int[] someParents = parents.subList(from, to).toIntArray();
      int[] rows = new int[to - from];
      VertexColumn starts = new VertexColumn(rows.length);
      for (int i = 0; i < rows.length; i++) {
        rows[i] = someOwners.get(i).row;
        starts.addFrom(someOwners.get(i).seen.vertices(), someParents[i]);
      }
      if (!stride
          .pipeline()
          .feed(
              execution,
              stride.argument(batch, rows, starts),
              found -> visitor.visit(found, someOwners, someParents))) {
        return false;
      }
    }
    return true;
  }

  static long sizeBytes(long vertices) {
    return vertices * VERTEX_BYTES;
  }

  /** The number of the first vertex of the newest level. */
  int frontierStart() {
    return levelStarts.getInt(depth());
  }

  int frontierSize() {
    return seen.size() - frontierStart();
  }

  /** The distance of the newest level. */
  int depth() {
    return levelStarts.size() - 1;
  }

  int depthOf(int vertex) {
    int depth = depth();
    while (levelStarts.getInt(depth) > vertex) {
      depth--;
    }
    return depth;
  }
}
