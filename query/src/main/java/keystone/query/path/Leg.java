package keystone.query.path;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A link of a pattern that is searched as a whole, and the node that follows it.
 *
 * @param back the same from its far end, if the pattern may be searched from both of its own
 * @param repeats false for a single edge, whose variable is no list
 * @param slots for each of the stride's items, the slot of the list that it goes into
 * @param node tests that node. It crosses no edge
 */
public record Leg(
    Stride stride,
    @Nullable Stride back,
    Counts counts,
    boolean repeats,
    int[] slots,
    Stride node,
    int nodeSlot) {

  /** Those that cross edges. */
  List<Stride> strides() {
    return back == null ? List.of(stride) : List.of(stride, back);
  }
}
