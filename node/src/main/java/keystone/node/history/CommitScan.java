package keystone.node.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.node.replica.Copy;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangesReply;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transactions in a copy's log that committed in a range of versions (A2). It decodes
 * none of their changes.
 */
final class CommitScan {
  private static final Comparator<Found> IN_ORDER =
      (one, other) ->
          one.version != other.version
              ? Long.compare(one.version, other.version)
              : one.id.compareTo(other.id);
  private static final int PART_HEAD_BYTES = 16;

  private final long after;
  private final int enoughBytes;
  private final Map<TransactionId, Found> open = new LinkedHashMap<>();
  private final List<Found> committed = new ArrayList<>();
  private long through;
  private long highestVersion;
  private long foundBytes;

  private static final class Found {
    final TransactionId id;
    final List<ByteReader> parts = new ArrayList<>(1);
    int sizeBytes;
    long version;

    Found(TransactionId id) {
      this.id = id;
    }
  }

  private CommitScan(long after, long through, int enoughBytes) {
    this.after = after;
    this.through = through;
    this.enoughBytes = enoughBytes;
  }

  /**
   * Call it on the node's loop.
   *
   * @param after at least the version of the copy's manifest
   * @param enoughBytes once it has found this much, it ends at the next whole version
   */
  static ChangesReply.Chunk run(
      Copy copy, long after, long through, Map<TransactionId, Long> verdicts, int enoughBytes) {
    CommitScan scan = new CommitScan(after, through, enoughBytes);
    if (after < through && (copy.commitVersion() > after || !copy.pending().isEmpty())) {
      long lastIndex = copy.log().lastIndex();
      scan.read(
          copy.log()
              .recordsBetween(copy.marks().latest(lastIndex, after).pendingFromIndex(), lastIndex));
    }
    return scan.result(verdicts);
  }

  /** A transaction that is prepared after another's outcome commits later than that one. */
  private void read(Records records) {
    while ((highestVersion < through || !open.isEmpty()) && records.next()) {
      if (records.kind() == RecordKind.PREPARE && highestVersion < through) {
        prepared(records);
      } else if (records.kind() == RecordKind.OUTCOME) {
        ByteReader body = records.body();
        decided(open.remove(TransactionId.read(body)), body.readVarLong());
      }
    }
  }

  private void prepared(Records record) {
    ByteReader head = record.body();
    TransactionId id = TransactionId.read(head);
    long snapshot = head.readVarLong();
    if (snapshot < through) {
      Found found = open.computeIfAbsent(id, Found::new);
      found.parts.add(record.body());
      found.sizeBytes += PART_HEAD_BYTES + found.parts.getLast().remaining();
    }
  }

  private void decided(@Nullable Found found, long version) {
    highestVersion = Math.max(highestVersion, version);
    if (found != null && version > after) {
      found.version = version;
      committed.add(found);
      foundBytes += found.sizeBytes;
      through = foundBytes < enoughBytes ? through : Math.min(through, highestVersion);
    }
  }

  private ChangesReply.Chunk result(Map<TransactionId, Long> verdicts) {
    List<TransactionId> pending = new ArrayList<>();
    for (Found found : open.values()) {
      found.version = verdicts.getOrDefault(found.id, 0L);
      if (found.version == 0) {
        pending.add(found.id);
      } else if (found.version > after) {
        committed.add(found);
      }
    }
    committed.removeIf(found -> found.version > through);
    committed.sort(IN_ORDER);
    ByteWriter section = new ByteWriter(Math.toIntExact(foundBytes));
    for (Found found : committed) {
      for (ByteReader part : found.parts) {
        ChangeFile.writePart(found.version, part, section);
      }
    }
    return new ChangesReply.Chunk(through, pending, List.of(), section.toArray(), new byte[0]);
  }
}
