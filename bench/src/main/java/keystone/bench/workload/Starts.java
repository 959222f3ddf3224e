package keystone.bench.workload;

/** Where traversals start. */
public sealed interface Starts {
  Starts ZIPF = new Reshuffled();
  Starts UNIFORM = new Uniform();

  /** By Zipf's law over the active accounts, whose ranks are dealt anew every few seconds. */
  record Reshuffled() implements Starts {}

  /** At any active account alike. */
  record Uniform() implements Starts {}

  /**
   * By Zipf's law over a set of accounts that lasts long enough to be cached. The cold stream then
   * starts anywhere.
   *
   * @param jumpSeconds how often other accounts take their place, or 0 for never
   */
  record HotSet(long accounts, int jumpSeconds) implements Starts {
    public HotSet {
      if (accounts < 1 || jumpSeconds < 0) {
        throw new IllegalArgumentException("a hot set needs an account, and cannot jump backwards");
      }
    }

    int jumpsBy(int seconds) {
      return jumpSeconds == 0 ? 0 : seconds / jumpSeconds;
    }
  }
}
