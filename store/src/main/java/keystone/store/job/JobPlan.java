package keystone.store.job;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.store.partition.Layer;
import org.jspecify.annotations.Nullable;

/**
 * A background job that is due.
 *
 * @param inputs the segments that it works on, oldest first
 * @param merge how it replaces them, or null if it only amends their references
 */
public record JobPlan(JobKind kind, List<Layer> inputs, @Nullable MergePlan merge) {
  /** Whether it would begin a large merge that only spares reads some segments, and so can wait. */
  public boolean beginsLargeMerge() {
    return kind == JobKind.LARGE_MERGE && merge != null && merge.progress() == null;
  }

  /** Whether all that it would do is remove the files of dropped indexes, which can wait. */
  public boolean onlyDropsFiles(Catalog catalog) {
    return kind == JobKind.INDEX
        && merge == null
        && inputs.stream().allMatch(layer -> SegmentIndexer.hasAllFiles(layer.ref(), catalog));
  }

  /** A manifest has room for the progress of only one such merge. */
  boolean isStepOfLargeMerge() {
    return merge != null && kind.takesSteps() && kind != JobKind.PURGE;
  }

  /** The size of the segments that it replaces. */
  public long rewrittenBytes() {
    return merge == null ? 0 : inputs.stream().mapToLong(layer -> layer.ref().sizeBytes()).sum();
  }

  boolean replaces(Layer layer) {
    return merge != null
        && inputs.stream().anyMatch(input -> input.ref().name().equals(layer.ref().name()));
  }
}
