package keystone.query.path;

import java.util.stream.IntStream;
import keystone.cypher.ast.PathPattern;

/** How often a {@link Leg} repeats. A search has a state for each count that it must tell apart. */
public record Counts(int min, int max) {
  /** A search comes to such bounds so soon that it would gain nothing by putting them off. */
  private static final int ALWAYS_COUNTED = 6;

  /**
   * The same without the bounds that lie beyond so many arcs. They tell no two such paths apart,
   * and counting up to them would go round every cycle that often.
   */
  Counts within(int arcs) {
    int horizon = Math.max(arcs, ALWAYS_COUNTED);
    return new Counts(min > horizon ? 1 : min, max > horizon ? PathPattern.Repeat.UNBOUNDED : max);
  }

  /** The count to keep after one more repetition. Past the least, only a most tells them apart. */
  int after(int count) {
    return max == PathPattern.Repeat.UNBOUNDED ? Math.min(min, count + 1) : count + 1;
  }

  /** The counts after which it is this one. */
  int[] before(int count) {
    return IntStream.of(count - 1, count)
        .filter(before -> before >= 0 && after(before) == count)
        .toArray();
  }

  /** The highest count that is kept. */
  int top() {
    return max == PathPattern.Repeat.UNBOUNDED ? min : max;
  }
}
