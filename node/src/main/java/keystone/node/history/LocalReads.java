package keystone.node.history;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import keystone.directory.client.NodeAgent;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.runtime.Fiber;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.wire.directory.Decisions;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * Reads a node's own copies from a fiber of its loop. Reads that lack cold data wait side by side,
 * so answers come in any order.
 */
final class LocalReads {
  private static final int MAX_WAITING = 64;
  private static final int ROWS_A_TURN = 256;

  private final PartitionReader reader;
  private final @Nullable Decisions decisions;
  private final ArrayDeque<Running> waiting = new ArrayDeque<>();
  private final ArrayDeque<Runnable> sequels = new ArrayDeque<>();
  private Map<TransactionId, Long> verdicts;
  private int rowsThisTurn;

  /** A read, and what is done with its answer. It is never told of an end that it did not reach. */
  record Request(
      Partition data,
      long version,
      ReadSpec spec,
      VertexColumn vertices,
      Consumer<Rows> onRows,
      Runnable onEnd) {}

  private record Running(Request request, ReadCursor cursor, ReadTask task) {}

  /** Takes the commit version of every transaction that is pending here and has committed. */
  LocalReads(PartitionReader reader, Map<TransactionId, Long> verdicts) {
    this(reader, verdicts, null);
  }

  /** Judges the pending transactions as it meets them (R4). */
  LocalReads(PartitionReader reader, Decisions decisions) {
    this(reader, Map.of(), decisions);
  }

  private LocalReads(
      PartitionReader reader, Map<TransactionId, Long> verdicts, @Nullable Decisions decisions) {
    this.reader = reader;
    this.verdicts = verdicts;
    this.decisions = decisions;
  }

  /** A read whose copy is flushed past its version is dropped. Any other refusal throws. */
  void start(Request request) {
    advance(begin(request, ReadCursor.START));
    awaitAllBut(MAX_WAITING);
  }

  /** Takes work that starts reads, from the answer of another. */
  void follow(Runnable sequel) {
    sequels.add(sequel);
  }

  /** Call it outside any answer. */
  void runSequels() {
    while (!sequels.isEmpty()) {
      sequels.remove().run();
    }
  }

  void finish() {
    do {
      runSequels();
      awaitAllBut(0);
    } while (!sequels.isEmpty());
  }

  /** Counts work, and lets the node's writes go on between stretches of it. */
  void pace(int rows) {
    rowsThisTurn += rows;
    if (rowsThisTurn >= ROWS_A_TURN) {
      rowsThisTurn = 0;
      Fiber.giveWay();
    }
  }

  private void awaitAllBut(int count) {
    while (waiting.size() > count) {
      Running oldest = waiting.remove();
      Fiber.await(oldest.task.loaded());
      advance(oldest);
    }
  }

  private void advance(Running first) {
    for (Running read = first; read != null; ) {
      ReadReply reply = reader.read(read.task);
      if (reply == null) {
        waiting.add(read);
        return;
      }
      read = take(read, reply);
      pace(1 + reply.rows().size());
    }
  }

  /** Returns what is left of the read. */
  private @Nullable Running take(Running read, ReadReply reply) {
    if (!reply.refused().isEmpty()) {
      return switch (reply.refused().getFirst().reason()) {
        case TOO_OLD -> null;
        case OVERLOADED -> {
          Fiber.sleep(NodeAgent.HEARTBEAT_NANOS);
          yield begin(read.request, read.cursor);
        }
        default ->
            throw new KeystoneException(
                ErrorCode.UNAVAILABLE,
                "the change feed cannot read a row of partition " + read.request.data.id());
      };
    }
    if (lacksACommit(reply)) {
      return begin(read.request, read.cursor);
    }
    read.request.onRows.accept(reply.rows());
    ReadCursor next = reply.next();
    if (next != null) {
      return begin(read.request, next);
    }
    read.request.onEnd.run();
    return null;
  }

  /** It adds the verdicts that the read must be given. */
  private boolean lacksACommit(ReadReply reply) {
    Map<TransactionId, Long> found = new TreeMap<>();
    for (TransactionId id : reply.pending()) {
      if (decisions != null && decisions.commitVersion(id) != 0) {
        found.put(id, decisions.commitVersion(id));
      }
    }
    if (found.isEmpty()) {
      return false;
    }
    found.putAll(verdicts);
    verdicts = found;
    return true;
  }

  private Running begin(Request request, ReadCursor cursor) {
    Partition[] targets = new Partition[request.vertices.size()];
    Arrays.fill(targets, request.data);
    ReadTask task =
        new ReadTask(
            new Read(
                0,
                request.version,
                0,
                Integer.MAX_VALUE,
                false,
                request.spec,
                ReadInput.of(request.vertices),
                new int[0],
                0,
                new int[targets.length],
                verdicts,
                List.of(),
                cursor),
            targets);
    task.yieldToWrites(() -> false);
    return new Running(request, cursor, task);
  }
}
