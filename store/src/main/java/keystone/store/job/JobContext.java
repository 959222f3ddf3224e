package keystone.store.job;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.column.Shapes;
import keystone.store.index.IndexObject;
import keystone.store.manifest.Hiding;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.BlobSink;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import keystone.store.tier.Segment;
import keystone.store.tier.Tiers;
import org.jspecify.annotations.Nullable;

/** One job's surroundings, and the objects that it writes. */
public final class JobContext {
  private static final int WORK_BETWEEN_PAUSES = 50_000;

  /** Copying this much costs about as much as handling a small row. */
  private static final int BYTES_PER_ROW = 256;

  /** A few seconds at a busy node's pace, which is all that a change of primary may undo. */
  private static final int WORK_BETWEEN_EDITS = 500_000;

  /** About a quarter of a second. Writers wait for a flush, so the index job takes on any more. */
  private static final int MOST_FLUSHED_TERMS = 500_000;

  final Tiers tiers;
  final Shapes shapes;
  final SegmentLimits limits;
  final MergePolicy policy;
  final Catalog catalog;
  final int partition;
  final JobKind kind;
  final Loop worker;
  private final Partition data;
  private final String namePrefix;
  private final Priority priority;
  private final JobOwner owner;
  private final List<BlobSink> sinks = new ArrayList<>();
  private final List<String> written = new ArrayList<>();
  private final HeapReserve reserve;
  final IndexRoom indexRoom;

  /** What is left of the memory that its index writers share. */
  long spareIndexBytes;

  private long claimedFiles;

  private int namesUsed;
  private long workSincePause;
  private long work;
  private long terms;
  private long fetchedBytes;
  private LongConsumer pace = _ -> {};
  private @Nullable Layer amended;

  /** A segment being written. */
  record Output(BlobSink sink, SegmentWriter writer, IndexPass indexes) {}

  /**
   * Creates the context of one job.
   *
   * @param namePrefix starts the name of each new object, and is never used for another job
   */
  public JobContext(
      Loop worker,
      Tiers tiers,
      Shapes shapes,
      SegmentLimits limits,
      MergePolicy policy,
      Partition partition,
      String namePrefix,
      JobKind kind,
      JobOwner owner,
      HeapReserve reserve,
      IndexRoom indexRoom) {
    this.indexRoom = indexRoom;
    this.reserve = reserve;
    this.worker = worker;
    this.tiers = tiers;
    this.shapes = shapes;
    this.limits = limits;
    catalog = owner.catalog();
    this.policy = policy.under(catalog);
    this.partition = partition.id();
    data = partition;
    this.namePrefix = namePrefix;
    this.kind = kind;
    this.owner = owner;
    priority = kind == JobKind.FLUSH ? Priority.DURABILITY : Priority.BACKGROUND;
  }

  /** Discards unfinished uploads, after a failure. */
  public void abort() {
    sinks.forEach(BlobSink::abort);
  }

  /** Gives back what it has claimed, once it has ended either way. */
  public void end() {
    indexRoom.release(claimedFiles);
    claimedFiles = 0;
  }

  boolean hasRoomForIndexFile() {
    return indexRoom.hasRoom();
  }

  /** Whether it has the time to go on with an index's file. */
  boolean hasTimeFor(Index index) {
    return kind != JobKind.FLUSH || !index.type().hasTerms() || terms <= MOST_FLUSHED_TERMS;
  }

  void indexedTerms(int count) {
    terms += count;
    worked(count, 0);
  }

  boolean claimIndexFile() {
    boolean claimed = indexRoom.claim();
    claimedFiles += claimed ? 1 : 0;
    return claimed;
  }

  BlobSink newSink(String suffix) {
    String name;
    do {
      name = namePrefix + "-" + namesUsed++ + suffix;
    } while (kind == JobKind.INDEX ? !tiers.blobs().gathers(name) : tiers.blobs().avoids(name));
    sinks.add(new BlobSink(tiers.blobs(), name, priority, Fiber::await));
    return sinks.getLast();
  }

  Output newSegment(SegmentRef.Age age) {
    BlobSink sink = newSink(".seg");
    SegmentWriter writer = new SegmentWriter(sink, catalog, limits, age);
    IndexPass indexes =
        new IndexPass(this, catalog, catalog.indexes(), limits.inlineIndexBytes(), false);
    writer.tell(indexes);
    return new Output(sink, writer, indexes);
  }

  /**
   * Uploads and indexes a segment. Returns it, or nothing if it would be empty.
   *
   * @param warms whether reads are about to need it
   */
  List<SegmentRef> finish(Output output, long version, Hiding hiding, boolean warms) {
    if (output.writer.isEmpty()) {
      return List.of();
    }
    SegmentRef ref = output.writer.finish().at(version, hiding);
    written.add(ref.name());
    List<byte[]> slabs = output.sink.keptSlabs();
    Segment segment =
        warms || slabs.isEmpty() ? tiers.segment(partition, ref) : tiers.scratchSegment(ref, slabs);
    CompletableFuture<Void> warm =
        warms
            ? tiers.warm(segment, slabs, !segment.isYoung())
            : CompletableFuture.completedFuture(null);
    sinks.remove(output.sink);
    if (!catalog.indexes().isEmpty()) {
      ref = output.indexes.finish(ref.with(output.writer.subjects()));
    }
    Fiber.await(warm);
    // An index that was made meanwhile may be ready by now, and lookups would scan this segment.
    return List.of(new SegmentIndexer(this, owner.catalog(), ref, segment).run());
  }

  /** Notes an index file that has been uploaded, and warms it. */
  void finished(SegmentRef.IndexFile file, BlobSink sink) {
    if (file.isObject()) {
      written.add(file.name());
      Fiber.await(
          tiers.warm(
              IndexObject.of(tiers, partition, file),
              sink.keptSlabs(),
              priority == Priority.BACKGROUND));
    }
    sinks.remove(sink);
  }

  /** Gives up an index file that has not been finished. */
  void abandonIndexFile(BlobSink sink) {
    sink.abort();
    indexRoom.release(1);
    claimedFiles--;
    sinks.remove(sink);
  }

  /**
   * Finds a change to the reference of each layer, but for those that a merge replaces meanwhile.
   * It leaves the rest for another job once it has done enough, or the next could take it past its
   * share.
   */
  ManifestEdit.Amend amendEach(
      List<Layer> layers, Function<Layer, UnaryOperator<SegmentRef>> change) {
    Map<String, UnaryOperator<SegmentRef>> byName = new LinkedHashMap<>();
    for (Layer layer : layers) {
      if (work > WORK_BETWEEN_EDITS
          || (fetchedBytes > 0 && fetchedBytes + layer.ref().sizeBytes() > limits.mostJobBytes())) {
        break;
      }
      amended = layer;
      try {
        stopIfUnwanted();
        byName.put(layer.ref().name(), change.apply(layer));
      } catch (RuntimeException e) {
        // Its object may have been deleted too. An upload that got no answer may yet arrive.
        if (data.has(layer)
            || (BlobException.unwrap(e) instanceof BlobException blob && blob.retryable())) {
          throw e;
        }
        abort();
        sinks.clear();
      }
    }
    amended = null;
    return new ManifestEdit.Amend(byName, writtenNames());
  }

  /** Runs parts of the job on fibers of their own. It waits for all of them, even if one fails. */
  <T> List<T> together(List<Supplier<T>> parts) {
    if (parts.size() < 2) {
      return parts.stream().map(Supplier::get).toList();
    }
    List<CompletableFuture<T>> results =
        parts.stream().map(part -> Fiber.submit(worker, part)).toList();
    Fiber.await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
    return results.stream().map(CompletableFuture::join).toList();
  }

  void stopIfUnwanted() {
    if (!owner.wantsResult() || (amended != null && !data.has(amended))) {
      throw new CancellationException();
    }
  }

  /** A number that no other job has. */
  long nonce() {
    return VertexHash.ofText(namePrefix);
  }

  List<String> writtenNames() {
    return List.copyOf(written);
  }

  void fetched(long bytes) {
    fetchedBytes += bytes;
  }

  /** Counts rows handled, and now and then lets other jobs run, so a merge cannot stall a flush. */
  void worked(int rows, long bytes) {
    reserve.check();
    long cost = rows + bytes / BYTES_PER_ROW;
    work += cost;
    workSincePause += cost;
    if (workSincePause > WORK_BETWEEN_PAUSES) {
      pause();
    }
  }

  /**
   * Has this job wait, at each pause, for the rows that it has handled since the last. It pays for
   * its first stretch beforehand, or all the jobs of a new index would begin at once.
   */
  public void paceBy(LongConsumer spend, long expectedRows) {
    pace = spend;
    long prepaid = Math.min(expectedRows, WORK_BETWEEN_PAUSES);
    spend.accept(prepaid);
    workSincePause -= prepaid;
  }

  void pause() {
    pace.accept(Math.max(0, workSincePause));
    workSincePause = 0;
    Fiber.giveWay();
    stopIfUnwanted();
  }
}
