package keystone.node.upkeep;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import keystone.model.catalog.Catalog;
import keystone.store.job.JobKind;
import keystone.store.job.JobPlanner;

/**
 * What all of a node's background jobs are planned on, besides their manifests. The planner sees
 * only the part of the catalog whose changes are followed, so it cannot come to depend on another.
 * For the node's loop, but for {@link #catalog}.
 */
final class PlanBasis {
  private volatile Catalog catalog = Catalog.EMPTY;
  private final Map<JobKind, Part> parts = new EnumMap<>(JobKind.class);
  private long serial;

  private record Part(Catalog catalog, long sinceSerial) {}

  PlanBasis() {
    planAgain();
  }

  void follow(Catalog latest) {
    if (latest.version() != catalog.version()) {
      catalog = latest;
      for (JobKind kind : JobKind.BACKGROUND) {
        if (!JobPlanner.basisOf(kind, latest).equals(forPlans(kind))) {
          planAgain(kind);
        }
      }
    }
  }

  void planAgain() {
    JobKind.BACKGROUND.forEach(this::planAgain);
  }

  private void planAgain(JobKind kind) {
    parts.put(kind, new Part(JobPlanner.basisOf(kind, catalog), ++serial));
  }

  /** It rises whenever any job may have become due. */
  long serial() {
    return serial;
  }

  /** Whether one of this kind may have, since it was that. */
  boolean hasChanged(JobKind kind, long earlierSerial) {
    return requireNonNull(parts.get(kind)).sinceSerial > earlierSerial;
  }

  /** The whole of it, for running jobs. */
  Catalog catalog() {
    return catalog;
  }

  Catalog forPlans(JobKind kind) {
    return requireNonNull(parts.get(kind)).catalog;
  }
}
