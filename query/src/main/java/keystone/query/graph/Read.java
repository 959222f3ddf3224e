package keystone.query.graph;

import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;

/** A read in flight. The executor always closes it, perhaps before its end. */
public interface Read extends AutoCloseable {
  /** Takes a read to its end, closes it, and returns how many rows it had or counted. */
  static long count(Read read) {
    try (read) {
      long count = 0;
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          count += rows.end(group) - rows.start(group);
        }
      }
      return count;
    }
  }

  /** A read whose answer is known already: one chunk, or none. */
  static Read of(@Nullable Rows answer) {
    return new Read() {
      private @Nullable Rows left = answer;

      @Override
      public @Nullable Rows next() {
        Rows next = left;
        left = null;
        return next;
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Waits for the next chunk, in any order unless the limit is stable, whose groups name rows of
   * the whole input. Returns null only once the answer is complete. The chunk then belongs to the
   * caller.
   */
  @Nullable Rows next();

  /**
   * As {@link #next}, but a stable scan may give an empty chunk when a node has gone through much
   * and found little.
   */
  default @Nullable Rows nextOrEmpty() {
    return next();
  }

  /** For PROFILE: how many requests have gone to storage nodes so far. */
  default int nodesAsked() {
    return 0;
  }

  /**
   * For PROFILE: how many pieces storage nodes have had to fetch because they were not in memory.
   */
  default int coldReads() {
    return 0;
  }

  /** Abandons whatever has not arrived. Never blocks. */
  @Override
  void close();
}
