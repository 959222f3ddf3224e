package keystone.store.job;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.catalog.Catalog;
import keystone.store.partition.DeadRows;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;
import org.jspecify.annotations.Nullable;

/**
 * Finds a partition's next job of each kind, beside those that it is running. No two that rewrite
 * share a segment: a merge keeps above the others. For the node's loop.
 */
public final class JobPlanner {
  private final MergePolicy policy;
  private final PurgeSchedule purges;
  private final JobMemory memory;

  public JobPlanner(MergePolicy policy, PurgeSchedule purges, JobMemory memory) {
    this.policy = policy;
    this.purges = purges;
    this.memory = memory;
  }

  /** The job of this kind that is due, or null. */
  public @Nullable JobPlan next(
      JobKind kind,
      Partition partition,
      Catalog catalog,
      Collection<JobPlan> running,
      long epochMillis) {
    Predicate<Layer> isTaken = layer -> running.stream().anyMatch(job -> job.replaces(layer));
    List<Layer> all = partition.view().layers();
    List<Layer> mergeable = partition.mergeableLayers();
    return switch (kind) {
      case FLUSH -> throw new IllegalArgumentException("the log decides when to flush");
      case PURGE -> {
        MergePlan plan = purge(partition, mergeable, catalog, epochMillis);
        yield plan != null && plan.inputs().stream().anyMatch(isTaken)
            ? null
            : replacing(kind, plan);
      }
      case LARGE_MERGE -> {
        JobPlan plan = merge(kind, partition, above(isTaken, mergeable), catalog);
        yield plan != null && plan.isLarge() ? plan : null;
      }
      case MERGE -> {
        JobPlan plan = merge(kind, partition, above(isTaken, mergeable), catalog);
        while (plan != null && plan.isLarge()) {
          plan = merge(kind, partition, mergeable.indexOf(plan.inputs().getFirst()) + 1, catalog);
        }
        yield plan;
      }
      case SURVEY -> amending(kind, all, SurveyJob.isDue(catalog).and(isTaken.negate()));
      // A build does not wait for a merge, which may take minutes.
      case INDEX -> amending(kind, all, layer -> IndexJob.isDue(layer.ref(), catalog));
    };
  }

  private static int above(Predicate<Layer> isTaken, List<Layer> layers) {
    return layers.size() - (int) layers.reversed().stream().takeWhile(isTaken.negate()).count();
  }

  private @Nullable JobPlan merge(JobKind kind, Partition partition, int first, Catalog catalog) {
    ExpiredRows expired = purges.expiredIn(partition, catalog);
    return replacing(
        kind, MergePlan.forReads(partition.mergeableLayers(), first, catalog, policy, expired));
  }

  private @Nullable MergePlan purge(
      Partition partition, List<Layer> layers, Catalog catalog, long epochMillis) {
    if (DeadRows.of(layers).isWorthMerging(0, partition.hiddenRowsRead())
        || purges.isDue(partition, layers.size(), epochMillis)
        || layers.stream().anyMatch(layer -> MergePlan.isStale(layer.ref(), catalog))) {
      return MergePlan.whole(layers, catalog);
    }
    return MergePlan.forExpiry(
        layers,
        purges.expiredIn(partition, catalog),
        purges.mustLoseExpiredEdges(partition, catalog, epochMillis));
  }

  private @Nullable JobPlan replacing(JobKind kind, @Nullable MergePlan plan) {
    return plan == null
        ? null
        : new JobPlan(kind, plan.inputs(), memory.affords(plan) ? plan : plan.joiningSlices());
  }

  /**
   * A job ends with its first large segment, so that a new primary does not read again what is
   * done.
   */
  private static @Nullable JobPlan amending(JobKind kind, List<Layer> all, Predicate<Layer> isDue) {
    List<Layer> due = new ArrayList<>();
    long bytes = 0;
    for (Layer layer : all) {
      if (bytes <= JobPlan.LARGE_BYTES && isDue.test(layer)) {
        due.add(layer);
        bytes += layer.ref().sizeBytes();
      }
    }
    return due.isEmpty() ? null : new JobPlan(kind, due, null);
  }
}
