package keystone.query.graph;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions that are kept for later reads and restores. Changes act at once. */
public interface Checkpoints {
  /** A checkpoint, as users see it. */
  record Listed(String name, long version, Instant time, Instant expires, boolean ready) {}

  /** Oldest first. */
  List<Listed> list();

  /**
   * Takes one that holds every write acknowledged so far, and waits until it is ready.
   *
   * @param keep null for as long as is allowed
   */
  Listed take(String name, @Nullable Duration keep);

  void drop(String name);
}
