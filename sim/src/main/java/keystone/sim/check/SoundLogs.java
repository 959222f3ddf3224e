package keystone.sim.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import keystone.directory.state.DirectoryState;
import keystone.model.TransactionId;
import keystone.node.log.PartitionLog;
import keystone.node.primary.Primary;
import keystone.node.replica.Copy;
import keystone.wire.Message;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.Placement;
import keystone.wire.storage.AppendReply;

/**
 * What in-sync copies believe about their logs is true: what one calls replicated, all have;
 * nothing pending could commit inside a flush; the primary's manifest names only objects that
 * exist; no copy goes back to an epoch that it has left; and a primary finds nothing replicated
 * short of a record of its own term.
 */
final class SoundLogs {
  private final RunningNodes nodes;
  private final Map<Acceptor, Long> acceptedEpochs = new HashMap<>();

  private final Map<Primary, Long> inheritedIndexes = new HashMap<>();

  private final Map<Copy.Pending, Long> firstSeenVersions = new WeakHashMap<>();
  private final List<Decisions.Batch> commits = new ArrayList<>();
  private long version;

  private record Acceptor(long process, int partition, int serial) {}

  SoundLogs(RunningNodes nodes) {
    this.nodes = nodes;
  }

  void onSend(Message message) {
    if (message instanceof AppendReply reply) {
      for (AppendReply.Entry entry : reply.entries()) {
        Acceptor acceptor = new Acceptor(reply.process(), entry.partition(), entry.serial());
        if (acceptedEpochs.merge(acceptor, entry.epoch(), Math::max) > entry.epoch()) {
          throw new AssertionError(entry + " was accepted after a later epoch");
        }
      }
    }
  }

  /** Call it after each entry of the directory's log. */
  void onEntry(DirectoryState truth) {
    version = truth.version();
    truth.sessions().decisions().batches().stream()
        .filter(batch -> batch.version() == version)
        .forEach(commits::add);
  }

  void check(ClusterImage image, Supplier<List<String>> objects) {
    Set<String> existing = Set.copyOf(objects.get());
    for (Placement placement : image.placements()) {
      List<RunningNodes.Member> members = nodes.members(image, placement.partition());
      for (RunningNodes.Member member : members) {
        Copy copy = member.copy();
        if (copy != null) {
          members.forEach(other -> requireReplicated(member, copy, other));
          requireNothingPendingInFlush(member, copy);
          requireOwnTerm(member, copy);
          if (member.id().equals(placement.primary())
              && !existing.containsAll(copy.latestManifest().objectNames())) {
            throw new AssertionError("the manifest of " + member + " names a deleted object");
          }
        }
      }
    }
  }

  private static void requireReplicated(
      RunningNodes.Member member, Copy copy, RunningNodes.Member other) {
    long index = Math.max(copy.replicatedIndex(), copy.log().baseIndex());
    PartitionLog log = other.log();
    if (log.baseIndex() < index && !log.has(index, copy.log().termAt(index))) {
      throw new AssertionError(
          member + " takes record " + index + " as replicated, but " + other + " lacks it");
    }
  }

  private void requireOwnTerm(RunningNodes.Member member, Copy copy) {
    Primary primary = member.running().node().primaries().get(member.partition());
    long index = copy.replicatedIndex();
    if (primary != null
        && index > inheritedIndexes.computeIfAbsent(primary, _ -> index)
        && copy.log().termAt(index) != primary.term()) {
      throw new AssertionError(member + " takes an inherited record, " + index + ", as replicated");
    }
  }

  /**
   * A transaction commits after its snapshot. One that a flush has overtaken (W2) also commits
   * after it was prepared, unless that was the repeat of one which had committed before.
   */
  private void requireNothingPendingInFlush(RunningNodes.Member member, Copy copy) {
    long flushed = copy.latestManifest().version();
    copy.pending()
        .forEach((id, pending) -> {
          long seenAt = firstSeenVersions.computeIfAbsent(pending, _ -> version);
          if (pending.snapshot() < flushed && (seenAt < flushed || isCommittedBy(id, flushed))) {
            throw new AssertionError(
                "%s is flushed through %d, but %s is pending from %d"
                    .formatted(member, flushed, id, pending.snapshot()));
          }
        });
  }

  private boolean isCommittedBy(TransactionId id, long last) {
    return commits.stream()
        .anyMatch(batch ->
            batch.version() <= last
                && batch.session() == id.session()
                && batch.sequences().contains(id.sequence()));
  }
}
