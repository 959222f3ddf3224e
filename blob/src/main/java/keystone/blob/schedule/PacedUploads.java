package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.runtime.Loop;

/**
 * Keeps about as many uploads in flight as the link has lately carried in a few seconds. More would
 * each move so slowly that they looked lost, and all begin again. Any thread may call.
 */
public final class PacedUploads extends ForwardingBlobStore {
  /** A third of the least time that an upload is given. */
  private static final long TARGET_NANOS = SECONDS.toNanos(5);

  /** A larger upload shows its own progress, so it needs no more of the link than one of these. */
  private static final int MAX_COUNTED_BYTES = 256 << 10;

  private record Waiting(int countedBytes, CompletableFuture<Boolean> turn) {}

  private final Loop loop;
  private final Executor starter;
  private final Window window = new Window();
  private final Queue<Waiting> queue = new ArrayDeque<>();
  private final long originNanos;
  private long inFlightBytes;

  /**
   * Makes one that knows nothing of the link.
   *
   * @param starter begins each put, which hashes its whole body
   */
  public PacedUploads(BlobStore below, Loop loop, Executor starter) {
    super(below);
    this.loop = loop;
    this.starter = starter;
    originNanos = loop.nowNanos();
    window.set(4L * MAX_COUNTED_BYTES, TARGET_NANOS);
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    ByteBuffer body = content.slice();
    return inTurn(body.remaining(), () -> super.put(name, body, priority), starter);
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    return new QueuedUpload(
        super.upload(name, priority), (sizeBytes, part) -> inTurn(sizeBytes, part, Runnable::run));
  }

  private CompletableFuture<Void> inTurn(
      int sizeBytes, Supplier<CompletableFuture<Void>> request, Executor where) {
    Waiting waiting =
        new Waiting(Math.min(sizeBytes, MAX_COUNTED_BYTES), new CompletableFuture<>());
    // If it is cancelled before its turn, the request is never made.
    CompletableFuture<Void> result = waiting.turn.thenComposeAsync(_ -> request.get(), where);
    waiting
        .turn
        .thenCompose(_ -> result)
        .whenCompleteAsync((_, failure) -> finished(waiting.countedBytes, failure == null), loop);
    loop.execute(() -> {
      queue.add(waiting);
      startWhatFits();
    });
    return result;
  }

  private void finished(int countedBytes, boolean delivered) {
    inFlightBytes -= countedBytes;
    window.delivered(delivered ? countedBytes : 0, loop.nowNanos() - originNanos);
    startWhatFits();
  }

  private void startWhatFits() {
    while (!queue.isEmpty() && inFlightBytes < window.sizeBytes(loop.nowNanos() - originNanos)) {
      Waiting next = queue.remove();
      inFlightBytes += next.countedBytes;
      next.turn.complete(true);
    }
  }
}
