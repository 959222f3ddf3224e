package keystone.store.job;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.Hiding;
import keystone.store.manifest.MergeProgress;
import keystone.store.manifest.MergeProgress.Cursor;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.Span;
import org.jspecify.annotations.Nullable;

/**
 * What one job of a merge leaves in place of the merge's segments (F7): the outputs so far, and
 * above them the inputs that it has not used up.
 */
final class MergeStep {
  private final MergePlan plan;
  private final long firstRun;
  private final HashRange written;

  /** Null if the merge has ended. */
  private final @Nullable MergeProgress next;

  /**
   * Describes a job that has stopped.
   *
   * @param stop where, or null at the end of its inputs
   * @param nonce a number that no other merge has
   */
  MergeStep(MergePlan plan, JobKind kind, @Nullable Cursor stop, long nonce) {
    this.plan = plan;
    MergeProgress before = plan.progress();
    firstRun = before == null ? nonce : before.firstRun();
    written =
        new HashRange(
            plan.start().hash(),
            stop == null ? HashRange.LAST_HASH : stop.hash() - (stop.within() == null ? 1 : 0));
    next =
        stop == null
            ? null
            : new MergeProgress(kind == JobKind.PURGE, firstRun, plan.outputs(), plan.age(), stop);
  }

  /** What the job's outputs hide. */
  Hiding hiding() {
    return plan.includesOldest() ? Hiding.NOTHING : hiddenByInputs();
  }

  /** Nothing in the job's outputs is newer. */
  long version() {
    return plan.layers().stream().mapToLong(layer -> layer.ref().version()).max().orElseThrow();
  }

  /**
   * The segments, oldest first.
   *
   * @param writtenFor gives what the job wrote for an output, which may be nothing
   */
  List<SegmentRef> segments(IntFunction<List<SegmentRef>> writtenFor) {
    List<SegmentRef> segments = new ArrayList<>();
    for (int output = 0; output < plan.outputs(); output++) {
      Span.Role role = next == null ? null : new Span.Role(next, true, output);
      for (Run run : plan.done()) {
        Span.Role earlier = run.role();
        if (earlier != null && earlier.output() == output) {
          run.refs().forEach(ref -> segments.add(ref.with(ref.span().with(role))));
        }
      }
      Span span =
          next == null && plan.progress() == null
              ? Span.WHOLE
              : new Span(firstRun + output, written, role);
      writtenFor.apply(output).forEach(ref -> segments.add(ref.with(span)));
    }
    if (next != null) {
      addInputsLeft(next, segments);
    }
    return segments;
  }

  /** They still hold the rows whose tombstones the job has dropped, so they are not purged (X1). */
  private void addInputsLeft(MergeProgress progress, List<SegmentRef> segments) {
    Hiding hidden = hiddenByInputs();
    for (int input = 0; input < plan.inputs().size(); input++) {
      Span.Role role = new Span.Role(progress, false, plan.outputOf(input));
      plan.inputs()
          .get(input)
          .refs()
          .map(ref -> ref.with(ref.span().with(role)).with(hidden))
          .filter(ref -> ref.live() != null)
          .forEach(segments::add);
    }
  }

  private Hiding hiddenByInputs() {
    return plan.inputs().stream()
        .flatMap(Run::refs)
        .map(ref -> ref.contents().hiding())
        .reduce(Hiding.NOTHING, Hiding::and);
  }
}
