package keystone.proxy.records;

import java.util.Optional;
import java.util.Set;
import keystone.model.PropertyMap;
import keystone.model.catalog.Unique;
import keystone.model.change.KeyUse;
import keystone.model.io.Level;
import keystone.query.graph.Graph;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.SessionCommand;

/**
 * Has the idempotency key that a constraint was declared under follow its fate (W30). By the time
 * that the constraint is dropped, its revocation exists exactly if it has never held.
 */
public record KeyedBuilds(Transactor transactor, ClusterImage cluster) {

  /**
   * Comes before every drop, which need not follow. Returns whether the constraint has held. If it
   * has not, the drop must do nothing once it is ready. A change of its state has the transaction
   * run again, so none revokes one that is ready.
   */
  public boolean settle(Unique constraint) {
    if (constraint.isTentative() || !cluster.has(Level.THIRD)) {
      return constraint.hasHeld();
    }
    KeyUse.Build build = KeyUse.Build.of(constraint);
    PropertyMap row = stamp(transactor);
    Optional<Boolean> hasHeld =
        transactor.transact(graph -> {
          Optional<Boolean> found =
              Optional.ofNullable(graph.catalog().unique(constraint.id()))
                  .filter(now -> !now.isDropped())
                  .map(Unique::hasHeld);
          found.ifPresent(held -> write(held, build, row, graph));
          return found;
        });
    if (!hasHeld.orElse(true)) {
      keep(build, row, transactor);
    }
    return hasHeld.orElse(constraint.hasHeld());
  }

  /** Frees the key of a build whose client is told that it has failed. */
  public static void revoke(KeyUse.Build failed, Transactor transactor) {
    PropertyMap row = stamp(transactor);
    transactor.transact(graph -> {
      graph.writes().putVertex(failed.revocation(), row);
      return true;
    });
    keep(failed, row, transactor);
  }

  /**
   * Below level 4 a rebuild's new ids part the unfinished builds from their keys, so those are
   * freed first. The rebuild itself stores the revocations that belong in the lost partitions.
   */
  public void beforeRebuild(Set<Integer> lost) {
    KeyUse.Build.partedByNewIds(cluster.catalog(), cluster.level()).stream()
        .filter(build -> !lost.contains(build.revocation().partition(cluster.partitionCount())))
        .forEach(build -> revoke(build, transactor));
  }

  private static void write(boolean hasHeld, KeyUse.Build build, PropertyMap row, Graph graph) {
    if (!hasHeld) {
      graph.writes().putVertex(build.revocation(), row);
    } else if (Records.fetch(graph, build.revocation()) != null) {
      // An earlier drop did not happen, and the build went on to its end.
      graph.writes().deleteVertex(build.revocation());
    }
  }

  /** The drop outlives the loss of the revocation's partition, and so must that (Q6). */
  private static void keep(KeyUse.Build build, PropertyMap row, Transactor transactor) {
    var _ = transactor.call(new SessionCommand.KeepKey(build.revocation(), row)).orThrow();
  }

  private static PropertyMap stamp(Transactor transactor) {
    return KeyUse.at(transactor.latestMillis()).row();
  }
}
