package keystone.node.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.model.change.UsedKeys;
import keystone.model.io.Level;
import keystone.store.history.RestorePoint;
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
  private final RestorePoint point;
  private final long nowMillis;
  private final Set<Change> unflushed = new LinkedHashSet<>();
  private final Set<VertexId> ofCommands = new HashSet<>();

  /** By their records, the transactions that have a witness. */
  private final Map<VertexId, Remains> remains = new LinkedHashMap<>();

  /** The kept records that list a lost partition. */
  private final Map<VertexId, KeyUse> harmed = new LinkedHashMap<>();

  /** For each kept partition, a far end in each lost one of the halves that rebuilds gave it. */
  private final Map<Integer, Map<Integer, VertexId>> mendedEnds = new HashMap<>();

  private @Nullable Share share;
  private boolean wasWitness;

  /** The last that had a witness. */
  private record Share(TransactionId id, Set<VertexId> records) {}

  /** What is left of a transaction. */
  private static final class Remains {
    /** Those that have a witness of it, or are given one. */
    final BitSet partitions = new BitSet();

    /** Those that have theirs from an earlier rebuild. */
    final BitSet mended = new BitSet();

    /** Of its commit, or 0 if only rebuilds' witnesses are left. */
    long version;
  }

  KeyMending(LostPartitions lost, RestorePoint point, long nowMillis) {
    this.lost = lost;
    this.point = point;
    this.nowMillis = nowMillis;
  }

  /** Stores what the directory has kept since the point. It comes before any commit. */
  void restore(List<HistoryState.KeptKey> kept) {
    Map<VertexId, Change> latest = new LinkedHashMap<>();
    for (HistoryState.KeptKey each : kept) {
      VertexId record = each.key().record();
      if (each.version() > point.version() && lost.hold(record)) {
        latest.put(record, new Change.PutVertex(record, each.key().row()));
      }
    }
    ofCommands.addAll(latest.keySet());
    unflushed.addAll(latest.values());
    flush();
  }

  /** Takes each of the other partitions' commits in order. */
  void follow(ChangeFile.Part part) {
    for (Change change : part.changes()) {
      VertexId record = UsedKeys.witnessedBy(change);
      boolean followsWitness = wasWitness;
      wasWitness = record != null;
      if (record != null) {
        // In a group's share, each statement's witnesses come before its edges (W40).
        if (share == null || !share.id.equals(part.id()) || !followsWitness) {
          share = new Share(part.id(), new LinkedHashSet<>());
        }
        share.records.add(record);
        noteWitness(record, part);
      } else if (change instanceof Change.Capture) {
        share = null;
      } else if (change instanceof Change.PutVertex put && UsedKeys.storesRecord(put)) {
        KeyUse use = KeyUse.of(put.properties());
        if (use.written().stream().anyMatch(lost::include)) {
          harmed.put(put.vertex(), use);
        }
      } else if (change instanceof Change.EdgeChange half && lost.hold(half.far())) {
        if (LostPartitions.isOfRebuild(part)) {
          mendedEnds
              .computeIfAbsent(part.partition(), _ -> new TreeMap<>())
              .putIfAbsent(lost.partitionOf(half.far()), half.far());
        } else if (share != null && share.id.equals(part.id())) {
          share.records.forEach(each -> witnessAt(half.far(), each));
        }
      }
    }
  }

  /** Call it after the last commit. */
  void finish() {
    remains.forEach((record, left) -> {
      // A rebuild's halves do not tell their transactions, so any of them may be this one's.
      left.mended.stream()
          .forEach(partition ->
              mendedEnds
                  .getOrDefault(partition, Map.of())
                  .values()
                  .forEach(end -> witnessAt(end, record)));
      if (lost.hold(record)) {
        add(new Change.PutVertex(record, remade(record, left).row()));
      }
    });
    harmed.forEach(this::revokeWhereGone);
    flush();
  }

  private void noteWitness(VertexId record, ChangeFile.Part part) {
    Remains left = remains.computeIfAbsent(record, _ -> new Remains());
    left.partitions.set(part.partition());
    if (LostPartitions.isOfRebuild(part)) {
      left.mended.set(part.partition());
    } else if (left.version == 0 || part.version() < left.version) {
      left.version = part.version();
    }
  }

  /** After a further loss, a mended half may be all that is left of its transaction. */
  private void witnessAt(VertexId end, VertexId record) {
    if (!remainsIn(lost.partitionOf(end), record)) {
      requireNonNull(remains.get(record)).partitions.set(lost.partitionOf(end));
      add(UsedKeys.witness(end, record));
    }
  }

  private boolean remainsIn(int partition, VertexId record) {
    Remains left = remains.get(record);
    return left != null && left.partitions.get(partition);
  }

  /** Below level 3, the directory does not tell which transactions changed the catalog. */
  private KeyUse remade(VertexId record, Remains left) {
    if (point.level() < Level.THIRD.number() || ofCommands.contains(record) || left.version == 0) {
      return KeyUse.at(nowMillis);
    }
    List<Integer> written = left.partitions.stream().boxed().toList();
    return new KeyUse(nowMillis, lost.partitionCount(), written, null, left.version);
  }

  private void revokeWhereGone(VertexId record, KeyUse use) {
    // The archive may have a transaction, and not yet the record that a rebuild made for it.
    if (use.earlierVersion() != 0 && use.earlierVersion() <= point.version()) {
      return;
    }
    for (int partition : use.written()) {
      if (lost.include(partition) && !remainsIn(partition, record)) {
        add(new Change.PutVertex(use.revocationIn(partition, record), KeyUse.at(nowMillis).row()));
      }
    }
  }

  private void add(Change change) {
    unflushed.add(change);
    if (unflushed.size() >= CHANGES_A_FLUSH) {
      flush();
    }
  }

  private void flush() {
    if (!unflushed.isEmpty()) {
      lost.commit(new ArrayList<>(unflushed));
      unflushed.clear();
    }
  }
}
