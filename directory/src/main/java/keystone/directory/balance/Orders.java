package keystone.directory.balance;

import java.util.BitSet;
import keystone.directory.state.DirectoryState;

/**
 * What operators have asked of the balancer, as a copy that any thread may read.
 *
 * @param anchored the partitions whose targets an operator chose
 */
record Orders(int partitions, int expectedNodes, double churnPercent, BitSet anchored) {
  static Orders of(DirectoryState state) {
    return new Orders(
        state.partitions(), state.expectedNodes(), state.churnPercent(), state.anchored());
  }

  boolean isAnchored(int partition) {
    return anchored.get(partition);
  }
}
