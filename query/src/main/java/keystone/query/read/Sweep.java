package keystone.query.read;

import java.util.ArrayList;
import java.util.List;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.Work;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Takes a read's chunks several at a time. Nodes answer separately; handling their answers together
 * keeps the next hop to one round, and the bounds on rows and bytes keep a huge list streaming.
 */
public final class Sweep {
  /** How much of a read a step takes before it passes rows on. */
  static final long ENOUGH_BYTES = 16 << 20;

  /** What it counts as when a node has gone through as much as one reply allows. */
  private static final int ROWS_PER_SPARSE_REPLY = 2048;

  private final Memory.Scope scope;
  private final Work work;
  private @Nullable Read read;
  private @Nullable Read following;
  private final List<Rows> chunks = new ArrayList<>();
  private long pauseAtWork = Long.MAX_VALUE;
  private int rowCount;
  private long sizeBytes;

  /** Takes all of one read, and then all of another if there is one. */
  Sweep(Execution execution, Read read, @Nullable Read following) {
    this.scope = execution.memory().scope();
    this.work = execution.work();
    this.read = read;
    this.following = following;
  }

  /**
   * Moves on to chunks that hold this many rows, or enough bytes, or the rest. False if none is
   * left.
   */
  boolean advance(int wantedRows) {
    chunks.clear();
    rowCount = 0;
    scope.grow(-sizeBytes);
    sizeBytes = 0;
    return extend(wantedRows);
  }

  /** The same, keeping the chunks that it has. */
  boolean extend(int wantedRows) {
    while (read != null
        && rowCount < wantedRows
        && sizeBytes < ENOUGH_BYTES
        && work.rows() < pauseAtWork) {
      Rows rows = read.nextOrEmpty();
      work.read(rows == null ? 0 : rows.size() == 0 ? ROWS_PER_SPARSE_REPLY : rows.size());
      if (rows == null) {
        read = following;
        following = null;
      } else if (rows.groupCount() > 0) {
        chunks.add(rows);
        rowCount += rows.size();
        long bytes = Footprint.ofChunk(rows);
        sizeBytes += bytes;
        scope.grow(bytes);
      }
    }
    return rowCount > 0;
  }

  /** Has it take no more chunks once the run has done so much work. */
  void pauseAt(long workRows) {
    pauseAtWork = workRows;
  }

  boolean hasEnded() {
    return read == null;
  }

  List<Rows> chunks() {
    return chunks;
  }

  int rowCount() {
    return rowCount;
  }

  /** Drains a read, adding up each input's rows. */
  public static long[] countByInput(Read read, int inputs) {
    long[] counts = new long[inputs];
    for (Rows rows = read.next(); rows != null; rows = read.next()) {
      for (int group = 0; group < rows.groupCount(); group++) {
        counts[rows.input(group)] += rows.end(group) - rows.start(group);
      }
    }
    return counts;
  }

  /** Passes on each row whose input has a count, with its weight multiplied by that. */
  static boolean emitCounts(
      Batch batch, int[] inputOf, long @Nullable [] weights, long[] counts, Sink next) {
    int[] rows = new int[batch.size()];
    long[] products = new long[batch.size()];
    int kept = 0;
    for (int row = 0; row < batch.size(); row++) {
      if (inputOf[row] >= 0 && counts[inputOf[row]] > 0) {
        rows[kept] = row;
        products[kept++] =
            Math.multiplyExact(weights == null ? 1 : weights[row], counts[inputOf[row]]);
      }
    }
    if (kept == 0) {
      return true;
    }
    Batch counted = batch.select(rows, kept);
    counted.setWeights(products);
    return next.accept(counted);
  }
}
