package keystone.store.job;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.value.RowLimit;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.partition.Layer;
import keystone.store.segment.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * Which of a partition's segments to merge next.
 *
 * <p>Merging is by tiers of size: a run of at least three is merged when its oldest member is not
 * much larger than the rest together. An edge is then rewritten about once for each tripling of the
 * data, and a lookup meets about that many segments.
 *
 * @param inputs adjacent segments, oldest first
 * @param includesOldest nothing lies below the inputs, so tombstones can be dropped
 * @param splits the old edges go to a segment of their own, below the output
 * @param age what the output holds
 */
public record MergePlan(List<Layer> inputs, boolean includesOldest, boolean splits, Age age) {
  private static final int LEAST_RUN = 3;
  private static final int MAX_RUN = 16;
  private static final double SIZE_RATIO = 2;

  /** Up to this size, even two segments are worth merging. */
  private static final long CHEAP_RUN_BYTES = 4 << 20;

  /** Below this size a segment costs less to rewrite than to keep looking into. */
  private static final long SMALL_BYTES = 16 * 1024;

  /** A merge holds a page of each input, so inputs with very large ones go two at a time. */
  private static final long MAX_PAGE_BYTES = 3L * RowLimit.BYTES;

  /** The next merge for these layers, oldest first, or null if none is due. */
  public static @Nullable MergePlan choose(List<Layer> layers, Catalog catalog) {
    boolean hasWindow = catalog.timeProperties().stream().anyMatch(t -> t.recentWindow() > 0);
    int layout = SegmentWriter.layoutOf(catalog);
    for (Layer layer : layers) {
      boolean unsplit = hasWindow && layer.ref().age() == Age.ANY;
      if (unsplit || (layer.ref().layout() != layout && layer.ref().sizeBytes() > SMALL_BYTES)) {
        return of(layers, 0, layers.size(), hasWindow);
      }
    }
    int firstYoung = layers.size();
    while (firstYoung > 0 && (!hasWindow || layers.get(firstYoung - 1).ref().age() != Age.OLD)) {
      firstYoung--;
    }
    int start = startOfRun(layers, firstYoung, layers.size());
    if (isDue(layers.subList(start, layers.size()))) {
      return of(layers, start, Math.min(layers.size(), start + MAX_RUN), hasWindow);
    }
    start = startOfRun(layers, 0, firstYoung);
    // A merge from the bottom takes in the young segments too, for their tombstones.
    return isDue(layers.subList(start, firstYoung))
        ? of(layers, start, start == 0 ? layers.size() : firstYoung, hasWindow)
        : null;
  }

  private static boolean isDue(List<Layer> run) {
    long runBytes = run.stream().mapToLong(layer -> layer.ref().sizeBytes()).sum();
    return run.size() >= (runBytes <= CHEAP_RUN_BYTES ? 2 : LEAST_RUN);
  }

  private static int startOfRun(List<Layer> layers, int floor, int end) {
    int start = end;
    long runBytes = 0;
    while (start > floor) {
      long nextBytes = layers.get(start - 1).ref().sizeBytes();
      if (start < end && nextBytes > Math.max(SMALL_BYTES, SIZE_RATIO * (double) runBytes)) {
        break;
      }
      runBytes += nextBytes;
      start--;
    }
    return start;
  }

  private static MergePlan of(List<Layer> layers, int start, int end, boolean hasWindow) {
    List<Layer> inputs = layers.subList(start, end);
    if (end - start > 2
        && inputs.stream().mapToLong(layer -> layer.ref().contents().largestPageBytes()).sum()
            > MAX_PAGE_BYTES) {
      return new MergePlan(layers.subList(end - 2, end), false, false, Age.ANY);
    }
    boolean oldest = start == 0;
    if (inputs.stream().allMatch(layer -> layer.ref().age() == Age.OLD) && hasWindow) {
      return new MergePlan(
          inputs, oldest, end == layers.size(), end == layers.size() ? Age.RECENT : Age.OLD);
    }
    if (!oldest && inputs.stream().allMatch(layer -> layer.ref().age() == Age.FRESH)) {
      return new MergePlan(inputs, false, false, Age.FRESH);
    }
    return new MergePlan(inputs, oldest, hasWindow, hasWindow ? Age.RECENT : Age.ANY);
  }
}
