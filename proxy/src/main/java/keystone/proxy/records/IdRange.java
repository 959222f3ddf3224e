package keystone.proxy.records;

import java.util.List;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;

/**
 * The edge ids that one batch of a {@link StagedDelete} reads.
 *
 * <p>A read without bounds walks past every edge that earlier batches deleted, which makes the
 * whole delete quadratic. So batches sweep the ids upward, in ranges whose width follows how many
 * edges they hold. The sweep only saves work: the delete ends on a read of {@link #ALL}.
 *
 * @param width 0 for no bounds at all
 */
record IdRange(long from, long width) {
  static final IdRange ALL = new IdRange(0, 0);

  /** The sweep ends once it is past this, so that no sum can overflow. */
  private static final long END = 1L << 58;

  List<Filter> filters() {
    return equals(ALL)
        ? List.of()
        : List.of(
            new Filter(Filter.EDGE_ID, Comparison.GREATER_OR_EQUAL, from),
            new Filter(Filter.EDGE_ID, Comparison.LESS, from + width));
  }

  /** The range to read after this one gave {@code found} of the {@code wanted} edge halves. */
  IdRange next(int found, int wanted) {
    if (equals(ALL)) {
      return new IdRange(0, wanted);
    }
    if (found >= wanted) {
      return new IdRange(from, Math.max(Math.max(1, wanted - 1), width / 8));
    }
    long growth = found == 0 ? 8 : found < wanted / 2 ? 2 : 1;
    return from + width > END ? ALL : new IdRange(from + width, width * growth);
  }
}
