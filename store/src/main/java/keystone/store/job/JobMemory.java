package keystone.store.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Supplier;
import keystone.blob.Urgency;
import keystone.runtime.Fiber;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.segment.SegmentFooter;
import keystone.store.tier.WorkingMemory;

/**
 * Bounds what jobs hold at a time. Each claims the most that it can need from the node's {@link
 * WorkingMemory} before it starts. First it waits its turn among its own kind, so that no kind
 * takes everything, and small jobs never wait behind a large one. Call it on a fiber of the store's
 * worker.
 */
public final class JobMemory {
  private static final long SMALL_JOB_BYTES = 4 << 20;
  private static final long SMALL_ROOM_BYTES = 48 << 20;
  private static final long LEAST_LARGE_ROOM_BYTES = 64 << 20;

  /** A job's buffers stop growing at about this much, whatever its input. */
  private static final long MOST_BUFFER_BYTES = 64 << 20;

  private static final long LEAST_BUFFER_BYTES = 64 << 10;

  /** Unpacked rows take up to this many times their stored bytes. */
  private static final int UNPACKING = 8;

  /** How many times a row is held on its way from an input to an output. */
  private static final int COPIES_OF_A_ROW = 8;

  private final Map<JobKind, Room> small = new EnumMap<>(JobKind.class);
  private final Map<JobKind, Room> large = new EnumMap<>(JobKind.class);

  /** For all large jobs but flushes. They may run for long, so they leave room for a flush. */
  private final Room background;

  private final WorkingMemory working;
  private int running;
  private final long mostBytes;

  /** What a job with a large input adds for its index writers, so that more can share a pass. */
  private final long moreIndexBytes;

  /**
   * Sizes the room.
   *
   * @param budgetBytes the node's budget for data, with which its heap grows
   * @param working a job that needs more than all of it fails without starting
   */
  public JobMemory(long budgetBytes, WorkingMemory working) {
    for (JobKind kind : JobKind.values()) {
      small.put(kind, new Room(SMALL_ROOM_BYTES));
      large.put(
          kind, new Room(LEAST_LARGE_ROOM_BYTES + budgetBytes / (kind == JobKind.FLUSH ? 8 : 16)));
    }
    this.working = working;
    mostBytes = working.sizeBytes();
    background = new Room(mostBytes / 2);
    moreIndexBytes = budgetBytes / 32;
  }

  public boolean isInUse() {
    return running > 0;
  }

  /** Whether a merge can have an output for each slice that it would keep. */
  public boolean affords(MergePlan plan) {
    return slicesBytes(plan) <= mostBytes / 3;
  }

  private static long slicesBytes(MergePlan plan) {
    return plan.inputs().stream()
        .limit(plan.keptSlices())
        .mapToLong(slice -> Math.min(MOST_BUFFER_BYTES / 2, slice.sizeBytes() * UNPACKING))
        .sum();
  }

  /** Runs a job that reads some runs side by side, and rewrites the first few in place. */
  public <T> T merge(JobContext context, MergePlan plan, Supplier<T> job) {
    LongSummaryStatistics pages =
        plan.inputs().stream()
            .mapToLong(run -> largestPage(context, run.layers()))
            .summaryStatistics();
    return run(
        context,
        Run.bytesOf(plan.inputs()),
        pages.getSum() + COPIES_OF_A_ROW * Math.max(0, pages.getMax()) + slicesBytes(plan),
        job);
  }

  /** Runs a job that reads some segments from end to end, one after another. */
  public <T> T read(JobContext context, List<Layer> inputs, Supplier<T> job) {
    long inputBytes = inputs.stream().mapToLong(layer -> layer.ref().sizeBytes()).max().orElse(0);

    return run(context, inputBytes, (1 + COPIES_OF_A_ROW) * largestPage(context, inputs), job);
  }

  /** Runs the part of a job that reads so much of one segment. */
  <T> T read(JobContext context, Layer input, long inputBytes, Supplier<T> part) {
    return run(context, inputBytes, (1 + COPIES_OF_A_ROW) * largestPage(context, input), part);
  }

  /**
   * Runs a job that reads a memory table, the stored rows that it patches, and one more segment.
   */
  public <T> T flush(JobContext context, PartitionView view, long absorbedBytes, Supplier<T> job) {
    int rows = view.memory().rowCount();
    long storedRowBytes = 0;
    for (Layer layer : rows == 0 ? List.<Layer>of() : view.layers()) {
      SegmentRef ref = layer.ref();
      storedRowBytes =
          Math.max(
              storedRowBytes,
              ref.contents().isKnown() ? ref.largestRowBytes() : largestPage(context, layer));
    }
    long tableBytes = view.memory().end();
    long rowBytes = view.memory().largestRowBytes(storedRowBytes);
    long fetchedBytes =
        Math.min(RowStream.BYTES_PER_ROUND, (long) rows * context.limits.blockBytes());
    return run(
        context,
        (tableBytes + absorbedBytes + rows * storedRowBytes) / 2,
        fetchedBytes + COPIES_OF_A_ROW * rowBytes,
        job);
  }

  private static long largestPage(JobContext context, List<Layer> layers) {
    return layers.stream().mapToLong(layer -> largestPage(context, layer)).max().orElse(0);
  }

  private static long largestPage(JobContext context, Layer layer) {
    SegmentRef.Contents contents = layer.ref().contents();
    return contents.isKnown()
        ? contents.largestPageBytes()
        : ((SegmentFooter)
                Fiber.await(context.tiers.footers().fetch(layer.segment(), Urgency.DURABILITY)))
            .largestBlockBytes();
  }

  private <T> T run(JobContext context, long inputBytes, long otherBytes, Supplier<T> job) {
    long bufferBytes = Math.clamp(inputBytes * UNPACKING, LEAST_BUFFER_BYTES, MOST_BUFFER_BYTES);
    long bytes = bufferBytes + otherBytes;
    if (bytes > mostBytes) {
      throw new IllegalStateException(
          "it needs %d MiB, and the heap can spare %d; raise -Xmx"
              .formatted(bytes >> 20, mostBytes >> 20));
    }

    long moreBytes =
        context.catalog.indexes().isEmpty()
            ? 0
            : Math.clamp(
                inputBytes * UNPACKING - bufferBytes,
                0,
                Math.min(moreIndexBytes, mostBytes - bytes));
    context.spareIndexBytes = bufferBytes / 2 + moreBytes;
    return holding(context, bytes + moreBytes, job);
  }

  private <T> T holding(JobContext context, long bytes, Supplier<T> job) {
    boolean isLarge = bytes > SMALL_JOB_BYTES;
    Room own = requireNonNull((isLarge ? large : small).get(context.kind));
    List<Room> rooms =
        isLarge && context.kind != JobKind.FLUSH ? List.of(own, background) : List.of(own);
    rooms.forEach(room -> room.take(bytes));
    try {
      return (context.kind == JobKind.FLUSH ? working.flushes() : working.background())
          .holding(bytes, () -> counted(context, job));
    } finally {
      rooms.forEach(room -> room.giveBack(bytes));
    }
  }

  private <T> T counted(JobContext context, Supplier<T> job) {
    running++;
    try {
      context.stopIfUnwanted();
      return job.get();
    } finally {
      running--;
    }
  }

  /** First come, first served. A claim for more than all of it waits until it is alone. */
  private static final class Room {
    private final long sizeBytes;
    private final ArrayDeque<Fiber> waiting = new ArrayDeque<>();
    private long usedBytes;

    Room(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    void take(long bytes) {
      Fiber self = Fiber.current();
      waiting.add(self);
      while (!self.equals(waiting.peek()) || (usedBytes > 0 && usedBytes + bytes > sizeBytes)) {
        Fiber.park();
      }
      waiting.remove();
      usedBytes += bytes;
      wakeFirst();
    }

    void giveBack(long bytes) {
      usedBytes -= bytes;
      wakeFirst();
    }

    private void wakeFirst() {
      Fiber first = waiting.peek();
      if (first != null) {
        first.unpark();
      }
    }
  }
}
