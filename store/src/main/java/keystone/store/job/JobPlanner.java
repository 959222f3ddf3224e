package keystone.store.job;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import keystone.store.manifest.Span;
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

  /** 64 MiB, which take a second or two to merge. */
  private final long largeBytes;

  private final long leastSegmentBytes;

  /** No merge in steps writes a segment as large as this. */
  private final long oversizeBytes;

  public JobPlanner(MergePolicy policy, PurgeSchedule purges, JobMemory memory, long jobBytes) {
    largeBytes = jobBytes / 3;
    leastSegmentBytes = jobBytes / 32;
    oversizeBytes = 2 * jobBytes;
    this.policy = policy;
    this.purges = purges;
    this.memory = memory;
  }

  /**
   * All of a catalog that plans of a kind depend on. New names, fences, users and an index's
   * progress leave it equal.
   */
  public static Catalog basisOf(JobKind kind, Catalog catalog) {
    return Catalog.ofSchema(
        0,
        Tokens.EMPTY,
        Tokens.EMPTY,
        Tokens.EMPTY,
        List.of(),
        catalog.timeProperties(),
        kind == JobKind.INDEX
            ? catalog.indexes().stream().map(index -> index.withProgress(0)).toList()
            : List.of(),
        List.of());
  }

  /** The job of this kind that is due, or null. */
  public @Nullable JobPlan next(
      JobKind kind,
      Partition partition,
      Catalog catalog,
      Collection<JobPlan> running,
      long epochMillis) {
    Predicate<Layer> isTaken =
        layer ->
            layer.ref().span().role() != null
                || running.stream().anyMatch(job -> job.replaces(layer));
    List<Layer> all = partition.view().layers();
    List<Run> mergeable = Run.of(partition.mergeableLayers());
    if (kind == JobKind.LARGE_MERGE && running.stream().anyMatch(JobPlan::isStepOfLargeMerge)) {
      return null;
    }
    // It needs all its inputs. A flush that has claimed one of them is void.
    MergePlan begun =
        kind.takesSteps() && kind != JobKind.INDEX
            ? MergePlan.unfinished(Run.of(all), kind == JobKind.PURGE)
            : null;
    if (begun != null) {
      return new JobPlan(kind, begun.layers(), begun);
    }
    return switch (kind) {
      case FLUSH -> throw new IllegalArgumentException("the log decides when to flush");
      case PURGE -> {
        MergePlan plan = purge(partition, mergeable, catalog, epochMillis);
        yield plan != null && plan.layers().stream().anyMatch(isTaken)
            ? null
            : replacing(kind, plan);
      }
      case LARGE_MERGE -> {
        MergePlan plan = merge(partition, mergeable, above(isTaken, mergeable), catalog);
        yield plan != null && isLarge(plan) ? replacing(kind, plan) : null;
      }
      case MERGE -> {
        MergePlan plan = merge(partition, mergeable, above(isTaken, mergeable), catalog);
        while (plan != null && isLarge(plan)) {
          plan =
              merge(partition, mergeable, mergeable.indexOf(plan.inputs().getFirst()) + 1, catalog);
        }
        yield replacing(kind, plan);
      }
      case SURVEY -> amending(kind, all, SurveyJob.isDue(catalog).and(isTaken.negate()));
      case INDEX -> build(all, mergeable, isTaken, running, catalog);
    };
  }

  /**
   * An index file is of a whole segment, so an oversize one is rewritten in steps, whose outputs
   * have their files (F7). A build waits for no other merge, which may take minutes, and so takes
   * such a segment whole if one is in the way.
   */
  private @Nullable JobPlan build(
      List<Layer> all,
      List<Run> mergeable,
      Predicate<Layer> isTaken,
      Collection<JobPlan> running,
      Catalog catalog) {
    Predicate<Layer> isDue = layer -> IndexJob.isDue(layer.ref(), catalog);
    Predicate<Layer> needsCut =
        layer ->
            layer.ref().sizeBytes() > oversizeBytes
                && layer.ref().span().run() == Span.NO_RUN
                && !SegmentIndexer.hasAllFiles(layer.ref(), catalog);
    JobPlan step = running.stream().filter(JobPlan::isStepOfLargeMerge).findAny().orElse(null);
    if (step != null) {
      return amending(JobKind.INDEX, all, isDue.and(needsCut.and(step::replaces).negate()));
    }
    MergePlan cut = MergePlan.unfinished(Run.of(all), false);
    for (int at = 0; cut == null && at < mergeable.size(); at++) {
      if (mergeable.get(at).layers().stream().allMatch(needsCut.and(isTaken.negate()))) {
        cut = MergePlan.ofOne(mergeable, at);
      }
    }
    return cut != null && cut.layers().stream().anyMatch(needsCut)
        ? new JobPlan(JobKind.INDEX, cut.layers(), cut)
        : amending(JobKind.INDEX, all, isDue);
  }

  private static int above(Predicate<Layer> isTaken, List<Run> runs) {
    return runs.size()
        - (int)
            runs.reversed().stream()
                .takeWhile(run -> run.layers().stream().noneMatch(isTaken))
                .count();
  }

  private boolean isLarge(MergePlan plan) {
    return Run.bytesOf(plan.inputs()) > largeBytes;
  }

  private @Nullable MergePlan merge(
      Partition partition, List<Run> runs, int first, Catalog catalog) {
    MergePlan plan =
        MergePlan.forReads(runs, first, catalog, policy, purges.expiredIn(partition, catalog));
    return plan != null ? plan : MergePlan.forFewerSegments(runs, first, leastSegmentBytes);
  }

  private @Nullable MergePlan purge(
      Partition partition, List<Run> runs, Catalog catalog, long epochMillis) {
    List<Layer> layers = Run.layersOf(runs);
    if (DeadRows.of(layers).isWorthMerging(0, partition.hiddenRowsRead())
        || purges.isDue(partition, layers.size(), epochMillis)
        || layers.stream().anyMatch(layer -> MergePlan.isStale(layer.ref(), catalog))) {
      return MergePlan.whole(runs, catalog);
    }
    return MergePlan.forExpiry(
        runs,
        purges.expiredIn(partition, catalog),
        purges.mustLoseExpiredEdges(partition, catalog, epochMillis));
  }

  private @Nullable JobPlan replacing(JobKind kind, @Nullable MergePlan plan) {
    return plan == null
        ? null
        : new JobPlan(kind, plan.layers(), memory.affords(plan) ? plan : plan.joiningSlices());
  }

  private static @Nullable JobPlan amending(JobKind kind, List<Layer> all, Predicate<Layer> isDue) {
    List<Layer> due = all.stream().filter(isDue).toList();
    return due.isEmpty() ? null : new JobPlan(kind, due, null);
  }
}
