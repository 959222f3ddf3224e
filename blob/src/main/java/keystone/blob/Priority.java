package keystone.blob;

/** Who goes first when requests compete for the blob store, most urgent first. */
public enum Priority {
  /** A client is waiting for a block or two, mostly for a write; or for part of a recent window. */
  LOOKUP,
  /** A client is waiting. */
  QUERY,
  /** Recovery and flushes: writes stall if these fall behind. */
  DURABILITY,
  /** Warming, merges, index builds, import and export. */
  BACKGROUND;

  public boolean isAwaited() {
    return this == LOOKUP || this == QUERY;
  }
}
