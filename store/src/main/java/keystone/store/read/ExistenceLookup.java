package keystone.store.read;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.column.VertexColumn;
import keystone.model.io.FormatException;
import keystone.store.memory.Visibility;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Fetches;

/**
 * Finds which of up to 64 vertices of one partition exist, leaving pending changes out. Nearly
 * every write asks this of its primary, so it takes no request and makes no reply. It never waits.
 */
public final class ExistenceLookup {
  /** How a try has ended. */
  public enum Outcome {
    FOUND,
    /** Call {@link #load}, and then try again. */
    COLD,
    /** The version has been flushed past, or some bytes cannot be had. */
    FAILED
  }

  private final Fetches fetches;
  private final Partition partition;
  private final long version;
  private final VertexColumn vertices;
  private long existing;
  private int coldReads;

  ExistenceLookup(Fetches fetches, Partition partition, long version, VertexColumn vertices) {
    this.fetches = fetches;
    this.partition = partition;
    this.version = version;
    this.vertices = vertices;
  }

  public Outcome run() {
    PartitionView stored = partition.viewAt(version);
    if (stored == null) {
      return Outcome.FAILED;
    }
    Visibility visibility = new Visibility(version, Map.of());
    PartitionView view = stored.seenBy(visibility);
    RowResolver resolver = new RowResolver(visibility, fetches, null, 0);
    VertexKey vertex = new VertexKey();
    existing = 0;
    try {
      for (int row = 0; row < vertices.size(); row++) {
        existing |= resolver.resolve(view, vertex.set(vertices, row)) ? 1L << row : 0;
      }
    } catch (FormatException _) {
      return Outcome.FAILED;
    }
    if (fetches.takeFailure() != null) {
      return Outcome.FAILED;
    }
    return fetches.wantedCount() > 0 ? Outcome.COLD : Outcome.FOUND;
  }

  /** A bit for each vertex that the last try found. */
  public long existing() {
    return existing;
  }

  /** Fetches what the last try lacked. The future never fails. */
  public CompletableFuture<Void> load() {
    coldReads += fetches.wantedCount();
    boolean goesFirst =
        fetches.wantedCount() <= PartitionReader.LOOKUP_PIECES || fetches.isUsuallyWarm();
    return fetches.loadIfRoom(
        new Urgency(goesFirst ? Priority.LOOKUP : Priority.QUERY, PartitionReader.LOOKUP_MILLIS, 0),
        0,
        Fetches.Charge.UNTIL_ARRIVAL);
  }

  /** Gives up what was last asked for. */
  public void cancel() {
    fetches.cancel();
  }

  public int coldReads() {
    return coldReads;
  }
}
