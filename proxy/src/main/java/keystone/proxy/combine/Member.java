package keystone.proxy.combine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import keystone.model.KeystoneException;
import keystone.model.change.Change;
import keystone.proxy.attempt.SharedRows;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import org.jspecify.annotations.Nullable;

/**
 * A statement in the line for a row, and then in a group. The group's fiber gives it orders, which
 * it carries out on its own fiber, with its own rights, deadline and meter.
 */
public final class Member {
  /** The statement's side. Either method may block. */
  public interface Work {
    /** Runs the statement, and shows its client nothing. Any earlier run is void. */
    Layer run(Snapshot snapshot, SharedRows rows);

    /** Throws unless its user may still do all that the run has done. */
    void reviewRights();
  }

  /** How a statement's time in a group has ended. */
  public sealed interface Ending extends Order {
    /** Its latest run stands, at this version. */
    record Done(long version) implements Ending {}

    /** Nothing of it was applied, and it must run in no group again. */
    record Alone() implements Ending {}

    /** It fails, or is tried again, as if it had met this by itself. */
    record Failed(RuntimeException failure) implements Ending {}
  }

  sealed interface Order {
    record Run(Snapshot snapshot, SharedRows rows) implements Order {}

    record Review() implements Order {}
  }

  final Lifeline lifeline;

  /** Those that it prepared when it lost, which tell the rows that it will need. */
  final List<Change> expected;

  private final Work work;
  private @Nullable Order order;
  private @Nullable Layer layer;
  private Runnable onReply = () -> {};
  private boolean isBusy;
  private boolean hasLeft;

  public Member(Lifeline lifeline, List<Change> expected, Work work) {
    this.lifeline = lifeline;
    this.expected = expected;
    this.work = work;
  }

  /** Follows orders until the last. It throws the statement's own termination or loss of rights. */
  Ending serve() {
    try {
      lifeline.awaitCluster(
          Stage.CONTENTION, () -> order != null, "other transactions that change the same data");
      while (true) {
        // From here on the group's patience counts, since only it can tell the outcome. As a wait
        // for the cluster, it keeps the connection on the busy loops, whose groups are few.
        if (!lifeline.tryAwaitCluster(Stage.CONTENTION, () -> order != null)) {
          continue;
        }
        Order taken = requireNonNull(order);
        order = null;
        switch (taken) {
          case Ending ending -> {
            return ending;
          }
          case Order.Review() -> work.reviewRights();
          case Order.Run(Snapshot snapshot, SharedRows rows) -> {
            try {
              layer = work.run(snapshot, rows);
            } catch (KeystoneException _) {
              // It may come of writes that never commit, so the statement must meet it alone (W42).
              lifeline.check();
              return new Ending.Alone();
            }
          }
        }
        isBusy = false;
        onReply.run();
      }
    } finally {
      hasLeft = true;
      onReply.run();
    }
  }

  /** Takes the lifeline to wake when it has been carried out. */
  void give(Order next, Lifeline group) {
    order = next;
    isBusy = true;
    onReply = group::wake;
    lifeline.wake();
  }

  void end(Ending ending) {
    if (!hasLeft) {
      hasLeft = true;
      order = ending;
      lifeline.wake();
    }
  }

  boolean hasReplied() {
    return !isBusy || hasLeft;
  }

  /** A terminated one counts at once, though its fiber has yet to notice. */
  boolean hasLeft() {
    return hasLeft || lifeline.isTerminated();
  }

  /** Of its latest run. */
  Layer layer() {
    return requireNonNull(layer);
  }

  boolean hasWritten() {
    return !layer().changes().isEmpty();
  }
}
