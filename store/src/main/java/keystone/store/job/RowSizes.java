package keystone.store.job;

import static keystone.model.value.RowLimit.sizeOf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.value.RowLimit;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.segment.VertexKey;

/**
 * Keeps every row within the {@link RowLimit}, though a patch says nothing of the row that it
 * grows.
 *
 * <p>Nearly always, bounds that are in memory show that a transaction's rows fit. Otherwise they
 * are measured on the store's worker, and the answer is ready when the prepare is sent again. Call
 * it on the node's loop.
 */
public final class RowSizes {
  private static final int MAX_MEASURED = 64;

  private final Starter starter;
  private final SequencedMap<Key, Measuring> measured = new LinkedHashMap<>();
  private final VertexKey vertex = new VertexKey();
  private final Entry entry = new Entry();

  /** What a transaction would do to its rows. */
  public enum Verdict {
    FITS,
    TOO_LARGE,
    /** Ask again in a while. */
    UNKNOWN
  }

  /** Runs a measurement on the worker, as a job that reads a view's changed rows. */
  public interface Starter {
    CompletableFuture<Measure> start(
        Partition partition, PartitionView view, Function<JobContext, Measure> job);
  }

  /**
   * What a transaction's patches come to.
   *
   * @param exceeds one takes its row past the limit, as the committed changes leave that
   * @param roomBytes the least that other changes could add to a row before one would
   */
  public record Measure(boolean exceeds, long roomBytes) {}

  private record Key(Partition partition, TransactionId id, int part) {}

  private record Measuring(long writtenBytes, CompletableFuture<Measure> result) {}

  public RowSizes(Starter starter) {
    this.starter = starter;
  }

  /** Judges one part of a partition's share of a transaction, which takes so many bytes encoded. */
  public Verdict check(
      Partition partition, TransactionId id, int part, List<Change> changes, int encodedBytes) {
    PartitionView view = partition.view();
    if ((long) encodedBytes + view.memory().end() + view.largestStoredRowBytes()
        <= RowLimit.BYTES) {
      return Verdict.FITS;
    }
    Map<VertexId, List<Change>> patched = new LinkedHashMap<>();
    for (Change change : changes) {
      if (encodedBytes > RowLimit.BYTES && sizeOf(rowOf(change)) > RowLimit.BYTES) {
        return Verdict.TOO_LARGE;
      }
      if (change instanceof Change.PatchVertex
          && boundOf(view, change.vertex()) + encodedBytes > RowLimit.BYTES) {
        patched.computeIfAbsent(change.vertex(), _ -> new ArrayList<>(1));
      }
    }
    if (patched.isEmpty()) {
      return Verdict.FITS;
    }
    for (Change change : changes) {
      if (!(change instanceof Change.EdgeChange) && patched.containsKey(change.vertex())) {
        patched.get(change.vertex()).add(change);
      }
    }
    patched
        .entrySet()
        .removeIf(each ->
            boundOf(view, each.getKey())
                    + each.getValue().stream().mapToLong(change -> sizeOf(rowOf(change))).sum()
                <= RowLimit.BYTES);
    return patched.isEmpty()
        ? Verdict.FITS
        : measure(partition, new Key(partition, id, part), patched);
  }

  private Verdict measure(Partition partition, Key key, Map<VertexId, List<Change>> patched) {
    Measuring earlier = measured.get(key);
    if (earlier != null && !earlier.result.isDone()) {
      return Verdict.UNKNOWN;
    }
    measured.remove(key);
    if (earlier != null && !earlier.result.isCompletedExceptionally()) {
      Measure found = earlier.result.join();
      if (found.exceeds) {
        return Verdict.TOO_LARGE;
      }
      if (partition.writtenRowBytes() - earlier.writtenBytes <= found.roomBytes) {
        return Verdict.FITS;
      }
    }
    // A measurement holds its changes, so they go one at a time.
    if (measured.values().stream().allMatch(each -> each.result.isDone())) {
      if (measured.size() == MAX_MEASURED) {
        measured.pollFirstEntry();
      }
      PartitionView view = partition.view();
      Map<VertexId, Long> pendingBytes = new HashMap<>();
      patched.keySet().forEach(id -> pendingBytes.put(id, unflushedBytes(view, id, true)));
      measured.put(
          key,
          new Measuring(
              partition.writtenRowBytes(),
              starter.start(
                  partition, view, context -> measure(context, view, patched, pendingBytes))));
    }
    return Verdict.UNKNOWN;
  }

  private static Measure measure(
      JobContext context,
      PartitionView view,
      Map<VertexId, List<Change>> patched,
      Map<VertexId, Long> pendingBytes) {
    Visibility committed = new Visibility(Long.MAX_VALUE, Map.of());
    List<VertexId> vertices = List.copyOf(patched.keySet());
    RowStream rows = new RowStream(context.tiers, view.seenBy(committed), committed, vertices);
    long roomBytes = Long.MAX_VALUE;
    for (Map.Entry<VertexId, List<Change>> each : patched.entrySet()) {
      PropertyMap row = Objects.requireNonNullElse(rows.next(), PropertyMap.EMPTY);
      // Release 0.1.0 had no limit. A larger row of its making may be changed, but may not grow.
      long limitBytes = Math.max(RowLimit.BYTES, sizeOf(row));
      for (Change change : each.getValue()) {
        row =
            switch (change) {
              case Change.PatchVertex patch -> row.patched(patch.patch());
              case Change.PutVertex _, Change.DeleteVertex _ -> rowOf(change);
              default -> row;
            };
      }
      long bytes = sizeOf(row);
      if (bytes > limitBytes) {
        return new Measure(true, 0);
      }
      roomBytes =
          Math.min(roomBytes, limitBytes - bytes - pendingBytes.getOrDefault(each.getKey(), 0L));
      context.worked(1, bytes);
    }
    return new Measure(false, roomBytes);
  }

  private long boundOf(PartitionView view, VertexId id) {
    return view.storedRowBytesAtMost(id.hash()) + unflushedBytes(view, id, false);
  }

  private long unflushedBytes(PartitionView view, VertexId id, boolean onlyPending) {
    long bytes = 0;
    view.memory().newest(MemoryTable.rowChain(vertex.set(id).hash()), entry);
    for (; entry.exists(); entry.moveBack()) {
      if (entry.isRow() && entry.isOf(vertex) && (!onlyPending || entry.isPending())) {
        bytes += entry.size();
      }
    }
    return bytes;
  }

  private static PropertyMap rowOf(Change change) {
    return switch (change) {
      case Change.PutVertex put -> put.properties();
      case Change.PatchVertex patch -> patch.patch();
      case Change.AddEdge add -> add.properties();
      case Change.ReplaceEdge replace -> replace.properties();
      default -> PropertyMap.EMPTY;
    };
  }
}
