package keystone.node.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.runtime.Fiber;
import keystone.runtime.MemoryLedger;
import keystone.store.history.HistoryLayout;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ShardOrder;

/**
 * Reads one shard's changes of an epoch from their nodes, and uploads them (A1, A4). It runs on a
 * fiber.
 */
final class ShardWriter {
  /** This many full answers may be on their way, and as many make a file. */
  private static final int ANSWERS_AT_ONCE = 16;

  private final ShardOrder order;
  private final HistoryLayout layout;
  private final NodeCalls calls;
  private final HistoryUploads uploads;
  private final MemoryLedger.Share memory;
  private final long fileBytes;
  private final List<ChangeFileRef> files = new ArrayList<>();
  private ChangeFile file = new ChangeFile();

  /** What is left to read from one node. */
  private record Remainder(
      ShardOrder.Source source,
      List<ReadChanges.Cursor> cursors,
      Map<TransactionId, Long> verdicts) {}

  private record Asked(Remainder remainder, CompletableFuture<ChangesReply> reply) {}

  ShardWriter(
      ShardOrder order,
      long clusterId,
      NodeCalls calls,
      HistoryUploads uploads,
      MemoryLedger.Share memory,
      int transferBytes) {
    this.order = order;
    this.layout = new HistoryLayout(clusterId, order.ownerEpoch());
    this.calls = calls;
    this.uploads = uploads;
    this.memory = memory;
    this.fileBytes = (long) ANSWERS_AT_ONCE * transferBytes;
  }

  /** Throws if any node refuses or is silent. */
  List<ChangeFileRef> run() {
    ArrayDeque<Remainder> waiting = new ArrayDeque<>();
    order
        .sources()
        .forEach(source -> waiting.add(new Remainder(source, source.cursors(), Map.of())));
    ArrayDeque<Asked> asked = new ArrayDeque<>();
    while (!waiting.isEmpty() || !asked.isEmpty()) {
      while (!waiting.isEmpty() && asked.size() < ANSWERS_AT_ONCE) {
        asked.add(ask(waiting.remove()));
      }
      Asked first = asked.remove();
      Remainder left = take(first.remainder, Fiber.await(first.reply).chunks());
      if (!left.cursors.isEmpty()) {
        waiting.add(left);
      }
      if (file.heldBytes() >= fileBytes) {
        upload();
      }
    }
    upload();
    return files;
  }

  private Asked ask(Remainder left) {
    return new Asked(
        left,
        calls.read(
            left.source.address(),
            id ->
                new ReadChanges(
                    id,
                    left.source.process(),
                    order.through(),
                    order.ends(),
                    left.cursors,
                    left.verdicts)));
  }

  private Remainder take(Remainder asked, List<ChangesReply.Chunk> chunks) {
    if (chunks.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE, asked.source.address() + " no longer has the changes asked for");
    }
    List<ReadChanges.Cursor> left =
        new ArrayList<>(asked.cursors.subList(chunks.size(), asked.cursors.size()));
    Map<TransactionId, Long> verdicts = new TreeMap<>(asked.verdicts);
    for (int at = 0; at < chunks.size(); at++) {
      ReadChanges.Cursor cursor = asked.cursors.get(at);
      ChangesReply.Chunk chunk = chunks.get(at);
      if (lacksACommit(chunk, verdicts)) {
        left.add(cursor);
        continue;
      }
      add(cursor.partition(), chunk);
      if (chunk.through() < order.through()) {
        left.add(new ReadChanges.Cursor(cursor.partition(), cursor.serial(), chunk.through()));
      }
    }
    return new Remainder(asked.source, left, verdicts);
  }

  /** R4. It adds the verdicts that the node must be told. */
  private boolean lacksACommit(ChangesReply.Chunk chunk, Map<TransactionId, Long> verdicts) {
    boolean lacks = false;
    for (TransactionId id : chunk.pending()) {
      long version = order.decisions().commitVersion(id);
      if (version != 0) {
        verdicts.put(id, version);
        lacks = true;
      }
    }
    return lacks;
  }

  private void add(int partition, ChangesReply.Chunk chunk) {
    // A flush has come between two chunks, and the earlier one must be listed first.
    if (!chunk.spills().isEmpty() && file.has(partition)) {
      upload();
    }
    files.addAll(chunk.spills());
    file.add(partition, chunk);
  }

  private void upload() {
    if (!file.isEmpty()) {
      files.add(
          memory.holding(
              (long) Spills.COPIES_OF_A_CHUNK * file.heldBytes(),
              () -> uploads.put(layout, file, order.after(), order.through())));
      file = new ChangeFile();
    }
  }
}
