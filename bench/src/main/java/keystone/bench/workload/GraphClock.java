package keystone.bench.workload;

import keystone.bench.graph.GraphSpec;

/**
 * The time in the graph during one run: what a write is stamped with, and where windows end.
 *
 * @param speed the graph's seconds for each second of the run
 */
record GraphClock(int startSeconds, double speed) {
  /**
   * Four writes in five add a transfer. A few delete one from the window, and a new one joins two
   * active accounts a little less often than a generated one, so this keeps a traversal's size.
   */
  private static final double TRANSFERS_PER_WRITE = 0.74;

  /** The clock under which transfers leave the recent window as fast as the writes add them. */
  static GraphClock keepingWindow(GraphSpec spec, int startSeconds, double writesPerSecond) {
    return new GraphClock(
        startSeconds, writesPerSecond * TRANSFERS_PER_WRITE / spec.recentTransfersPerSecond());
  }

  int at(double runSeconds) {
    double seconds = startSeconds + speed * runSeconds;
    if (seconds > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "the writes would take this graph's clock past 2038; use a new or a larger graph");
    }
    return (int) seconds;
  }
}
