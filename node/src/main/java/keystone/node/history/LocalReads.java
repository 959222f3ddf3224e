package keystone.node.history;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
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
import keystone.model.value.RowLimit;
import keystone.runtime.Fiber;
import keystone.store.Store;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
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
 *
 * <p>It claims its memory once, before the first read: a window for the reads that wait, and the
 * copies of one largest row. A read that does not fit in the window is finished before any other
 * goes on. So it never waits for memory that it holds itself.
 */
final class LocalReads {
  private static final int MAX_WAITING = 64;
  private static final long WINDOW_BYTES = 8 << 20;
  private static final int ROWS_A_TURN = 256;

  /** A record holds a row twice, and is encoded once for itself and once for its file. */
  private static final int COPIES_OF_A_ROW = 8;

  /** A read asks for a vertex's page in all of its segments at once, and cuts a list from each. */
  private static final int COPIES_OF_A_PAGE = 2;

  private final PartitionReader reader;
  private final @Nullable Decisions decisions;
  private final ArrayDeque<Running> waiting = new ArrayDeque<>();
  private final ArrayDeque<Runnable> sequels = new ArrayDeque<>();
  private Map<TransactionId, Long> verdicts;
  private long waitingBytes;

  /** While sequels run, what each is taken to keep of the answer that it came from. Else -1. */
  private long sequelBytes = -1;

  private boolean isRunning;
  private int rowsThisTurn;

  /** A read, and what is done with its answer. It is never told of an end that it did not reach. */
  record Request(
      Partition data,
      long version,
      ReadSpec spec,
      VertexColumn vertices,
      Consumer<Rows> onRows,
      Runnable onEnd) {}

  /** Its request keeps so many bytes of an earlier answer. */
  private record Running(Request request, long keptBytes, ReadCursor cursor, ReadTask task) {
    long heldBytes() {
      return keptBytes + task.wantedBytes();
    }
  }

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

  /**
   * Waits for memory, runs work that starts reads of these copies, and finishes them all.
   *
   * @param otherBytes what the work holds beside the rows
   */
  void run(Store store, Collection<Partition> copies, long otherBytes, Runnable work) {
    long rowBytes = copies.stream().mapToLong(LocalReads::bytesForARow).max().orElse(0);
    var _ =
        store
            .workingMemory()
            .history()
            .holding(
                WINDOW_BYTES + rowBytes + otherBytes,
                () -> {
                  isRunning = true;
                  work.run();
                  while (!waiting.isEmpty()) {
                    advanceOldest();
                  }
                  isRunning = false;
                  return true;
                });
  }

  /** A read whose copy is flushed past its version is dropped. Any other refusal throws. */
  void start(Request request) {
    if (!isRunning) {
      throw new IllegalStateException("no memory has been claimed");
    }
    advance(begin(request, Math.max(0, sequelBytes), ReadCursor.START));
    while (sequelBytes < 0 && (waiting.size() >= MAX_WAITING || waitingBytes > WINDOW_BYTES / 2)) {
      advanceOldest();
    }
  }

  /** Takes work that starts reads, from the answer of another. */
  void follow(Runnable sequel) {
    sequels.add(sequel);
  }

  /** Counts work, and lets the node's writes go on between stretches of it. */
  void pace(int rows) {
    rowsThisTurn += rows;
    if (rowsThisTurn >= ROWS_A_TURN) {
      rowsThisTurn = 0;
      Fiber.giveWay();
    }
  }

  private static long bytesForARow(Partition copy) {
    PartitionView view = copy.view();
    LongSummaryStatistics pages =
        view.layers().stream()
            .map(Layer::ref)
            .mapToLong(ref ->
                ref.contents().isKnown()
                    ? ref.contents().largestPageBytes()
                    : Math.min(RowLimit.BYTES, ref.sizeBytes()))
            .summaryStatistics();
    return COPIES_OF_A_PAGE * pages.getSum()
        + COPIES_OF_A_ROW * view.memory().largestRowBytes(Math.max(0, pages.getMax()));
  }

  private void advanceOldest() {
    waitingBytes -= waiting.element().heldBytes();
    Fiber.await(waiting.element().task.loaded());
    advance(waiting.remove());
  }

  private void advance(Running first) {
    for (Running read = first; read != null; ) {
      ReadReply reply = reader.read(read.task);
      if (reply != null) {
        long replyBytes = read.task.replyBytes();
        read = take(read, reply);
        runSequels(replyBytes);
        pace(1 + reply.rows().size());
      } else if (waiting.size() < MAX_WAITING && waitingBytes + read.heldBytes() <= WINDOW_BYTES) {
        waiting.add(read);
        waitingBytes += read.heldBytes();
        return;
      } else {
        Fiber.await(read.task.loaded());
      }
    }
  }

  private void runSequels(long replyBytes) {
    if (sequelBytes < 0 && !sequels.isEmpty()) {
      sequelBytes = replyBytes / sequels.size();
      while (!sequels.isEmpty()) {
        sequels.remove().run();
      }
      sequelBytes = -1;
    }
  }

  /** Returns what is left of the read. */
  private @Nullable Running take(Running read, ReadReply reply) {
    if (!reply.refused().isEmpty()) {
      return switch (reply.refused().getFirst().reason()) {
        case TOO_OLD -> null;
        case OVERLOADED -> {
          Fiber.sleep(NodeAgent.HEARTBEAT_NANOS);
          yield begin(read.request, read.keptBytes, read.cursor);
        }
        default ->
            throw new KeystoneException(
                ErrorCode.UNAVAILABLE,
                "the change feed cannot read a row of partition " + read.request.data.id());
      };
    }
    if (lacksACommit(reply)) {
      return begin(read.request, read.keptBytes, read.cursor);
    }
    read.request.onRows.accept(reply.rows());
    ReadCursor next = reply.next();
    if (next != null) {
      return begin(read.request, read.keptBytes, next);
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

  private Running begin(Request request, long keptBytes, ReadCursor cursor) {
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
    task.markPrepaid();
    return new Running(request, keptBytes, cursor, task);
  }
}
