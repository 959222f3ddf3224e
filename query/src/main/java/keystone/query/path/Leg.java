package keystone.query.path;

import java.util.List;
import keystone.cypher.ast.PathPattern;

/**
 * A link of a pattern that is searched as a whole, and the node that follows it.
 *
 * @param repeats false for a single edge, whose variable is no list
 * @param slots for each of the stride's items, the slot of the list that it goes into
 * @param node tests that node. It crosses no edge
 */
public record Leg(
    Stride stride, int min, int max, boolean repeats, int[] slots, Stride node, int nodeSlot) {

  /** The count to keep after one more repetition. Past the least, only a most tells them apart. */
  int countAfter(int count) {
    return max == PathPattern.Repeat.UNBOUNDED ? Math.min(min, count + 1) : count + 1;
  }

  List<Stride> strides() {
    return List.of(stride, node);
  }
}
