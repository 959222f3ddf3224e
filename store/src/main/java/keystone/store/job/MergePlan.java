package keystone.store.job;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.value.RowLimit;
import keystone.store.manifest.MergeProgress;
import keystone.store.manifest.MergeProgress.Cursor;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.manifest.Span;
import keystone.store.manifest.TimeNotes;
import keystone.store.partition.Layer;
import org.jspecify.annotations.Nullable;

/**
 * Which of a partition's runs to merge next.
 *
 * <p>Where a window is declared, the stack is: old slices, in order of time; one run with the
 * recent window; and flushes. Flushes merge among themselves until they are nearly the size of the
 * window. They are then merged into it, and what has left the window becomes the next old slice. A
 * slice merges only with its neighbours, so each covers one stretch of time.
 *
 * @param inputs adjacent runs, oldest first
 * @param includesOldest nothing lies below the inputs, so tombstones can be dropped
 * @param splits the old edges go to a segment of their own, below the output
 * @param keptSlices so many of the first inputs are old slices that are each rewritten in place.
 *     Only a merge that splits and includes the oldest has any
 * @param age what the output holds
 * @param done what earlier jobs of the merge have written, which lies just below the inputs
 */
public record MergePlan(
    List<Run> inputs,
    boolean includesOldest,
    boolean splits,
    int keptSlices,
    Age age,
    List<Run> done) {
  private static final int MAX_INPUTS = 16;

  /** Expired edges may take this share of a partition's rows. */
  private static final double EXPIRED_SHARE = 0.1;

  /** A merge holds a page of each input, so inputs with very large ones go two at a time. */
  private static final long MAX_PAGE_BYTES = 3L * RowLimit.BYTES;

  MergePlan(List<Run> inputs, boolean includesOldest, boolean splits, int keptSlices, Age age) {
    this(inputs, includesOldest, splits, keptSlices, age, List.of());
  }

  /** The rest of the purge, or else of the large merge, that some job has begun. Or null. */
  static @Nullable MergePlan unfinished(List<Run> runs, boolean isPurge) {
    List<Run> inputs = withRole(runs, isPurge, false);
    List<Run> done = withRole(runs, isPurge, true);
    Span.Role role = inputs.isEmpty() ? null : inputs.getFirst().role();
    if (role == null) {
      return null;
    }
    int outputs = role.merge().outputs();
    boolean includesOldest = runs.getFirst().equals((done.isEmpty() ? inputs : done).getFirst());
    return new MergePlan(
        inputs, includesOldest, outputs > 1, Math.max(0, outputs - 2), role.merge().age(), done);
  }

  private static List<Run> withRole(List<Run> runs, boolean isPurge, boolean isOutput) {
    return runs.stream()
        .filter(run -> {
          Span.Role role = run.role();
          return role != null && role.merge().isPurge() == isPurge && role.isOutput() == isOutput;
        })
        .toList();
  }

  /**
   * Rewrites a run whose segments are under a size on average, as a purge or an import may leave.
   */
  static @Nullable MergePlan forFewerSegments(List<Run> runs, int first, long leastBytes) {
    for (int at = first; at < runs.size(); at++) {
      Run run = runs.get(at);
      if (run.sizeBytes() < (run.layers().size() - 1) * leastBytes) {
        return ofOne(runs, at);
      }
    }
    return null;
  }

  /** Rewrites one run in its place. */
  static MergePlan ofOne(List<Run> runs, int at) {
    return of(runs, at, at + 1, false, runs.get(at).age());
  }

  /** Null until its first job has ended. */
  public @Nullable MergeProgress progress() {
    Span.Role role = inputs.getFirst().role();
    return role != null ? role.merge() : null;
  }

  Cursor start() {
    MergeProgress progress = progress();
    return progress != null ? progress.cursor() : Cursor.START;
  }

  /** All the segments that its next job replaces or amends, oldest first. */
  List<Layer> layers() {
    return Run.layersOf(Stream.concat(done.stream(), inputs.stream()).toList());
  }

  int outputs() {
    return splits ? keptSlices + 2 : 1;
  }

  /** The output that takes whatever of an input is not recent. */
  int outputOf(int input) {
    Span.Role role = inputs.get(input).role();
    return role != null ? role.output() : Math.min(input, keptSlices);
  }

  /** Merges all of a partition's oldest runs, to be rid of what they hide. */
  static MergePlan whole(List<Run> runs, Catalog catalog) {
    boolean hasWindow = RecentWindow.isDeclared(catalog);
    return of(runs, 0, runs.size(), hasWindow, hasWindow ? Age.RECENT : Age.ANY).keepingSlices();
  }

  /**
   * The next merge that would spare reads some of these runs, oldest first, or null if none is due.
   *
   * @param first the lowest run that it may take
   */
  static @Nullable MergePlan forReads(
      List<Run> runs, int first, Catalog catalog, MergePolicy forWindows, ExpiredRows expired) {
    boolean hasWindow = RecentWindow.isDeclared(catalog);
    MergePolicy policy = forWindows.under(catalog);
    int count = runs.size();
    int young = count;
    while (young > 0 && (!hasWindow || runs.get(young - 1).age() != Age.OLD)) {
      young--;
    }
    if (hasWindow
        && young >= first
        && count - young >= 2
        && Run.bytesOf(runs.subList(young + 1, count)) >= policy.refillBytes(runs.get(young))) {
      return of(runs, young, count, true, Age.RECENT);
    }
    int fresh = Math.max(first, hasWindow ? Math.min(count, young + 1) : 0);
    int start = fresh + policy.fresh().startOfMerge(runs.subList(fresh, count), expired);
    if (start < count) {
      int end = Math.min(count, start + MAX_INPUTS);
      boolean flushes =
          start > 0
              && (hasWindow
                  || runs.subList(start, end).stream().allMatch(run -> run.age() == Age.FRESH));
      return of(runs, start, end, false, flushes ? Age.FRESH : Age.ANY);
    }
    start = first + policy.old().startOfMerge(runs.subList(first, Math.max(first, young)), expired);
    return start < young
        ? of(runs, start, Math.min(young, start + MAX_INPUTS), false, Age.OLD)
        : null;
  }

  /**
   * Rewrites a segment of which little has not expired, or the worst one if the partition has too
   * many expired rows. What is left of earlier such segments is gathered on the way.
   *
   * @param isOverdue says which segments must be rewritten, however little of them has expired
   */
  public static @Nullable MergePlan forExpiry(
      List<Run> runs, ExpiredRows expired, Predicate<SegmentRef> isOverdue) {
    long[] counts = runs.stream().mapToLong(run -> run.sum(expired::countIn)).toArray();
    boolean tooMany =
        (double) LongStream.of(counts).sum()
            > EXPIRED_SHARE * (double) runs.stream().mapToLong(Run::rows).sum();
    int worst =
        IntStream.range(0, counts.length)
            .filter(at ->
                counts[at] > 0
                    && (tooMany
                        || runs.get(at).refs().anyMatch(isOverdue)
                        || (double) counts[at]
                            >= (1 - EXPIRED_SHARE) * (double) runs.get(at).rows()))
            .boxed()
            .max(Comparator.comparingLong(at -> counts[at]))
            .orElse(-1);
    if (worst < 0) {
      return null;
    }
    Age age = runs.get(worst).age();
    int start = worst;
    long leftRows = runs.get(worst).rows() - counts[worst];
    while (start > 0
        && worst - start + 1 < MAX_INPUTS
        && runs.get(start - 1).age() == age
        && runs.get(start - 1).rows() - counts[start - 1] <= 2 * leftRows) {
      start--;
      leftRows += runs.get(start).rows() - counts[start];
    }
    return of(runs, start, worst + 1, false, age);
  }

  /** The same merge, with one output for all that is old. */
  public MergePlan joiningSlices() {
    return new MergePlan(inputs, includesOldest, splits, 0, age);
  }

  private MergePlan keepingSlices() {
    long slices = inputs.stream().takeWhile(run -> splits && run.age() == Age.OLD).count();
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

  private static MergePlan of(List<Run> runs, int start, int end, boolean splits, Age age) {
    List<Run> inputs = runs.subList(start, end);
    long pageBytes =
        inputs.stream()
            .mapToLong(run ->
                run.refs().mapToLong(ref -> ref.contents().largestPageBytes()).max().orElse(0))
            .sum();
    return inputs.size() > 2 && pageBytes > MAX_PAGE_BYTES
        ? new MergePlan(runs.subList(end - 2, end), false, false, 0, splits ? Age.ANY : age)
        : new MergePlan(inputs, start == 0, splits, 0, age);
  }
}
