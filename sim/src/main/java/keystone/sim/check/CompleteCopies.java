package keystone.sim.check;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import keystone.directory.state.DirectoryState;
import keystone.model.TransactionId;
import keystone.wire.Message;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.Placement;
import keystone.wire.storage.Prepare;

/**
 * Any in-sync copy could answer rightly, whether or not a query happens to ask it: it holds every
 * committed transaction, flushed, or applied at the right version, or pending while the directory
 * still has the decision. And no expired session commits.
 */
final class CompleteCopies {
  private final RunningNodes nodes;
  // How many parts each partition was sent.
  private final Map<TransactionId, Map<Integer, Integer>> participants = new HashMap<>();
  // Dead ones stay here too, in case one commits after all.
  private final Set<TransactionId> open = new LinkedHashSet<>();
  private final Map<TransactionId, Long> unfinished = new LinkedHashMap<>();
  private final Map<Integer, NavigableMap<Long, Set<TransactionId>>> commits = new HashMap<>();

  CompleteCopies(RunningNodes nodes) {
    this.nodes = nodes;
  }

  void onSend(Message message) {
    if (message instanceof Prepare prepare) {
      if (!participants.containsKey(prepare.id())) {
        open.add(prepare.id());
      }
      participants
          .computeIfAbsent(prepare.id(), _ -> new TreeMap<>())
          .merge(prepare.partition(), prepare.part().number() + 1, Math::max);
    }
  }

  /** Looks at the partitions that the entry moved, committed to, or forgot a decision of. */
  void onEntry(ClusterImage before, DirectoryState truth) {
    Decisions decisions = truth.sessions().decisions();
    Set<Integer> touched = new TreeSet<>();
    unfinished
        .keySet()
        .removeIf(id -> {
          boolean forgotten = decisions.commitVersion(id) == 0;
          touched.addAll(forgotten ? partitionsOf(id) : Set.of());
          return forgotten;
        });
    for (Iterator<TransactionId> ids = open.iterator(); ids.hasNext(); ) {
      TransactionId id = ids.next();
      long fate = truth.sessions().fate(id);
      if (fate > 0) {
        committed(id, fate, before);
        touched.addAll(partitionsOf(id));
        ids.remove();
      }
    }
    for (Placement placement : truth.image().placements()) {
      if (placement.changedAt() == truth.version() || touched.contains(placement.partition())) {
        nodes.members(truth.image(), placement.partition()).forEach(this::check);
      }
    }
  }

  private void committed(TransactionId id, long version, ClusterImage before) {
    if (before.expiredSessions().contains(id.session())) {
      throw new AssertionError(id + " committed after its session had expired");
    }
    unfinished.put(id, version);
    for (int partition : partitionsOf(id)) {
      commits
          .computeIfAbsent(partition, _ -> new TreeMap<>())
          .computeIfAbsent(version, _ -> new TreeSet<>())
          .add(id);
    }
  }

  private void check(RunningNodes.Member member) {
    Holdings held = Holdings.of(member.log());
    commits
        .getOrDefault(member.partition(), new TreeMap<>())
        .tailMap(held.flushedVersion(), false)
        .forEach((version, ids) -> ids.forEach(id -> require(member, held, id, version)));
  }

  private void require(RunningNodes.Member member, Holdings held, TransactionId id, Long version) {
    boolean pending = held.pending().contains(id);
    if (pending ? !unfinished.containsKey(id) : !version.equals(held.applied().get(id))) {
      throw new AssertionError(
          "%s is in sync, but %s %s, which committed at %d"
              .formatted(
                  member, pending ? "can no longer learn the fate of" : "lacks", id, version));
    }
    if (held.partsOf(id)
        != participants.getOrDefault(id, Map.of()).getOrDefault(member.partition(), 0)) {
      throw new AssertionError(member + " is in sync, but lacks a part of " + id);
    }
  }

  private Set<Integer> partitionsOf(TransactionId id) {
    return participants.getOrDefault(id, Map.of()).keySet();
  }
}
