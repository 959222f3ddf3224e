package keystone.store.job;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.value.RowLimit;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.manifest.TimeNotes;
import keystone.store.partition.Layer;
import org.jspecify.annotations.Nullable;

/**
 * Which of a partition's segments to merge next.
 *
 * <p>Where a window is declared, the stack is: old slices, in order of time; one segment with the
 * recent window; and flushes. Flushes merge among themselves until they are nearly the size of the
 * window. They are then merged into it, and what has left the window becomes the next old slice. A
 * slice merges only with its neighbours, so each covers one stretch of time.
 *
 * @param inputs adjacent segments, oldest first
 * @param includesOldest nothing lies below the inputs, so tombstones can be dropped
 * @param splits the old edges go to a segment of their own, below the output
 * @param keptSlices so many of the first inputs are old slices that are each rewritten in place.
 *     Only a merge that splits and includes the oldest has any
 * @param age what the output holds
 */
public record MergePlan(
    List<Layer> inputs, boolean includesOldest, boolean splits, int keptSlices, Age age) {
  private static final int MAX_RUN = 16;

  /** Expired edges may take this share of a partition's rows. */
  private static final double EXPIRED_SHARE = 0.1;

  /** A merge holds a page of each input, so inputs with very large ones go two at a time. */
  private static final long MAX_PAGE_BYTES = 3L * RowLimit.BYTES;

  /** Merges all of a partition's oldest layers, to be rid of what they hide. */
  static MergePlan whole(List<Layer> layers, Catalog catalog) {
    boolean hasWindow = RecentWindow.isDeclared(catalog);
    return of(layers, 0, layers.size(), hasWindow, hasWindow ? Age.RECENT : Age.ANY)
        .keepingSlices();
  }

  /**
   * The next merge that would spare reads some of these layers, oldest first, or null if none is
   * due.
   *
   * @param first the lowest layer that it may take
   */
  static @Nullable MergePlan forReads(
      List<Layer> layers, int first, Catalog catalog, MergePolicy forWindows, ExpiredRows expired) {
    boolean hasWindow = RecentWindow.isDeclared(catalog);
    MergePolicy policy = forWindows.under(catalog);
    int count = layers.size();
    int young = count;
    while (young > 0 && (!hasWindow || layers.get(young - 1).ref().age() != Age.OLD)) {
      young--;
    }
    if (hasWindow
        && young >= first
        && count - young >= 2
        && bytesOf(layers.subList(young + 1, count))
            >= policy.refillBytes(layers.get(young).ref())) {
      return of(layers, young, count, true, Age.RECENT);
    }
    int fresh = Math.max(first, hasWindow ? Math.min(count, young + 1) : 0);
    int start = fresh + policy.fresh().startOfRun(layers.subList(fresh, count), expired);
    if (start < count) {
      int end = Math.min(count, start + MAX_RUN);
      boolean flushes =
          start > 0
              && (hasWindow
                  || layers.subList(start, end).stream()
                      .allMatch(layer -> layer.ref().age() == Age.FRESH));
      return of(layers, start, end, false, flushes ? Age.FRESH : Age.ANY);
    }
    start = first + policy.old().startOfRun(layers.subList(first, Math.max(first, young)), expired);
    return start < young
        ? of(layers, start, Math.min(young, start + MAX_RUN), false, Age.OLD)
        : null;
  }

  /**
   * Rewrites a segment of which little has not expired, or the worst one if the partition has too
   * many expired rows. What is left of earlier such segments is gathered on the way.
   *
   * @param isOverdue says which segments must be rewritten, however little of them has expired
   */
  public static @Nullable MergePlan forExpiry(
      List<Layer> layers, ExpiredRows expired, Predicate<SegmentRef> isOverdue) {
    long[] counts = layers.stream().mapToLong(layer -> expired.countIn(layer.ref())).toArray();
    boolean tooMany =
        (double) LongStream.of(counts).sum()
            > EXPIRED_SHARE * (double) layers.stream().mapToLong(MergePlan::rowsOf).sum();
    int worst =
        IntStream.range(0, counts.length)
            .filter(at ->
                counts[at] > 0
                    && (tooMany
                        || isOverdue.test(layers.get(at).ref())
                        || (double) counts[at]
                            >= (1 - EXPIRED_SHARE) * (double) rowsOf(layers.get(at))))
            .boxed()
            .max(Comparator.comparingLong(at -> counts[at]))
            .orElse(-1);
    if (worst < 0) {
      return null;
    }
    Age age = layers.get(worst).ref().age();
    int start = worst;
    long leftRows = rowsOf(layers.get(worst)) - counts[worst];
    while (start > 0
        && worst - start + 1 < MAX_RUN
        && layers.get(start - 1).ref().age() == age
        && rowsOf(layers.get(start - 1)) - counts[start - 1] <= 2 * leftRows) {
      start--;
      leftRows += rowsOf(layers.get(start)) - counts[start];
    }
    return of(layers, start, worst + 1, false, age);
  }

  private static long rowsOf(Layer layer) {
    return layer.ref().contents().rows();
  }

  /** The same merge, with one output for all that is old. */
  public MergePlan joiningSlices() {
    return new MergePlan(inputs, includesOldest, splits, 0, age);
  }

  private MergePlan keepingSlices() {
    long slices =
        inputs.stream().takeWhile(layer -> splits && layer.ref().age() == Age.OLD).count();
    return new MergePlan(inputs, includesOldest, splits, (int) slices, age);
  }

  /** Whether a segment is in an earlier format, or is not laid out as the catalog says. */
  static boolean isStale(SegmentRef ref, Catalog catalog) {
    return !ref.contents().isKnown()
        || (ref.age() == Age.ANY && RecentWindow.isDeclared(catalog))
        || (!isLaidOut(ref, catalog) && ref.sizeBytes() > MergePolicy.Tiering.SMALL_BYTES);
  }

  /**
   * Expiry gives a type a time property, but is no reason to rewrite its edges. An earlier
   * release's one digest cannot tell such a type from the others.
   */
  static boolean isLaidOut(SegmentRef ref, Catalog catalog) {
    List<TimeProperty> times = catalog.timeProperties();
    return ref.contents().times() == null
        ? ref.earlierLayout() == TimeNotes.earlierLayoutOf(catalog)
            || times.stream().anyMatch(TimeProperty::expires)
        : times.stream()
            .allMatch(time -> ref.notes(time) || (time.expires() && time.recentWindow() == 0));
  }

  private static long bytesOf(List<Layer> layers) {
    return layers.stream().mapToLong(layer -> layer.ref().sizeBytes()).sum();
  }

  private static MergePlan of(List<Layer> layers, int start, int end, boolean splits, Age age) {
    List<Layer> inputs = layers.subList(start, end);
    long pageBytes =
        inputs.stream().mapToLong(layer -> layer.ref().contents().largestPageBytes()).sum();
    return inputs.size() > 2 && pageBytes > MAX_PAGE_BYTES
        ? new MergePlan(layers.subList(end - 2, end), false, false, 0, splits ? Age.ANY : age)
        : new MergePlan(inputs, start == 0, splits, 0, age);
  }
}
