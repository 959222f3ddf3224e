package keystone.sim.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import keystone.model.TransactionId;
import keystone.wire.Message;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;

/**
 * Persist first, then publish: a transaction commits only after each of its partitions has said
 * that every part is prepared, and every outcome that is sent agrees with the directory's log.
 */
public final class PreparedBeforeCommit {
  private final Map<TransactionId, Set<Part>> asked = new HashMap<>();
  private final Map<TransactionId, Set<Part>> prepared = new HashMap<>();
  private final Map<TransactionId, Long> committedAt = new HashMap<>();
  private final Set<TransactionId> undecided = new TreeSet<>();
  private final Set<TransactionId> toldAborted = new TreeSet<>();

  private record Part(int partition, int number) {}

  public void onSend(Message message) {
    switch (message) {
      case Prepare prepare -> {
        if (!asked.containsKey(prepare.id())) {
          undecided.add(prepare.id());
        }
        asked
            .computeIfAbsent(prepare.id(), _ -> new HashSet<>())
            .add(new Part(prepare.partition(), prepare.part().number()));
      }
      case PrepareReply reply when reply.status() == PrepareReply.Status.PREPARED ->
          prepared
              .computeIfAbsent(reply.id(), _ -> new HashSet<>())
              .add(new Part(reply.partition(), reply.part()));
      case Outcome outcome -> {
        if (outcome.version() != committedAt.getOrDefault(outcome.id(), Outcome.ABORTED)) {
          throw new AssertionError(
              outcome + " was sent, but the log has " + committedAt.get(outcome.id()));
        }
        if (outcome.version() == Outcome.ABORTED) {
          toldAborted.add(outcome.id());
        }
      }
      default -> {}
    }
  }

  /** Call it after each entry of the log, with a lookup that gives 0 for "not committed". */
  void onEntry(ToLongFunction<TransactionId> commitVersion) {
    for (Iterator<TransactionId> ids = undecided.iterator(); ids.hasNext(); ) {
      TransactionId id = ids.next();
      long version = commitVersion.applyAsLong(id);
      if (version > 0) {
        ids.remove();
        onCommit(id, version);
      }
    }
  }

  private void onCommit(TransactionId id, long version) {
    committedAt.put(id, version);
    Set<Part> ready = prepared.getOrDefault(id, Set.of());
    if (!ready.containsAll(asked.getOrDefault(id, Set.of())) || toldAborted.contains(id)) {
      throw new AssertionError(
          id
              + " committed with "
              + ready
              + " of "
              + asked.get(id)
              + " prepared; aborted: "
              + toldAborted.contains(id));
    }
  }
}
