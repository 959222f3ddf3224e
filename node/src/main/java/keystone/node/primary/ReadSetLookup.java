package keystone.node.primary;

import java.util.concurrent.CompletableFuture;
import keystone.model.change.ReadSetEntry;
import keystone.model.column.VertexColumn;
import keystone.store.partition.Partition;
import keystone.store.read.ExistenceLookup;
import keystone.store.read.PartitionReader;
import keystone.wire.storage.Prepare;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the vertices that a speculative write presumed to exist, or not to (W11). It never
 * waits.
 */
final class ReadSetLookup {
  enum Result {
    CONFIRMED,
    UNCONFIRMED,
    /** Run it again after a {@link #load}. */
    COLD
  }

  private final ExistenceLookup lookup;
  // A bit for each vertex that should exist.
  private final long expected;

  private ReadSetLookup(ExistenceLookup lookup, long expected) {
    this.lookup = lookup;
    this.expected = expected;
  }

  /** Returns null if the prepare has nothing to look up. */
  static @Nullable ReadSetLookup of(Prepare prepare, Partition partition, PartitionReader reader) {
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
    return new ReadSetLookup(reader.lookUp(partition, prepare.snapshot(), vertices), expected);
  }

  /** If it fails, the proxy is told to read for itself, which it can do on another replica. */
  Result run() {
    ExistenceLookup.Outcome outcome = lookup.run();
    if (outcome == ExistenceLookup.Outcome.COLD) {
      return Result.COLD;
    }
    boolean whole = outcome == ExistenceLookup.Outcome.FOUND;
    long found = lookup.existing();
    return whole && found == expected ? Result.CONFIRMED : Result.UNCONFIRMED;
  }

  CompletableFuture<Void> load() {
    return lookup.load();
  }

  void cancel() {
    lookup.cancel();
  }

  int coldReads() {
    return lookup.coldReads();
  }
}
