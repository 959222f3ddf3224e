package keystone.store.read;

import keystone.store.column.Chunk;

/** Takes the live, matching edges of a list. */
interface EdgeSink {
  /** Takes the rows in the read's selection, of which there is at least one. */
  void accept(Chunk chunk, int count);

  /** Takes so many rows unseen, or returns false if it needs more than their number. */
  default boolean acceptCount(int rows) {
    return false;
  }

  /** Whether the walk should stop. */
  boolean isSatisfied();
}
