package keystone.sim.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.sim.check.CommitOrder.Commit;
import keystone.sim.workload.Graph;
import keystone.sim.workload.History;

/**
 * Replays the committed operations in order on a plain graph, and requires each answer to be
 * exactly that graph's at the answer's version, and each reply to a write to be true.
 */
public final class HistoryCheck {
  private HistoryCheck() {}

  public static void run(History history, List<Commit> commits) {
    checkReplies(history, commits);
    Graph graph = new Graph();
    ArrayDeque<Commit> future = new ArrayDeque<>(commits);
    for (History.Answer answer :
        history.answers().stream()
            .sorted(Comparator.comparingLong(History.Answer::version))
            .toList()) {
      advance(graph, future, answer.version(), history);
      List<String> expected = answer.question().answer(graph);
      if (!expected.equals(answer.rows())) {
        throw new AssertionError(
            "%s at version %d lacks %s and should not have %s (%d rows, expected %d)"
                .formatted(
                    answer.question(),
                    answer.version(),
                    minus(expected, answer.rows()),
                    minus(answer.rows(), expected),
                    answer.rows().size(),
                    expected.size()));
      }
    }
    advance(graph, future, Long.MAX_VALUE, history);
    checkWhatWritesRead(history, commits);
    checkSeats(history, commits);
  }

  /**
   * Seats are never shared while the constraint is ready, and each clash that was reported is real.
   */
  private static void checkSeats(History history, List<Commit> commits) {
    List<History.Clash> open = new ArrayList<>(history.clashes());
    replay(
        history,
        commits,
        (graph, from, until) -> {
          open.removeIf(clash ->
              clash.floor() < until
                  && clash.ceiling() >= from
                  && (clash.write() == null
                      ? graph.hasSharedSeat()
                      : clash.write().couldClash(graph)));
          if (graph.hasSharedSeat()
              && history.readyVersions().stream()
                  .anyMatch(ready -> ready >= from && ready < until)) {
            throw new AssertionError(
                "two members share a seat at version " + from + ", under a unique constraint");
          }
        });
    if (!open.isEmpty()) {
      throw new AssertionError(open.getFirst() + " is true of no version that it could have read");
    }
  }

  /**
   * Looks at the graph as it is from one version until just before another. If the two are equal,
   * it is as only the next statement of that version's group saw it.
   */
  private interface Stretch {
    void visit(Graph graph, long from, long until);
  }

  private static void replay(History history, List<Commit> commits, Stretch each) {
    Graph graph = new Graph();
    ArrayDeque<Commit> future = new ArrayDeque<>(commits);
    long from = 0;
    while (!future.isEmpty()) {
      long until = future.getFirst().version();
      each.visit(graph, from, until);
      while (!future.isEmpty() && future.getFirst().version() == until) {
        Commit commit = future.removeFirst();
        Objects.requireNonNull(history.writes().get(commit.operation())).applyTo(graph);
        if (!future.isEmpty() && future.getFirst().id().equals(commit.id())) {
          each.visit(graph, until, until);
        }
      }
      from = until;
    }
    each.visit(graph, from, Long.MAX_VALUE);
  }

  /** A write must have read a version that holds every write acknowledged before it began. */
  private static void checkWhatWritesRead(History history, List<Commit> commits) {
    List<History.Reply> open = new ArrayList<>(history.replies());
    replay(
        history,
        commits,
        (graph, from, until) ->
            open.removeIf(reply ->
                reply.floor() < until
                    && reply.ceiling() >= from
                    && reply.write().couldReply(graph, reply.changed(), reply.saw())));
    if (!open.isEmpty()) {
      throw new AssertionError(open.getFirst() + " is true of no version that it could have read");
    }
  }

  private static void checkReplies(History history, List<Commit> commits) {
    Map<Long, Long> versions = new HashMap<>();
    for (Commit commit : commits) {
      if (versions.put(commit.operation(), commit.version()) != null) {
        throw new AssertionError(history.writes().get(commit.operation()) + " committed twice");
      }
      String told = history.denied().get(commit.operation());
      if (told != null) {
        throw new AssertionError(
            history.writes().get(commit.operation())
                + " committed, but its client was told "
                + told);
      }
    }
    for (long operation : history.foundApplied()) {
      if (!versions.containsKey(operation)) {
        throw new AssertionError(
            history.writes().get(operation) + " was said to have been applied");
      }
    }
    history
        .acknowledged()
        .forEach((operation, version) -> {
          if (!version.equals(versions.get(operation))) {
            throw new AssertionError(
                history.writes().get(operation)
                    + " was acknowledged at version "
                    + version
                    + ", but the log has "
                    + versions.get(operation));
          }
        });
  }

  private static void advance(
      Graph graph, ArrayDeque<Commit> future, long version, History history) {
    while (!future.isEmpty() && future.getFirst().version() <= version) {
      Objects.requireNonNull(history.writes().get(future.removeFirst().operation())).applyTo(graph);
    }
  }

  private static List<String> minus(List<String> rows, List<String> others) {
    return rows.stream().filter(row -> !others.contains(row)).toList();
  }
}
