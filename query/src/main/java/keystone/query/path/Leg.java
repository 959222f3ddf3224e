package keystone.query.path;

import java.util.List;
import java.util.stream.IntStream;
import keystone.cypher.ast.PathPattern;
import org.jspecify.annotations.Nullable;

/**
 * A link of a pattern that is searched as a whole, and the node that follows it.
 *
 * @param back the same from its far end, if the pattern is searched from both of its own
 * @param repeats false for a single edge, whose variable is no list
 * @param slots for each of the stride's items, the slot of the list that it goes into
 * @param node tests that node. It crosses no edge
 */
public record Leg(
    Stride stride,
    @Nullable Stride back,
    int min,
    int max,
    boolean repeats,
    int[] slots,
    Stride node,
    int nodeSlot) {

  /** The count to keep after one more repetition. Past the least, only a most tells them apart. */
  int countAfter(int count) {
    return max == PathPattern.Repeat.UNBOUNDED ? Math.min(min, count + 1) : count + 1;
  }

  /** The counts after which it is this one. */
  int[] countsBefore(int count) {
    return IntStream.of(count - 1, count)
        .filter(before -> before >= 0 && countAfter(before) == count)
        .toArray();
  }

  /** The highest count that is kept. */
  int topCount() {
    return max == PathPattern.Repeat.UNBOUNDED ? min : max;
  }

  /** Those that cross edges. */
  List<Stride> strides() {
    return back == null ? List.of(stride) : List.of(stride, back);
  }
}
