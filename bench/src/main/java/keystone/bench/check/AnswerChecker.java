package keystone.bench.check;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Outcome;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * Checks every answer of a finished run: it must lie between the model's answers for the writes
 * that it had to see and for those that it could have seen.
 */
public final class AnswerChecker {
  private static final int REQUESTS_PER_TASK = 4_096;

  private final Model model;
  private final Traversals smallest;
  private final Traversals largest;
  private long exact;

  private AnswerChecker(Model model) {
    this.model = model;
    this.smallest = new Traversals(model);
    this.largest = new Traversals(model);
  }

  /** Checks one stream's answers on all cores. The model must hold the run's writes already. */
  public static Verdict check(Model model, List<Schedule> run, Traffic stream) {
    model.settle();
    Verdict verdict = Verdict.NONE;
    for (Schedule schedule : run) {
      verdict =
          verdict.plus(
              IntStream.range(0, Math.ceilDiv(schedule.size(), REQUESTS_PER_TASK))
                  .parallel()
                  .mapToObj(task ->
                      new AnswerChecker(model)
                          .checkFrom(task * REQUESTS_PER_TASK, schedule, stream))
                  .reduce(Verdict.NONE, Verdict::plus));
    }
    return verdict;
  }

  private Verdict checkFrom(int first, Schedule schedule, Traffic stream) {
    long checked = 0;
    long wrong = 0;
    List<String> examples = new ArrayList<>();
    int end = Math.min(schedule.size(), first + REQUESTS_PER_TASK);
    for (int request = first; request < end; request++) {
      if (schedule.traffic(request) != stream || schedule.outcome(request) != Outcome.ANSWERED) {
        continue;
      }
      checked++;
      String fault = faultIn(schedule, request);
      if (fault != null && wrong++ < Verdict.MAX_EXAMPLES) {
        examples.add(
            "%s of account %d, due at %.3f s, gave %s: %s"
                .formatted(
                    schedule.operation(request).label(),
                    schedule.argument(request, 0),
                    schedule.dueNanos(request) / 1e9,
                    schedule.answer(request),
                    fault));
      }
    }
    return new Verdict(
        checked, exact, wrong, smallest.verticesRead(), smallest.edgesRead(), examples);
  }

  private @Nullable String faultIn(Schedule schedule, int request) {
    Operation operation = schedule.operation(request);
    long account = model.graph.accountOf(schedule.argument(request, 0));
    // An operation with no window leaves this argument zero.
    long since = schedule.argument(request, 1);
    LongList answer = schedule.answer(request);
    Span read = new Span(schedule.sentNanos(request), schedule.doneNanos(request));
    View low = View.smallest(read);
    View high = View.largest(read);
    if (operation == Operation.TOP_PAYEES) {
      Long2LongMap least = smallest.payeeTotals(low, account, since);
      return Bounds.faultInTop(
          answer, least, settled(low) ? least : largest.payeeTotals(high, account, since));
    }
    long[] least = counts(smallest, low, operation, account, since);
    return Bounds.faultInCounts(
        answer, least, settled(low) ? least : counts(largest, high, operation, account, since));
  }

  private boolean settled(View traversed) {
    exact += traversed.metConcurrentWrite() ? 0 : 1;
    return !traversed.metConcurrentWrite();
  }

  private static long[] counts(
      Traversals traversals, View view, Operation operation, long account, long since) {
    return switch (operation) {
      case SHARED_DEVICES, RECENT_SHARED_DEVICES -> traversals.sharedDevices(view, account, since);
      case REACH, RECENT_REACH -> new long[] {traversals.reach(view, account, since)};
      case RINGS, RECENT_RINGS -> new long[] {traversals.rings(view, account, since)};
      default -> throw new IllegalArgumentException(operation + " does not return counts");
    };
  }
}
