package keystone.store.tier;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import org.jspecify.annotations.Nullable;

/**
 * Sends one round's requests, so many at a time. The disk's and the store's queues refuse what does
 * not fit, and a read that filled one by itself could never succeed. Thread-safe.
 */
final class RequestWindow {
  /**
   * What the wide rounds of a node share: half of the shortest queue, which is that of a read loop
   * for the disk cache. One hop may be several rounds at once, with its hedges.
   */
  static final int SHARED_PLACES = 256;

  /** What a wide round has for itself, so that it never waits for another. */
  private static final int OWN_PLACES = 16;

  /** A round of up to so many requests is sent whole. */
  static final int NARROW = 128;

  /** An overload withdraws reads by the thousand, and a stack trace costs more than a read. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final CancellationException WITHDRAWN =
      new CancellationException("the read was withdrawn");

  /** Futures pass it on as it is, where each would wrap any other failure in a new exception. */
  private static final class Failure extends CompletionException {
    private static final long serialVersionUID = 1;

    Failure(Throwable cause) {
      super(null, cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private record Waiting(String name, long offset, int length, CompletableFuture<byte[]> bytes) {}

  private final BlobStore blobs;
  private final Urgency urgency;
  private final List<CompletableFuture<?>> sent = new ArrayList<>();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private final Semaphore shared;
  private int ownPlaces;
  private int inFlight;
  private boolean draining;

  /** Why the rest is not worth sending. */
  private @Nullable Throwable stopped;

  RequestWindow(BlobStore blobs, Urgency urgency, Semaphore shared) {
    this.shared = shared;
    this.blobs = blobs;
    this.urgency = urgency;
  }

  /** The bytes, some time after {@link #start}. */
  synchronized CompletableFuture<byte[]> get(String name, long offset, int length) {
    waiting.add(new Waiting(name, offset, length, new CompletableFuture<>()));
    return waiting.getLast().bytes;
  }

  /** Call it once, after the last {@link #get}. */
  void start() {
    synchronized (this) {
      ownPlaces = waiting.size() <= NARROW ? NARROW : OWN_PLACES;
    }
    drain();
  }

  /** Has something else that the round waits for cancelled with it. */
  synchronized void track(CompletableFuture<?> request) {
    sent.add(request);
  }

  /** Withdraws the requests, so that those still queued cost no bandwidth. */
  void cancel() {
    List<CompletableFuture<?>> all;
    synchronized (this) {
      stopped = WITHDRAWN;
      all = List.copyOf(sent);
    }
    all.forEach(request -> request.completeExceptionally(WITHDRAWN));
  }

  /** One thread at a time, so that requests which end at once do not nest. */
  private void drain() {
    synchronized (this) {
      if (draining) {
        return;
      }
      draining = true;
    }
    while (true) {
      Waiting next;
      Throwable refusal;
      synchronized (this) {
        refusal = stopped;
        if (waiting.isEmpty()
            || (refusal == null && inFlight >= ownPlaces && !shared.tryAcquire())) {
          draining = false;
          return;
        }
        next = waiting.remove();
        inFlight += refusal == null ? 1 : 0;
      }
      if (refusal == null) {
        send(next);
      } else {
        next.bytes.completeExceptionally(new Failure(refusal));
      }
    }
  }

  private void send(Waiting next) {
    CompletableFuture<byte[]> request = blobs.get(next.name, next.offset, next.length, urgency);
    track(request);
    request.handle((bytes, failure) -> {
      ended(failure);
      if (failure == null) {
        next.bytes.complete(bytes);
      } else {
        next.bytes.completeExceptionally(new Failure(failure));
      }
      drain();
      return null;
    });
  }

  private synchronized void ended(@Nullable Throwable failure) {
    if (--inFlight >= ownPlaces) {
      shared.release();
    }
    if (failure != null
        && BlobException.unwrap(failure) instanceof BlobException blob
        && (blob.kind() == BlobException.Kind.THROTTLED
            || blob.kind() == BlobException.Kind.TIMED_OUT)) {
      stopped = blob;
    }
  }
}
