package keystone.node.upkeep;

import keystone.model.catalog.Catalog;
import keystone.store.job.JobPlanner;

/**
 * What all of a node's background jobs are planned on, besides their manifests. The planner sees
 * only the part of the catalog whose changes are followed, so it cannot come to depend on another.
 * For the node's loop, but for {@link #catalog}.
 */
final class PlanBasis {
  private volatile Catalog catalog = Catalog.EMPTY;
  private Catalog forPlans = JobPlanner.basisOf(Catalog.EMPTY);
  private long serial;

  void follow(Catalog latest) {
    if (latest.version() != catalog.version()) {
      catalog = latest;
      Catalog next = JobPlanner.basisOf(latest);
      if (!next.equals(forPlans)) {
        forPlans = next;
        planAgain();
      }
    }
  }

  void planAgain() {
    serial++;
  }

  /** It rises whenever any job may have become due. */
  long serial() {
    return serial;
  }

  /** The whole of it, for running jobs. */
  Catalog catalog() {
    return catalog;
  }

  Catalog forPlans() {
    return forPlans;
  }
}
