package keystone.store.job;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import keystone.blob.Priority;
import keystone.model.catalog.Catalog;
import keystone.runtime.Fiber;
import keystone.store.column.Shapes;
import keystone.store.index.IndexObject;
import keystone.store.manifest.Hiding;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import keystone.store.tier.Segment;
import keystone.store.tier.Tiers;

/** One job's surroundings, and the objects that it writes. */
public final class JobContext {
  private static final int WORK_BETWEEN_PAUSES = 50_000;

  /** Copying this much costs about as much as handling a small row. */
  private static final int BYTES_PER_ROW = 256;

  final Tiers tiers;
  final Shapes shapes;
  final SegmentLimits limits;
  final MergePolicy policy;
  final Catalog catalog;
  final int partition;
  private final String namePrefix;
  private final Priority priority;
  private final List<BlobSink> sinks = new ArrayList<>();
  private final List<String> written = new ArrayList<>();
  private final HeapReserve reserve;
  final IndexRoom indexRoom;
  private long claimedFiles;

  private int namesUsed;
  private long workSincePause;
  private LongConsumer pace = _ -> {};

  /** A segment being written. */
  record Output(BlobSink sink, SegmentWriter writer) {}

  /**
   * Creates the context of one job.
   *
   * @param namePrefix starts the name of each new object, and is never used for another job
   */
  public JobContext(
      Tiers tiers,
      Shapes shapes,
      SegmentLimits limits,
      MergePolicy policy,
      Catalog catalog,
      int partition,
      String namePrefix,
      Priority priority,
      HeapReserve reserve,
      IndexRoom indexRoom) {
    this.indexRoom = indexRoom;
    this.reserve = reserve;
    this.tiers = tiers;
    this.shapes = shapes;
    this.limits = limits;
    this.policy = policy.under(catalog);
    this.catalog = catalog;
    this.partition = partition;
    this.namePrefix = namePrefix;
    this.priority = priority;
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

  boolean claimIndexFile() {
    boolean claimed = indexRoom.claim();
    claimedFiles += claimed ? 1 : 0;
    return claimed;
  }

  BlobSink newSink(String suffix) {
    String name;
    do {
      name = namePrefix + "-" + namesUsed++ + suffix;
    } while (tiers.blobs().avoids(name));
    sinks.add(new BlobSink(tiers.blobs(), name, priority, Fiber::await));
    return sinks.getLast();
  }

  Output newSegment(SegmentRef.Age age) {
    BlobSink sink = newSink(".seg");
    return new Output(sink, new SegmentWriter(sink, catalog, limits, age));
  }

  /** Uploads, warms and indexes a segment. Returns it, or nothing if it would be empty. */
  List<SegmentRef> finish(Output output, long version, Hiding hiding) {
    if (output.writer.isEmpty()) {
      return List.of();
    }
    SegmentRef ref = output.writer.finish().at(version, hiding);
    written.add(ref.name());
    Segment segment = tiers.segment(partition, ref);
    Fiber.await(tiers.warm(segment, output.sink.keptSlabs(), !segment.isYoung()));
    sinks.remove(output.sink);
    return List.of(IndexJob.withFiles(this, ref, segment));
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

  /** Lets go of a sink that nothing was written to. */
  void abandon(BlobSink sink) {
    sinks.remove(sink);
  }

  List<String> writtenNames() {
    return List.copyOf(written);
  }

  /** Counts rows handled, and now and then lets other jobs run, so a merge cannot stall a flush. */
  void worked(int rows, long bytes) {
    reserve.check();
    workSincePause += rows + bytes / BYTES_PER_ROW;
    if (workSincePause > WORK_BETWEEN_PAUSES) {
      pause();
    }
  }

  /**
   * Has this job wait, at each pause, for the rows that it has handled since the last. It pays for
   * its first stretch beforehand, or all the jobs of a new index would begin at once.
   */
  void paceBy(BackfillPace backfill, long expectedRows) {
    pace = backfill::spend;
    long prepaid = Math.min(expectedRows, WORK_BETWEEN_PAUSES);
    backfill.spend(prepaid);
    workSincePause -= prepaid;
  }

  void pause() {
    pace.accept(Math.max(0, workSincePause));
    workSincePause = 0;
    Fiber.giveWay();
  }
}
