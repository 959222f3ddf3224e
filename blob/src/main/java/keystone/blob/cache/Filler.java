package keystone.blob.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.Region.Copy;
import keystone.model.catalog.Team;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies blocks to the disk in the background, one {@link Rank} after another: first those that are
 * known to be hot, then the rest of each kept object, for as long as there is room. Essential
 * objects have a queue for each endpoint, so they wait neither for the others nor for an endpoint
 * that has stalled.
 *
 * <p>Background work yields to queries, so misses could starve their own cure. Each block's worth
 * of them therefore buys one block that is fetched urgently, if it finds room. That gives a refill
 * about half of a busy store, and a cache that is too small costs next to nothing. For the cache's
 * loop.
 */
final class Filler {
  private static final Logger LOG = LoggerFactory.getLogger(Filler.class);
  private static final int MAX_IN_FLIGHT = 8;
  static final int MAX_DEMANDS = 1024;
  private static final long PAUSE_AFTER_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * It takes turns with the jobs, as a team that nobody else is in. Beside lookups, background work
   * goes one request at a time, and each of a job's would wait for all the blocks that are queued.
   */
  private static final Urgency BESIDE_JOBS =
      new Urgency(Priority.BACKGROUND, Urgency.NO_TIMEOUT, Team.DEFAULT_SHARE);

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

    boolean hasWork() {
      return !demands.isEmpty() || (!full && !incomplete.isEmpty());
    }

    Queue(Urgency urgency) {
      this.urgency = urgency;
    }
  }

  final Regions regions;
  private final BlobStore store;
  private final Loop loop;
  private final Admission admission = new Admission();

  /** For the blocks that misses have paid for. */
  private final Queue refills = new Queue(Urgency.DURABILITY);

  /**
   * For the ends of objects that rank below those served. Writes need them from the moment of a
   * failover, so they do not wait for a large partition that is arriving.
   */
  private final Queue standbyEnds = new Queue(BESIDE_JOBS);

  private final Map<Rank, Queue> ordinary = new EnumMap<>(Rank.class);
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
    for (Rank rank : List.of(Rank.SERVED, Rank.NEXT, Rank.SPARE)) {
      ordinary.put(rank, new Queue(BESIDE_JOBS));
    }
    queues.addAll(ordinary.values());
    queues.add(standbyEnds);
    this.regions =
        new Regions(disk, loop, diskThreads, capacityBytes, this::enqueue, onFileDeleted);
  }

  /** Begins, once the disk's files are known. */
  void start() {
    paused = false;
    spaceFreed();
  }

  void spaceFreed() {
    admission.reconsider();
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
    if (object.cachedBytes() == object.sizeBytes) {
      remove(object);
    } else if (queueOf(object).full) {
      settle(object);
    }
    fill();
  }

  void remove(CachedObject object) {
    queueOf(object).incomplete.remove(object);
    settle(object);
  }

  /** Gives an object another rank, and fills it anew. */
  void rerank(CachedObject object, Rank rank, CompletableFuture<Void> filled) {
    remove(object);
    boolean givesWay = object.rank().isAbove(rank) && object.cachedBytes() > 0;
    object.setRank(rank);
    object.filled = filled;
    if (givesWay) {
      admission.reconsider();
      queues.forEach(queue -> queue.full = false);
    }
    add(object);
  }

  void missed(CachedObject object, int block, int pages) {
    if (!admission.earns(pages)
        || !object.lacks(block)
        || paused
        || refills.failing
        || refills.inFlight == MAX_IN_FLIGHT) {
      return;
    }
    Copy copy = allocate(object, block);
    if (copy != null) {
      admission.spend();
      fetch(refills, copy);
    }
  }

  /** The counts of reads have been divided. */
  void aged() {
    admission.reconsider();
  }

  /** Fetches a block ahead of the rest of its rank. The last goes first. */
  void demand(CachedObject object, int block) {
    ArrayDeque<Demand> demands = queueOf(object).demands;
    if (demands.size() == MAX_DEMANDS) {
      demands.removeFirst();
    }
    demands.addLast(new Demand(object, block));
  }

  /** Fetches an object's blocks from this one on, ahead of the rest of any rank below essential. */
  void demandEnd(CachedObject object, int firstBlock) {
    object.firstEndBlock = firstBlock;
    for (int block = firstBlock; block < object.blocks(); block++) {
      if (Rank.SERVED.isAbove(object.rank())) {
        standbyEnds.demands.addLast(new Demand(object, block));
      } else {
        demand(object, block);
      }
    }
    fill();
  }

  /** Stores an object whose bytes are at hand, as far as there is room. */
  void store(CachedObject object, byte[] content) {
    Queue queue = queueOf(object);
    for (int block = 0; block < object.blocks() && !paused && !queue.failing; block++) {
      int from = block * CachedObject.BLOCK_BYTES;
      Copy copy =
          queue.inFlight < 8 * MAX_IN_FLIGHT && object.lacks(block)
              ? regions.allocateNext(object, block)
              : null;
      if (copy != null) {
        byte[] bytes = Arrays.copyOfRange(content, from, from + object.lengthOf(block));
        write(queue, copy, CompletableFuture.completedFuture(bytes));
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
    return object.rank() == Rank.ESSENTIAL
        ? essentialByEndpoint.get(Endpoint.indexOf(object.name, essentialByEndpoint.size()))
        : Objects.requireNonNull(ordinary.get(object.rank()));
  }

  void fill() {
    essentialByEndpoint.forEach(this::fill);
    fill(standbyEnds);
    for (Queue queue : ordinary.values()) {
      fill(queue);
      if (queue.hasWork()) {
        return;
      }
    }
  }

  /** It waits until it can ask for several blocks, which the scheduler joins into one request. */
  private void fill(Queue queue) {
    if (queue.demands.isEmpty() && queue.inFlight > MAX_IN_FLIGHT / 2) {
      return;
    }
    while (!paused && !queue.failing && queue.inFlight < MAX_IN_FLIGHT) {
      if (!queue.demands.isEmpty()) {
        Demand demand = queue.demands.removeLast();
        if (demand.object.lacks(demand.block)) {
          fetch(
              queue,
              demand.block >= demand.object.firstEndBlock
                  ? regions.allocateEnd(demand.object, demand.block)
                  : allocate(demand.object, demand.block));
        }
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
      settleIfPassed(object);
      return true;
    }
    object.nextBlock++;
    if (!object.lacks(block) || fetch(queue, regions.allocateNext(object, block))) {
      return true;
    }
    object.nextBlock = block;
    foundFull(queue, object.rank());
    return false;
  }

  /** A file cannot be evicted while it is being written, so a lower rank may yet give way. */
  private void foundFull(Queue queue, Rank rank) {
    queue.full =
        standbyEnds.inFlight == 0
            && ordinary.entrySet().stream()
                .noneMatch(lower -> rank.isAbove(lower.getKey()) && lower.getValue().inFlight > 0);
    if (queue.full) {
      queue.incomplete.forEach(Filler::settle);
    }
  }

  /** Finds room for a block that is being read, here or on another node. */
  private @Nullable Copy allocate(CachedObject object, int block) {
    int reads = object.reads[block];
    Rank rank = object.rank();
    Queue queue = queueOf(object);
    if (admission.mayEvict(rank, reads)) {
      Copy copy = regions.allocateHot(object, block, reads);
      if (copy == null) {
        admission.turnedAway(rank, reads);
      }
      return copy;
    }
    Copy copy = queue.full || object.filled == null ? null : regions.allocate(object, block);
    if (copy == null && !queue.full && object.filled != null) {
      foundFull(queue, rank);
    }
    return copy;
  }

  /** Returns false if no room was found. */
  private boolean fetch(Queue queue, @Nullable Copy copy) {
    if (copy != null) {
      long offset = (long) copy.entry().block() * CachedObject.BLOCK_BYTES;
      write(
          queue, copy, store.get(copy.object().name, offset, copy.entry().length(), queue.urgency));
    }
    return copy != null;
  }

  private void write(Queue queue, Copy copy, CompletableFuture<byte[]> content) {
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
      // A job waits for what it has just written, and the queue may be busy with hot blocks.
      if (object.arriving.isEmpty() && object.cachedBytes() == object.sizeBytes) {
        remove(object);
      } else {
        settleIfPassed(object);
      }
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

  private void settleIfPassed(CachedObject object) {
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
