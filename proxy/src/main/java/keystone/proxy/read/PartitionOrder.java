package keystone.proxy.read;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import keystone.model.read.Limit;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * Puts the replies of a stable scan in the order of their partitions.
 *
 * <p>All nodes are asked at once. Each is asked to go on for as long as few rows are held that come
 * before its next ones. So a selective scan keeps every node busy, and one that finds many rows is
 * read no further ahead than the executor has shown that it can use.
 */
final class PartitionOrder {

  private static final int READ_AHEAD_ROWS = 4 * Batch.ROWS;
  private static final int READ_AHEAD_BYTES = 8 << 20;

  private final ReadView view;
  private final long readAheadRows;
  private final NavigableMap<Integer, Queue<Piece>> held = new TreeMap<>();
  private final BitSet finished = new BitSet();
  private final Queue<Part> paused =
      new PriorityQueue<>(Comparator.comparingInt(PartitionOrder::firstPartition));
  private long takenRows;
  private int firstUnfinished;
  private boolean mayResume;
  private boolean hadSparseReply;

  /** Rows of one partition. */
  private record Piece(Rows rows, long chargedBytes) {}

  /** Takes the number of rows at which the executor will stop, at the latest. */
  PartitionOrder(ReadView view, long enoughRows) {
    this.view = view;
    readAheadRows = Math.clamp(enoughRows, 1, READ_AHEAD_ROWS);
  }

  void expectOnly(int[] partitions, int partitionCount) {
    finished.set(0, partitionCount);
    Arrays.stream(partitions).forEach(finished::clear);
    firstUnfinished = finished.nextClearBit(0);
  }

  /** Takes a reply for these partitions, and what is left of them. Throws if there is no memory. */
  void add(int[] partitions, ReadReply reply, @Nullable Part rest) {
    Rows rows = reply.rows();
    for (int from = 0, to = 1; from < rows.groupCount(); to++) {
      if (to == rows.groupCount() || rows.input(to) != rows.input(from)) {
        Rows piece = rows.slice(from, to);
        Piece charged = new Piece(piece, view.charge(piece));
        held.computeIfAbsent(partitions[rows.input(from)], _ -> new ArrayDeque<>(1)).add(charged);
        from = to;
      }
    }
    int answered = partitions.length - (rest == null ? 0 : rest.share.targets.length);
    for (int target = 0; target < answered; target++) {
      finished.set(partitions[target]);
    }
    reply.refused().forEach(refusal -> finished.clear(partitions[refusal.target()]));
    firstUnfinished = finished.nextClearBit(firstUnfinished);
    if (rest != null) {
      paused.add(rest);
      hadSparseReply |= rows.size() < Limit.FIRST_STABLE_ROWS;
    }
    mayResume = !paused.isEmpty();
  }

  /** Whether {@link #resume} or {@link #poll} may have something to do. */
  boolean hasWork() {
    return mayResume || isNextHeld();
  }

  /** Hands over the paused parts that should go on. */
  void resume(Consumer<Part> send) {
    while (mayResume && !paused.isEmpty() && holdsLittleBefore(paused.element())) {
      send.accept(paused.remove());
    }
    mayResume = false;
  }

  /** The next rows, if they have come. */
  @Nullable Rows poll() {
    if (!isNextHeld()) {
      return null;
    }
    Queue<Piece> pieces = held.firstEntry().getValue();
    Piece piece = pieces.remove();
    if (pieces.isEmpty()) {
      held.pollFirstEntry();
    }
    view.release(piece.chargedBytes());
    takenRows += piece.rows().size();
    mayResume = !paused.isEmpty();
    return piece.rows();
  }

  /** Whether a node has had to end a reply with next to nothing, since the last call. */
  boolean takeSparseReply() {
    boolean had = hadSparseReply;
    hadSparseReply = false;
    return had;
  }

  void close() {
    held.values().forEach(pieces -> pieces.forEach(piece -> view.release(piece.chargedBytes())));
    held.clear();
    paused.clear();
    mayResume = false;
  }

  private boolean isNextHeld() {
    return !held.isEmpty() && held.firstKey() <= firstUnfinished;
  }

  private boolean holdsLittleBefore(Part part) {
    long rows = 0;
    long bytes = 0;
    for (Queue<Piece> pieces : held.headMap(firstPartition(part), true).values()) {
      for (Piece piece : pieces) {
        rows += piece.rows().size();
        bytes += piece.chargedBytes();
        if (rows >= Math.min(readAheadRows, 1 + takenRows) || bytes >= READ_AHEAD_BYTES) {
          return false;
        }
      }
    }
    return true;
  }

  private static int firstPartition(Part part) {
    return part.share.targets[0];
  }
}
