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
  }

  /** A write must have read a version that holds every write acknowledged before it began. */
  private static void checkWhatWritesRead(History history, List<Commit> commits) {
    Graph graph = new Graph();
    ArrayDeque<Commit> future = new ArrayDeque<>(commits);
    List<History.Reply> open = new ArrayList<>(history.replies());
    for (long version = 0; ; ) {
      long from = version;
      long until = future.isEmpty() ? Long.MAX_VALUE : future.getFirst().version();
      open.removeIf(reply ->
          reply.floor() < until
              && reply.ceiling() >= from
              && reply.write().couldReply(graph, reply.changed(), reply.saw()));
      if (future.isEmpty()) {
        break;
      }
      version = until;
      advance(graph, future, version, history);
    }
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
