package keystone.node.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.model.change.UsedKeys;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * Gives rebuilt partitions the idempotency keys of the transactions that the others or the
 * directory have kept, and the revocations of the keys whose transactions are wholly lost (Q6). Its
 * methods block the calling fiber.
 */
final class KeyMending {
  private static final int CHANGES_A_FLUSH = 10_000;

  private final LostPartitions lost;
  private final long nowMillis;
  private final Set<Change> unflushed = new LinkedHashSet<>();
  private @Nullable Share share;
  private boolean wasWitness;

  /** The last that had a witness, with the lost partitions that have been given one for it. */
  private record Share(TransactionId id, Set<VertexId> records, BitSet witnesses) {}

  KeyMending(LostPartitions lost, long nowMillis) {
    this.lost = lost;
    this.nowMillis = nowMillis;
  }

  /** Stores what the directory has kept since this version. It comes before any commit. */
  void restore(List<HistoryState.KeptKey> kept, long since) {
    Map<VertexId, Change> latest = new LinkedHashMap<>();
    for (HistoryState.KeptKey each : kept) {
      VertexId record = each.key().record();
      if (each.version() > since && lost.hold(record)) {
        latest.put(record, new Change.PutVertex(record, each.key().row()));
      }
    }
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
          share = new Share(part.id(), new LinkedHashSet<>(), new BitSet());
        }
        share.records.add(record);
        if (lost.hold(record)) {
          store(record);
        }
      } else if (change instanceof Change.Capture) {
        share = null;
      } else if (change instanceof Change.PutVertex put && UsedKeys.storesRecord(put)) {
        revokeIfLost(put.vertex(), KeyUse.of(put.properties()));
      } else if (share != null
          && share.id.equals(part.id())
          && change instanceof Change.EdgeChange half) {
        witnessAt(half.far(), share);
      }
    }
    if (unflushed.size() >= CHANGES_A_FLUSH) {
      flush();
    }
  }

  /** Call it once more after the last commit. */
  void flush() {
    if (!unflushed.isEmpty()) {
      lost.commit(new ArrayList<>(unflushed));
      unflushed.clear();
    }
  }

  /** After a further loss, a mended half may be all that is left of its transaction. */
  private void witnessAt(VertexId end, Share of) {
    if (lost.hold(end) && !of.witnesses.get(lost.partitionOf(end))) {
      of.witnesses.set(lost.partitionOf(end));
      of.records.forEach(record -> unflushed.add(UsedKeys.witness(end, record)));
    }
  }

  private void revokeIfLost(VertexId record, KeyUse use) {
    if (!use.written().isEmpty() && use.written().stream().allMatch(lost::include)) {
      store(requireNonNull(use.revocation(record)));
    }
  }

  private void store(VertexId record) {
    unflushed.add(new Change.PutVertex(record, KeyUse.at(nowMillis).row()));
  }
}
