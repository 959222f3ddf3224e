package keystone.node.primary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.client.NodeAgent;
import keystone.model.TransactionId;
import keystone.node.replica.Agenda;
import keystone.node.replica.NodeParts;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Verdict;

/**
 * Settles transactions whose proxy has gone quiet, by asking the directory (W6, W8), and tells it
 * when a partition holds nothing more of an expired session (W7). Call it on the node's loop only.
 */
public final class Stragglers {
  private static final int INQUIRE_EVERY_TICKS = 3;
  private static final int CONFIRM_EVERY_TICKS = 10;
  private static final int MAX_INQUIRIES_A_TICK = 20_000;

  private final Primaries primaries;
  private final NodeAgent agent;
  private final Sweeper sweeper;
  private final Agenda agenda;
  private final long inquireAfterNanos;
  private final long abortAfterNanos;
  private Map<Long, Integer> ticksExpired = Map.of();
  private long ticks;
  private int inquiriesLeft;

  /** Deletes what an expired session uploaded in vain for a partition. */
  public interface Sweeper {
    void request(Primary primary, long session, Runnable onSwept);
  }

  public Stragglers(Primaries primaries, NodeAgent agent, NodeParts node, Sweeper sweeper) {
    this.agenda = node.replicas().agendas().add("inquiries", this::dueAt);
    this.sweeper = sweeper;
    this.primaries = primaries;
    this.agent = agent;
    this.inquireAfterNanos = node.settings().inquireAfter().toNanos();
    this.abortAfterNanos = node.settings().abortAfter().toNanos();
  }

  public void tick(long tickNanos) {
    List<Long> expired = agent.image().expiredSessions();
    Map<Long, Integer> counted = new HashMap<>();
    expired.forEach(session -> counted.put(session, ticksExpired.getOrDefault(session, -1) + 1));
    ticksExpired = counted;
    if (++ticks % INQUIRE_EVERY_TICKS == 0 || counted.containsValue(0)) {
      inquiriesLeft = MAX_INQUIRIES_A_TICK;
      for (int partition : agenda.due()) {
        inquire(primaries.inOffice(partition), INQUIRE_EVERY_TICKS * tickNanos);
      }
    }
    for (long session : expired) {
      if (counted.getOrDefault(session, 0) % CONFIRM_EVERY_TICKS == 2) {
        primaries.forEach(primary -> confirm(primary, session));
      }
    }
  }

  /** "Dead" counts only in the epoch that asked: a later primary may have logged the commit. */
  public void verdict(Verdict verdict) {
    Primary primary = primaries.get(verdict.partition());
    if (primary != null
        && primary.epoch() == verdict.epoch()
        && primary.copy().pending().containsKey(verdict.transaction())) {
      primary.logOutcome(verdict.transaction(), verdict.commitVersion());
    }
  }

  private long dueAt(int partition) {
    Primary primary = primaries.get(partition);
    return Agenda.nowIf(primary != null && !primary.copy().pending().isEmpty());
  }

  private void inquire(Primary primary, long elapsedNanos) {
    if (!primary.mayAct()) {
      return;
    }
    primary
        .copy()
        .pending()
        .forEach((id, pending) -> {
          // It may have arrived just now, so the first step is not counted.
          long ageNanos = pending.age(elapsedNanos) - elapsedNanos;
          boolean due = ageNanos >= inquireAfterNanos || ticksExpired.containsKey(id.session());
          if (due && inquiriesLeft-- > 0) {
            agent.send(
                new PartitionRequest.Inquire(
                    primary.partition(), primary.epoch(), id, ageNanos >= abortAfterNanos));
          }
        });
  }

  private void confirm(Primary primary, long session) {
    // An import may attach the uploads of other sessions than its own, such as this one (C3).
    if (!primary.isEstablished() || primary.copy().hasUnsettledImport()) {
      return;
    }
    for (TransactionId id : primary.copy().pending().keySet()) {
      if (id.session() == session) {
        return;
      }
    }
    long epoch = primary.epoch();
    primary.whenReplicated(replicated -> {
      if (replicated) {
        sweeper.request(
            primary,
            session,
            () ->
                agent.send(new PartitionRequest.ConfirmClean(primary.partition(), epoch, session)));
      }
    });
  }
}
