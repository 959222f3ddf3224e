package keystone.proxy.waiting;

/** Counts one transaction's work against its team. */
public interface Meter {
  /** For the system's own work. */
  Meter NONE = new Meter() {};

  /** What the transaction's reads tell storage nodes of its team. */
  default int badge() {
    return 0;
  }

  /** Counts what a storage node did for it. */
  default void addRemoteWork(long cpuNanos, int coldReads) {}

  /** Counts changes that have been sent to their primaries. */
  default void addWrites(int changes, long bytes) {}

  /** The step is waiting for something that other teams have no part in. */
  default void excuseStep() {}

  /** Holds the calling fiber back while its team has used more than it may. */
  default void pace(long nowNanos) {}
}
