package keystone.query.path;

/**
 * Finds the shortest way back to the start of one breadth-first search. Any other vertex is reached
 * by a walk that repeats no edge, but an undirected pattern may not return along the edge by which
 * it left.
 */
public sealed interface Cycles permits Cycles.Directed, MeetingRoutes, RecordedRoutes {
  int NONE = Integer.MAX_VALUE;

  /** How a link's edges can be crossed. */
  enum Crossing {
    ONE_WAY,
    /** Whichever edge can be crossed one way can be crossed back. */
    BOTH_WAYS,
    /** Either way, but with tests that may let only one pass. */
    EITHER_WAY;

    Cycles watch(Search search) {
      return switch (this) {
        case ONE_WAY -> new Directed(search);
        case BOTH_WAYS -> new MeetingRoutes(search);
        case EITHER_WAY -> new RecordedRoutes();
      };
    }
  }

  /**
   * Hears of a stride between two vertices, by their numbers in the search.
   *
   * @return the bytes that it now holds more
   */
  int add(int parent, long edgeId, int vertex);

  /**
   * The number of edges in the shortest cycle, once that is known, and otherwise {@link #NONE}. It
   * is asked between levels.
   *
   * @param last whether the search ends here
   */
  int shortest(boolean last);

  /** No edge can be crossed back, so the first return is the answer. */
  final class Directed implements Cycles {
    private final Search search;
    private int shortest = NONE;

    private Directed(Search search) {
      this.search = search;
    }

    @Override
    public int add(int parent, long edgeId, int vertex) {
      shortest = vertex == 0 ? Math.min(shortest, search.depth()) : shortest;
      return 0;
    }

    @Override
    public int shortest(boolean last) {
      return shortest;
    }
  }
}
