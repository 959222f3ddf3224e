package keystone.query.path;

import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.query.execution.Execution;
import keystone.query.expression.Constant;

/**
 * How many of the shortest paths between two vertices are kept.
 *
 * @param groups whether it counts lengths, and keeps all the paths of each
 */
public record Selection(Constant count, boolean groups) {
  /** A count for one pair of ends. */
  Tally newTally(Execution execution) {
    Object value = count.value(execution);
    if (value instanceof Long wanted && wanted > 0) {
      return new Tally(wanted, groups);
    }
    throw new KeystoneException(
        ErrorCode.ARGUMENT,
        GqlStatus.OUT_OF_RANGE,
        "The path count must be a positive integer, but was " + value);
  }

  /** Is offered paths from the shortest up. */
  static final class Tally {
    private final boolean groups;
    private long left;
    private long latestLength = -1;

    private Tally(long wanted, boolean groups) {
      this.left = wanted;
      this.groups = groups;
    }

    boolean wants(long length) {
      return left > 0 || (groups && length == latestLength);
    }

    /** Returns whether a path of this length is kept. */
    boolean take(long length) {
      if (!wants(length)) {
        return false;
      }
      left -= groups && length == latestLength ? 0 : 1;
      latestLength = length;
      return true;
    }
  }
}
