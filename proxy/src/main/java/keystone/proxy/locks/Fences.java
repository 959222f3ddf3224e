package keystone.proxy.locks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.change.Change;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.commit.Contention;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.WriteSet;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Holds back writes to closed labels, types and vertices. Checking the snapshot's catalog is
 * enough, since the directory aborts a commit that was planned before any of them was closed.
 *
 * @param changes those of the writes
 * @param vertexTicket that of the writer's own lock on vertices
 * @param rowTicket that of its lock on rows
 * @param isStage whether the writes are a stage of a delete that has already been committed
 */
public record Fences(
    WriteSet writes, List<Change> changes, long vertexTicket, long rowTicket, boolean isStage) {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);
  private static final String CLOSED =
      "A label or type that the transaction writes is closed by an import or a schema change";

  private static final String DYING = "A vertex that the transaction writes is being deleted";
  private static final String RESERVED =
      "What the transaction writes is reserved for a slow update";
  private static final String INHERITING =
      "No proxy has yet been able to look for deletes that an earlier release left unfinished";

  /**
   * Returns if nothing is in the way. Otherwise it waits for the reopening and throws, since what
   * was planned behind a fence must be planned again.
   */
  public void pass(Catalog planned, Loop loop, DirectoryAccess directory, Lifeline lifeline) {
    String obstacle = obstacleIn(planned, directory.latestCatalog());
    if (obstacle == null) {
      return;
    }
    long sinceNanos = loop.nowNanos();
    for (Catalog seen = planned; ; lifeline.sleepForJob(POLL_NANOS)) {
      Catalog latest = directory.latestCatalog();
      long waitedNanos = loop.nowNanos() - sinceNanos;
      if (latest.version() != seen.version() && obstacleIn(latest, latest) == null) {
        throw new StaleSnapshot(ErrorCode.UNAVAILABLE, obstacle, waitedNanos);
      }
      if (waitedNanos > Lifeline.PATIENCE_NANOS) {
        throw new KeystoneException(
            ErrorCode.UNAVAILABLE, obstacle + ". Nothing was applied; retry");
      }
      seen = latest;
      directory.refresh();
    }
  }

  /** Locks on rows abort nothing that was planned before them, so the latest ones count. */
  @Nullable String obstacleIn(Catalog catalog, Catalog latest) {
    for (Catalog.Fence fence : catalog.fences()) {
      if (writes.touches(fence)) {
        return CLOSED;
      }
    }
    for (CatalogLock lock : catalog.locks()) {
      if (lock.isInherited()) {
        return INHERITING;
      }
      if (!lock.reservation() && lock.ticket() != vertexTicket && touches(lock)) {
        return DYING;
      }
    }
    for (CatalogLock lock : latest.locks()) {
      if (lock.reservation() && lock.ticket() != rowTicket && touches(lock)) {
        return RESERVED;
      }
    }
    return null;
  }

  /**
   * A stage may delete an edge to another closed vertex, whose own delete then waits for this one.
   */
  private boolean touches(CatalogLock lock) {
    return changes.stream()
        .anyMatch(change ->
            !(isStage && change instanceof Change.DeleteEdge)
                && (lock.reservation()
                        ? Contention.reservedAs(change)
                        : Contention.digestsOf(change))
                    .anyMatch(lock::has));
  }

  public static boolean stands(Catalog.Fence fence, Catalog catalog) {
    return catalog.fences().stream().anyMatch(other -> isSame(other, fence));
  }

  public static void requireStanding(Catalog.Fence fence, Catalog catalog) {
    if (!stands(fence, catalog)) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "The session with the directory expired, and with it the hold on the labels."
              + " Nothing was applied; retry");
    }
  }

  private static boolean isSame(Catalog.Fence one, Catalog.Fence other) {
    return one.session() == other.session()
        && Arrays.equals(one.labels(), other.labels())
        && Arrays.equals(one.types(), other.types());
  }
}
