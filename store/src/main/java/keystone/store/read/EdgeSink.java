package keystone.store.read;

import keystone.store.column.Chunk;

/** Takes the live, matching edges of a list. */
interface EdgeSink {
  /** Takes the rows in the read's selection, of which there is at least one. */
  void accept(Chunk chunk, int count);

  /** Whether it needs only the rows' number. */
  default boolean onlyCounts() {
    return false;
  }

  /** Takes so many rows unseen, if it {@link #onlyCounts}. */
  default void acceptCount(int rows) {
    throw new UnsupportedOperationException("it needs the rows");
  }

  /** Whether the walk should stop. */
  boolean isSatisfied();
}
