package keystone.node.primary;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.change.ReadSetEntry;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the vertices that a speculative write presumed to exist, or not to (W11). It never
 * waits.
 */
final class ReadSetLookup {
  /** After this the proxy is told to read for itself, which it can do on another replica. */
  private static final int TIMEOUT_MILLIS = 5000;

  enum Result {
    CONFIRMED,
    UNCONFIRMED,
    /** Run it again once it is {@link #loaded}. */
    COLD
  }

  private final ReadTask task;
  // A bit for each vertex that should exist.
  private final long expected;
  private int coldReads;

  private ReadSetLookup(ReadTask task, long expected) {
    this.task = task;
    this.expected = expected;
  }

  /** Returns null if the prepare has nothing to look up. */
  static @Nullable ReadSetLookup of(Prepare prepare, Partition partition) {
    VertexColumn vertices = null;
    long expected = 0;
    for (ReadSetEntry entry : prepare.readSet()) {
      if (entry.needsLookup()) {
        vertices = vertices == null ? new VertexColumn(prepare.readSet().size()) : vertices;
        expected |= entry.kind() == ReadSetEntry.Kind.EXISTS ? 1L << vertices.size() : 0;
        vertices.add(entry.vertex());
      }
    }
    if (vertices == null) {
      return null;
    }
    Partition[] partitions = new Partition[vertices.size()];
    Arrays.fill(partitions, partition);
    Read read =
        new Read(
            0,
            prepare.snapshot(),
            0,
            TIMEOUT_MILLIS,
            false,
            ReadSpec.Fetch.EXISTENCE,
            ReadInput.of(vertices),
            new int[0],
            0,
            new int[0],
            Map.of(),
            List.of(),
            ReadCursor.START);
    return new ReadSetLookup(new ReadTask(read, partitions), expected);
  }

  Result run(PartitionReader reader) {
    ReadReply reply = reader.read(task);
    if (reply == null) {
      return Result.COLD;
    }
    coldReads = reply.coldReads();
    Rows rows = reply.rows();
    long found = 0;
    for (int group = 0; group < rows.groupCount(); group++) {
      found |= 1L << rows.input(group);
    }
    boolean whole = reply.next() == null && reply.refused().isEmpty();
    return whole && found == expected ? Result.CONFIRMED : Result.UNCONFIRMED;
  }

  CompletableFuture<Void> loaded() {
    return task.loaded();
  }

  void cancel() {
    task.cancel();
  }

  int coldReads() {
    return coldReads;
  }
}
