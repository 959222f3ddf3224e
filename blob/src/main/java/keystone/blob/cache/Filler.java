package keystone.blob.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Urgency;
import keystone.blob.cache.Region.Copy;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies blocks to the disk in the background: first those that reads keep missing, then the rest
 * of each kept object, for as long as there is room. Essential objects have a queue for each
 * endpoint, so they wait neither for the others nor for an endpoint that has stalled. For the
 * cache's loop.
 */
final class Filler {
  private static final Logger LOG = LoggerFactory.getLogger(Filler.class);
  private static final int MAX_IN_FLIGHT = 8;
  private static final int MAX_DEMANDS = 1024;
  private static final long PAUSE_AFTER_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A block is many times the size of a read, so one or two misses do not pay for fetching it. */
  private static final int MISSES_TO_DEMAND = 4;

  private record Demand(CachedObject object, int block) {}

  private static final class Queue {
    final Urgency urgency;
    final ArrayDeque<Demand> demands = new ArrayDeque<>();

    /**
     * Smallest first, so that a job's index file does not wait for a partition that is arriving.
     */
    final SequencedSet<CachedObject> incomplete =
        new TreeSet<>(
            Comparator.<CachedObject>comparingLong(object -> object.sizeBytes)
                .thenComparing(object -> object.name));

    int inFlight;
    boolean full;
    boolean failing;

    Queue(Urgency urgency) {
      this.urgency = urgency;
    }
  }

  final Regions regions;
  private final BlobStore store;
  private final Loop loop;
  private final Queue ordinary = new Queue(Urgency.BACKGROUND);
  private final List<Queue> essentialByEndpoint;
  private final List<Queue> queues = new ArrayList<>();
  private boolean paused = true;

  Filler(
      BlobStore store,
      Disk disk,
      Loop loop,
      Executor diskThreads,
      long capacityBytes,
      LongConsumer onFileDeleted) {
    this.store = store;
    this.loop = loop;
    essentialByEndpoint =
        store.endpoints().stream().map(_ -> new Queue(Urgency.DURABILITY)).toList();
    queues.addAll(essentialByEndpoint);
    queues.add(ordinary);
    this.regions =
        new Regions(disk, loop, diskThreads, capacityBytes, this::enqueue, onFileDeleted);
  }

  /** Begins, once the disk's files are known. */
  void start() {
    paused = false;
    spaceFreed();
  }

  void spaceFreed() {
    queues.forEach(queue -> queue.full = false);
    fill();
  }

  void stop() {
    paused = true;
    for (Queue queue : queues) {
      queue.incomplete.clear();
      queue.demands.clear();
    }
  }

  /** Goes over an object from its start, fetching whatever has no copy. */
  void add(CachedObject object) {
    enqueue(object);
    if (queueOf(object).full) {
      settle(object);
    }
    fill();
  }

  void remove(CachedObject object) {
    queueOf(object).incomplete.remove(object);
    settle(object);
  }

  void missed(CachedObject object, int block) {
    if (object.lacks(block) && ++object.misses[block] >= MISSES_TO_DEMAND) {
      object.misses[block] = 0;
      demand(object, block);
    }
  }

  void demand(CachedObject object, int block) {
    ArrayDeque<Demand> demands = queueOf(object).demands;
    if (demands.size() == MAX_DEMANDS) {
      demands.removeFirst();
    }
    demands.addLast(new Demand(object, block));
    fill();
  }

  /** Stores an object whose bytes are at hand, as far as there is room. */
  void store(CachedObject object, byte[] content) {
    Queue queue = queueOf(object);
    for (int block = 0; block < object.blocks() && !paused && !queue.failing; block++) {
      int from = block * CachedObject.BLOCK_BYTES;
      Copy copy =
          queue.inFlight < 8 * MAX_IN_FLIGHT && object.lacks(block)
              ? allocate(object, block, false)
              : null;
      if (copy != null) {
        byte[] bytes = Arrays.copyOfRange(content, from, from + object.lengthOf(block));
        write(copy, CompletableFuture.completedFuture(bytes));
      }
    }
  }

  private void enqueue(CachedObject object) {
    if (object.filled != null && !object.forgotten) {
      object.nextBlock = 0;
      queueOf(object).incomplete.add(object);
    }
  }

  private Queue queueOf(CachedObject object) {
    return object.essential
        ? essentialByEndpoint.get(Endpoint.indexOf(object.name, essentialByEndpoint.size()))
        : ordinary;
  }

  private void fill() {
    queues.forEach(this::fill);
  }

  /** It waits until it can ask for several blocks, which the scheduler joins into one request. */
  private void fill(Queue queue) {
    if (queue.demands.isEmpty() && queue.inFlight > MAX_IN_FLIGHT / 2) {
      return;
    }
    while (!paused && !queue.failing && queue.inFlight < MAX_IN_FLIGHT) {
      if (!queue.demands.isEmpty()) {
        Demand demand = queue.demands.removeLast();
        fetch(demand.object, demand.block, true);
      } else if (queue.full || queue.incomplete.isEmpty() || !advance(queue)) {
        return;
      }
    }
  }

  /** Returns false if there is no room. */
  private boolean advance(Queue queue) {
    CachedObject object = queue.incomplete.getFirst();
    int block = object.nextBlock;
    if (block == object.blocks()) {
      queue.incomplete.remove(object);
      settleIfWhole(object);
      return true;
    }
    object.nextBlock++;
    if (fetch(object, block, false)) {
      return true;
    }
    object.nextBlock = block;
    // A file cannot be evicted while it is being written.
    queue.full = !object.essential || ordinary.inFlight == 0;
    if (queue.full) {
      queue.incomplete.forEach(Filler::settle);
    }
    return false;
  }

  /** Returns false if the block is needed and there is no room for it. */
  private boolean fetch(CachedObject object, int block, boolean demanded) {
    if (!object.lacks(block)) {
      return true;
    }
    Copy copy = allocate(object, block, demanded);
    if (copy != null) {
      copy.region().hits += demanded ? MISSES_TO_DEMAND : 0;
      long offset = (long) block * CachedObject.BLOCK_BYTES;
      write(copy, store.get(object.name, offset, object.lengthOf(block), queueOf(object).urgency));
    }
    return copy != null;
  }

  private @Nullable Copy allocate(CachedObject object, int block, boolean demanded) {
    RegionFile.Entry entry =
        new RegionFile.Entry(object.name, object.sizeBytes, block, object.lengthOf(block), 0);
    return regions.allocate(object, entry, demanded);
  }

  private void write(Copy copy, CompletableFuture<byte[]> content) {
    Queue queue = queueOf(copy.object());
    queue.inFlight++;
    copy.object().arriving.set(copy.entry().block());
    content
        .thenCompose(bytes ->
            copy.region()
                .file
                .thenCompose(file ->
                    regions.onDisk(() -> {
                      file.write(copy.entry(), bytes);
                      return copy;
                    })))
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null && !content.isCompletedExceptionally()) {
                // The disk may never mend, and reads do without it.
                queue.incomplete.forEach(Filler::settle);
                settle(copy.object());
              }
              written(queue, copy, failure);
            },
            loop);
  }

  private void written(Queue queue, Copy copy, @Nullable Throwable failure) {
    CachedObject object = copy.object();
    queue.inFlight--;
    copy.region().writesInFlight--;
    object.arriving.clear(copy.entry().block());
    if (failure != null) {
      regions.seal(copy.region());
      failed(queue, object, BlobException.of(failure));
    } else if (!object.forgotten) {
      object.add(copy);
      settleIfWhole(object);
    }
    if (copy.region().livePages == 0) {
      regions.freeUnused();
    }
    fill();
  }

  /** A failure of the store or the disk passes, but an object that is gone stays gone. */
  private void failed(Queue queue, CachedObject object, BlobException failure) {
    if (!failure.retryable()) {
      remove(object);
      return;
    }
    enqueue(object);
    if (!queue.failing) {
      LOG.warn("Pausing the disk cache's fill: {}", failure.getMessage());
      queue.failing = true;
      loop.schedule(
          PAUSE_AFTER_FAILURE_NANOS,
          () -> {
            queue.failing = false;
            spaceFreed();
          });
    }
  }

  private void settleIfWhole(CachedObject object) {
    if (object.arriving.isEmpty() && !queueOf(object).incomplete.contains(object)) {
      settle(object);
    }
  }

  private static void settle(CachedObject object) {
    if (object.filled != null) {
      object.filled.complete(null);
    }
  }
}
