package keystone.bench.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Period;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Outcome;
import keystone.bench.workload.Schedule;

/** What the database should hold: the generated graph and every write sent to it since. */
public final class Model {
  private record Use(long account, long device, long tsSeconds, Span span) {}

  final FraudGraph graph;
  final Adjacency transfers;
  final Adjacency devices;
  final Adjacency users;
  final Flags flags;
  private final Expiries expiries = new Expiries();
  private final List<Use> unsettledUses = new ArrayList<>();
  private int latestWriteSeconds = Period.END_SECONDS;

  public Model(FraudGraph graph) {
    this.graph = graph;
    this.transfers = new Adjacency(graph.spec().accounts(), graph::transfersFrom, expiries);
    this.devices = new Adjacency(graph.spec().accounts(), graph::devicesOf, expiries);
    this.users = new Adjacency(2 * graph.spec().devices(), graph::usersOf, expiries);
    this.flags = new Flags(graph);
  }

  /** The time on the latest transfer that was sent, or the end of the generated history. */
  public int latestWriteSeconds() {
    return latestWriteSeconds;
  }

  /** Takes in a finished run's writes. Refused ones are left out, so no answer may show them. */
  public void record(List<Schedule> run) {
    forEachPossibleWrite(run, this::apply);
  }

  /** The same for another machine's writes, whose times may be off by so much either way. */
  public void record(List<Schedule> run, long slackNanos) {
    forEachPossibleWrite(
        run, (operation, arguments, span) -> apply(operation, arguments, span.widened(slackNanos)));
  }

  /** What a MERGE did depends on the earlier ones and on the cutoffs, so all must be recorded. */
  void settle() {
    unsettledUses.sort(Comparator.comparingLong(use -> use.span.sentNanos()));
    for (Use use : unsettledUses) {
      devices.merge(use.account, use.device, use.tsSeconds, use.span);
      users.merge(use.device, use.account, use.tsSeconds, use.span);
    }
    unsettledUses.clear();
  }

  interface WriteConsumer<E extends Exception> {
    void accept(Operation operation, long[] arguments, Span span) throws E;
  }

  static <E extends Exception> void forEachPossibleWrite(
      List<Schedule> run, WriteConsumer<E> consumer) throws E {
    long[] arguments = new long[Operation.MAX_PARAMETERS];
    for (Schedule schedule : run) {
      for (int request = 0; request < schedule.size(); request++) {
        boolean answered = schedule.outcome(request) == Outcome.ANSWERED;
        if (schedule.operation(request).writes()
            && (answered || schedule.outcome(request) == Outcome.UNKNOWN)) {
          schedule.copyArguments(request, arguments);
          long doneNanos = answered ? schedule.doneNanos(request) : Span.NEVER;
          consumer.accept(
              schedule.operation(request),
              arguments,
              new Span(schedule.sentNanos(request), doneNanos));
        }
      }
    }
  }

  void apply(Operation operation, long[] arguments, Span span) {
    if (operation == Operation.EXPIRE) {
      expiries.add(arguments[0], span);
      return;
    }
    long account = graph.accountOf(arguments[0]);
    switch (operation) {
      case ADD_TRANSFER -> {
        transfers.add(account, graph.accountOf(arguments[1]), arguments[2], arguments[3], span);
        latestWriteSeconds = Math.max(latestWriteSeconds, (int) arguments[2]);
      }
      case SET_FLAGGED -> flags.set(account, arguments[1] == 1, span);
      case DELETE_TRANSFER ->
          transfers.delete(account, graph.accountOf(arguments[1]), arguments[2], span);
      case USE_DEVICE ->
          unsettledUses.add(new Use(account, graph.deviceOf(arguments[1]), arguments[2], span));
      case SET_RISK -> {} // No traversal reads it.
      default -> throw new IllegalArgumentException(operation + " is not a write");
    }
  }
}
