package keystone.store.tier;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.model.io.FormatException;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.page.Footer;
import keystone.store.page.Page;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads footers and whole objects ahead of need, a bounded number at a time, in fibers on the
 * worker. Any thread may ask. A failure is logged and no more: readers fetch what they lack.
 */
final class ObjectLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectLoader.class);
  private static final int CONCURRENT_TASKS = 32;
  private static final int SLABS_AHEAD = 4;
  private static final int BACKLOG = 1024;

  /** A reader waits for the whole of an object up to this size. */
  private static final int HURRIED_BYTES = 2 << 20;

  /** It is never shed, as queries are, but an outage does not hold its readers for ever. */
  private static final Urgency HURRY = new Urgency(Priority.DURABILITY, 5_000);

  private final CachingBlobStore blobs;
  private final Footers footers;
  private final Loop worker;
  private final Map<StoredObject, Load> loads = new ConcurrentHashMap<>();
  private final Set<StoredObject> openingAhead = ConcurrentHashMap.newKeySet();
  private final AtomicInteger unfinished = new AtomicInteger();

  // The worker's own.
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private int running;
  private long failures;

  ObjectLoader(CachingBlobStore blobs, Footers footers, Loop worker) {
    this.footers = footers;
    this.blobs = blobs;
    this.worker = worker;
  }

  /** Whether more work that nobody waits for should be queued. */
  boolean hasRoom() {
    return unfinished.get() < BACKLOG;
  }

  CompletableFuture<Void> whenLoaded(StoredObject object) {
    Load load = loads.get(object);
    return load == null ? CompletableFuture.completedFuture(null) : load.done;
  }

  /** Reads only the footer, ahead of the whole objects that are queued. */
  CompletableFuture<Void> open(StoredObject object, List<byte[]> written, Urgency urgency) {
    if (object.isOpen()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> done = new CompletableFuture<>();
    Runnable task = () -> footers.offer(object, footerOf(object, written, urgency));
    unfinished.incrementAndGet();
    submit(true, !written.isEmpty(), () -> attempt(object, done, task));
    return done;
  }

  /** The same, for a caller that asks again and again. A slow footer takes only one task. */
  void openAhead(StoredObject object) {
    if (openingAhead.add(object)) {
      open(object, List.of(), Urgency.BACKGROUND).thenRun(() -> openingAhead.remove(object));
    }
  }

  /**
   * Reads the footer, and lets the receiver ask for the body's slabs, in order and in a fiber.
   *
   * @param due completes when the load may join the queue
   * @param onEnd runs after a failure too
   */
  CompletableFuture<Void> load(
      StoredObject object,
      List<byte[]> written,
      CompletableFuture<Void> due,
      Consumer<IntFunction<byte[]>> receiver,
      Runnable onEnd) {
    Load load = new Load(object, written, receiver, onEnd);
    loads.put(object, load);
    load.done.thenRun(() -> loads.remove(object, load));
    unfinished.incrementAndGet();
    due.thenRun(() -> submit(false, !written.isEmpty() || load.held != null, load));
    return load.done;
  }

  /**
   * Starts a small object's queued load now, for a reader that would otherwise fetch it piece by
   * piece. After a restart such readers can leave the queue no bandwidth, and so keep it long.
   *
   * @return when to look again, or null if the reader must fetch for itself
   */
  @Nullable CompletableFuture<Void> hurry(StoredObject object) {
    Load load = loads.get(object);
    if (load == null || object.sizeBytes() > HURRIED_BYTES) {
      return null;
    }
    if (load.state.compareAndSet(State.QUEUED, State.HURRIED)) {
      worker.execute(() -> Fiber.start(worker, () -> load.fetch(HURRY)));
    }
    return load.state.get() == State.HURRIED ? load.done : null;
  }

  private enum State {
    QUEUED,
    HURRIED,
    RUNNING
  }

  private final class Load implements Runnable {
    final StoredObject object;
    final List<byte[]> written;
    final byte @Nullable [][] held;
    final Consumer<IntFunction<byte[]>> receiver;
    final Runnable onEnd;
    final AtomicReference<State> state = new AtomicReference<>(State.QUEUED);
    final CompletableFuture<Void> done = new CompletableFuture<>();

    Load(
        StoredObject object,
        List<byte[]> written,
        Consumer<IntFunction<byte[]>> receiver,
        Runnable onEnd) {
      this.onEnd = onEnd;
      this.object = object;
      held = object.slabs();
      this.written = written;
      this.receiver = receiver;
    }

    @Override
    public void run() {
      if (state.compareAndSet(State.QUEUED, State.RUNNING)) {
        fetch(urgencyOf(object));
      }
    }

    void fetch(Urgency urgency) {
      attempt(
          object,
          done,
          () -> {
            try {
              List<byte[]> whole = written.isEmpty() ? fetchIfSmall(object, urgency) : written;
              footers.keep(object, footerOf(object, whole, urgency));
              List<byte[]> atHand = held == null ? whole : List.of(held);
              receiver.accept(atHand.isEmpty() ? fetchSlabs(object, urgency) : atHand::get);
            } finally {
              onEnd.run();
            }
          });
    }
  }

  private void attempt(StoredObject object, CompletableFuture<Void> done, Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      if (BlobException.unwrap(e) instanceof FormatException) {
        // A load checks only the footer. Each other page is checked, and replaced, by its reader.
        blobs.invalidate(object.name(), object.bodyBytes(), object.footerBytes());
      }
      // An outage fails every load, every round, so only a thinning sample is logged.
      if (Long.bitCount(++failures) == 1) {
        LOG.warn("cannot load {}: {}", object.name(), BlobException.unwrap(e).getMessage());
      }
    }
    unfinished.decrementAndGet();
    done.complete(null);
  }

  private void submit(boolean urgent, boolean isAtHand, Runnable task) {
    if (isAtHand) {
      // It reads nothing, and a job or its room is waited for, so it does not queue behind those
      // that do.
      worker.execute(() -> Fiber.start(worker, task));
      return;
    }
    worker.execute(() -> {
      if (urgent) {
        queue.addFirst(task);
      } else {
        queue.addLast(task);
      }
      if (running < CONCURRENT_TASKS) {
        running++;
        Fiber.start(worker, this::drain);
      }
    });
  }

  private void drain() {
    for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
      task.run();
    }
    running--;
  }

  private Footer footerOf(StoredObject object, List<byte[]> written, Urgency urgency) {
    return written.isEmpty()
        ? Fiber.await(footers.fetch(object, urgency))
        : object.footerOfWritten(written);
  }

  /** Until a recent window is resident its readers miss, and their misses would starve its load. */
  private static Urgency urgencyOf(StoredObject object) {
    return object.isYoung() ? Urgency.DURABILITY : Urgency.BACKGROUND;
  }

  /** One request brings a small object's body and its footer. Otherwise this gives nothing. */
  private List<byte[]> fetchIfSmall(StoredObject object, Urgency urgency) {
    return object.sizeBytes() > Page.SLAB_BYTES || object.isOpen()
        ? List.of()
        : List.of(Fiber.await(blobs.get(object.name(), 0, (int) object.sizeBytes(), urgency)));
  }

  private IntFunction<byte[]> fetchSlabs(StoredObject object, Urgency urgency) {
    ArrayDeque<CompletableFuture<byte[]>> ahead = new ArrayDeque<>();
    return slab -> {
      while (ahead.size() < SLABS_AHEAD && slab + ahead.size() < object.slabCount()) {
        ahead.add(object.fetchSlab(slab + ahead.size(), blobs, urgency));
      }
      return Fiber.await(ahead.remove());
    };
  }
}
