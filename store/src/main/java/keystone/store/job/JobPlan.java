package keystone.store.job;

import java.util.List;
import keystone.store.partition.Layer;
import org.jspecify.annotations.Nullable;

/**
 * A background job that is due.
 *
 * @param inputs the segments that it works on, oldest first
 * @param merge how it replaces them, or null if it only amends their references
 */
public record JobPlan(JobKind kind, List<Layer> inputs, @Nullable MergePlan merge) {
  /** Merging this much takes a second or two. */
  static final long LARGE_BYTES = 64 << 20;

  public boolean isLarge() {
    return inputBytes() > LARGE_BYTES;
  }

  public long inputBytes() {
    return inputs.stream().mapToLong(layer -> layer.ref().sizeBytes()).sum();
  }

  boolean replaces(Layer layer) {
    return merge != null
        && inputs.stream().anyMatch(input -> input.ref().name().equals(layer.ref().name()));
  }
}
