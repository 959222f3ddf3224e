package keystone.proxy.records;

import java.util.function.Function;
import keystone.model.catalog.Catalog;
import keystone.query.graph.Graph;
import org.jspecify.annotations.Nullable;

/** Runs the system's own transactions, blocking the calling fiber. */
public interface Transactor {
  /**
   * Runs the work at a new version and commits its writes, again from the start after a conflict.
   *
   * @param fence one that the caller holds, and that lets these writes through
   */
  <T> T transact(Catalog.@Nullable Fence fence, Function<Graph, T> work);

  /** A time since 1970 that has come, even if this process's clock is wrong. */
  long earliestMillis();

  /**
   * Closes labels and types to all other writes, waiting a while if someone else has closed them.
   * Every write to them that will ever commit before the reopening is visible to a later read.
   */
  Catalog.Fence closeNames(int[] labels, int[] types);

  /** Removes a fence. It doesn't wait: the command is resent for as long as the session lives. */
  void reopen(Catalog.Fence fence);
}
