package keystone.node.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.model.change.UsedKeys;
import keystone.node.history.RowFitting.Origin;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * Gives rebuilt partitions the idempotency keys of the transactions that the others or the
 * directory have kept, and the revocations of the transactions that they keep nothing of (Q6, Q9).
 * Its methods block the calling fiber.
 */
final class KeyMending {
  private static final int CHANGES_A_FLUSH = 10_000;

  private final LostPartitions lost;
  private final long nowMillis;
  private final List<Change> unflushed = new ArrayList<>();

  /** By their records, the transactions that have a witness. */
  private final Map<VertexId, Remains> remains = new LinkedHashMap<>();

  /** The kept records that list a lost partition. */
  private final Map<VertexId, KeyUse> harmed = new LinkedHashMap<>();

  private @Nullable Share share;
  private boolean wasWitness;

  /** A partition's share of a commit, and the transactions of its latest witnesses. */
  private record Share(int partition, TransactionId id, List<Remains> owners) {}

  /** What is left of a transaction. */
  private static final class Remains {
    final VertexId record;

    /** Those that have a witness of it, or are given one. */
    final BitSet partitions = new BitSet();

    /** The pairs of a lost and a kept partition between which it has a mended half. */
    final Set<List<Integer>> mended = new HashSet<>();

    boolean revocable = true;

    Remains(VertexId record) {
      this.record = record;
    }
  }

  KeyMending(LostPartitions lost, long nowMillis) {
    this.lost = lost;
    this.nowMillis = nowMillis;
  }

  /** Stores what the directory has kept since the point. It comes before any commit. */
  void restore(List<HistoryState.KeptKey> kept, long point) {
    Map<VertexId, Change> latest = new LinkedHashMap<>();
    for (HistoryState.KeptKey each : kept) {
      VertexId record = each.key().record();
      if (each.version() > point && lost.hold(record)) {
        latest.put(record, new Change.PutVertex(record, each.key().row()));
      }
    }
    unflushed.addAll(latest.values());
    flush();
  }

  /** Frees the keys of those builds whose revocations belong here (W30). */
  void revoke(List<KeyUse.Build> builds) {
    builds.stream()
        .filter(build -> lost.hold(build.revocation()))
        .forEach(build -> add(build.revoking(nowMillis)));
  }

  /** Takes each of the other partitions' commits in order. */
  void follow(ChangeFile.Part part) {
    if (share == null || share.partition != part.partition() || !share.id.equals(part.id())) {
      share = new Share(part.partition(), part.id(), new ArrayList<>());
    }
    List<Remains> owners = share.owners;
    for (Change change : part.changes()) {
      VertexId record = UsedKeys.witnessedBy(change);
      // In a group's share, each statement's witnesses come before its edges (W40).
      if (change instanceof Change.Capture || (record != null && !wasWitness)) {
        owners.clear();
      }
      wasWitness = record != null;
      if (record != null) {
        Remains left = remains.computeIfAbsent(record, Remains::new);
        left.partitions.set(part.partition());
        left.revocable &= UsedKeys.isRevocable(change);
        owners.add(left);
      } else if (change instanceof Change.PutVertex put && UsedKeys.storesRecord(put)) {
        KeyUse use = KeyUse.of(put.properties());
        if (use.written().stream().anyMatch(lost::include)) {
          harmed.put(put.vertex(), use);
        }
      } else if (change instanceof Change.EdgeChange half) {
        owners.forEach(owner -> witnessAt(half.far(), half.vertex(), owner));
      } else if (change instanceof Change.HoldPair ends && LostPartitions.isOfRebuild(part)) {
        owners.forEach(owner -> witnessAt(ends.far(), ends.vertex(), owner));
      }
    }
  }

  /** Call it after the last commit. */
  void finish() {
    remains.values().stream().filter(left -> lost.hold(left.record)).forEach(this::remake);
    harmed.forEach(this::revokeWhereGone);
    flush();
  }

  /**
   * After a further loss, a mended half may be all that is left of its transaction. It is committed
   * apart from its witness, so a hold of its two ends stands for it there (Q9).
   */
  private void witnessAt(VertexId end, VertexId keptEnd, Remains left) {
    int partition = lost.partitionOf(end);
    if (lost.include(partition) && left.mended.add(List.of(partition, lost.partitionOf(keptEnd)))) {
      left.partitions.set(partition);
      add(
          UsedKeys.witness(end, left.record, left.revocable),
          new Change.HoldPair(end, 0, keptEnd, false));
    }
  }

  private void remake(Remains left) {
    List<Integer> written = left.revocable ? left.partitions.stream().boxed().toList() : List.of();
    KeyUse use = new KeyUse(nowMillis, lost.partitionCount(), written, null);
    add(new Change.PutVertex(left.record, use.row()));
  }

  private void revokeWhereGone(VertexId record, KeyUse use) {
    Remains left = remains.get(record);
    for (int partition : use.written()) {
      if (lost.include(partition) && (left == null || !left.partitions.get(partition))) {
        add(new Change.PutVertex(use.revocationIn(partition, record), KeyUse.at(nowMillis).row()));
      }
    }
  }

  private void add(Change... together) {
    Collections.addAll(unflushed, together);
    if (unflushed.size() >= CHANGES_A_FLUSH) {
      flush();
    }
  }

  private void flush() {
    if (!unflushed.isEmpty()) {
      lost.commit(Origin.TAIL, new ArrayList<>(unflushed));
      unflushed.clear();
    }
  }
}
