package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import org.jspecify.annotations.Nullable;

/**
 * One range of one object, read once for everyone who waits for a part of it. It keeps its place in
 * the window while it backs off, so a store that answers 503 is offered less and less.
 */
final class Fetch extends Transfer {
  /** One caller's read. */
  record Waiter(
      long offset, int length, int team, long deadlineNanos, CompletableFuture<byte[]> result) {
    long end() {
      return offset + length;
    }
  }

  /** Fetching a gap this small costs less than a second request. */
  private static final int MAX_GAP_BYTES = 4 << 10;

  private static final int MAX_MERGED_BYTES = 1 << 20;
  private static final int MAX_HEDGED_BYTES = 256 << 10;
  private static final int SMALL_BYTES = 32 << 10;
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(1);
  private static final long QUERY_PATIENCE_NANOS = SECONDS.toNanos(2);
  private static final long OTHER_PATIENCE_NANOS = SECONDS.toNanos(30);

  /** An attempt counts as lost after this long, plus a millisecond for every 32 bytes. */
  private static final long ATTEMPT_TIMEOUT_MILLIS = 5000;

  final String name;
  private final Reads reads;
  private final List<Waiter> waiters = new ArrayList<>(1);
  private long offset;
  private boolean started;
  private boolean ended;
  private boolean hedged;
  private boolean startedIdle;
  private long startedNanos;
  private int attemptsInFlight;
  private long backoffNanos = FIRST_BACKOFF_NANOS;

  Fetch(Reads reads, Lane lane, String name, Waiter first) {
    super(lane, first.length);
    this.reads = reads;
    this.name = name;
    this.offset = first.offset;
    this.deadlineNanos = first.deadlineNanos;
    this.team = first.team;
    waiters.add(first);
  }

  /** Takes the waiter on if that delays nobody: a query never waits for a background transfer. */
  boolean tryJoin(Lane wanted, Waiter waiter) {
    long start = Math.min(offset, waiter.offset);
    long span = Math.max(offset + sizeBytes, waiter.end()) - start;
    boolean covered = span == sizeBytes;
    boolean near =
        span <= MAX_MERGED_BYTES && span <= (long) sizeBytes + waiter.length + MAX_GAP_BYTES;
    if (wanted != lane
        || !(covered || (near && !started && lane.mayGrowTo(span, reads.dispatcher.nowNanos())))) {
      return false;
    }
    waiters.add(waiter);
    if (!started) {
      offset = start;
      lane.amend(this, (int) span, waiter);
    }
    return true;
  }

  @Override
  void start() {
    started = true;
    startedIdle = reads.dispatcher.isIdle();
    startedNanos = reads.dispatcher.nowNanos();
    attempt();
    if (lane.priority == Priority.LOOKUP && sizeBytes <= SMALL_BYTES) {
      for (int copy = reads.hedging.copiesOfLookup(lane.inFlight(), startedNanos);
          copy > 1 && !ended;
          copy--) {
        hedge();
      }
    }
  }

  @Override
  void refuse(BlobException reason) {
    reads.counts.refused.add(waiters.size());
    fail(reason);
  }

  /** Called every few milliseconds: enforces deadlines, and hedges. */
  void check(long nowNanos) {
    if (!isWanted(nowNanos) && !started) {
      lane.remove(this);
      end(false);
    } else if (attemptsInFlight == 1
        && !hedged
        && !waiters.isEmpty()
        && isHedgeable()
        && lane.queued() == 0
        && reads.hedging.tryHedge(nowNanos - startedNanos)) {
      hedge();
    }
  }

  private void hedge() {
    hedged = true;
    reads.counts.hedges.increment();
    attempt();
  }

  void fail(BlobException reason) {
    end(false);
    waiters.forEach(waiter -> waiter.result.completeExceptionally(reason));
  }

  boolean isQueued() {
    return !started;
  }

  private boolean isHedgeable() {
    return lane.priority.isAwaited() && sizeBytes <= MAX_HEDGED_BYTES;
  }

  /** Lets go of the waiters who have cancelled or run out of time, and says if any is left. */
  private boolean isWanted(long nowNanos) {
    for (int i = waiters.size() - 1; i >= 0; i--) {
      Waiter waiter = waiters.get(i);
      if (waiter.deadlineNanos <= nowNanos || waiter.result.isDone()) {
        waiters.remove(i);
        waiter.result.completeExceptionally(
            new BlobException(Kind.TIMED_OUT, "the blob store did not answer in time"));
      }
    }
    return !waiters.isEmpty();
  }

  private void attempt() {
    long sentNanos = reads.dispatcher.nowNanos();
    if (!isWanted(sentNanos)) {
      end(false);
      return;
    }
    attemptsInFlight++;
    reads.dispatcher.charge(sizeBytes);
    reads.counts.gets.increment();
    reads.counts.getBytes.add(sizeBytes);
    Urgency urgency = new Urgency(lane.priority, ATTEMPT_TIMEOUT_MILLIS + sizeBytes / 32);
    CompletableFuture<byte[]> request = reads.store.get(name, offset, sizeBytes, urgency);
    if (sizeBytes <= SMALL_BYTES) {
      reads.time(request);
    }
    request.whenCompleteAsync(
        (bytes, failure) -> answered(bytes, failure, sentNanos), reads.dispatcher.loop);
  }

  private void answered(byte @Nullable [] bytes, @Nullable Throwable failure, long sentNanos) {
    attemptsInFlight--;
    long nowNanos = reads.dispatcher.nowNanos();
    if (bytes != null && isHedgeable()) {
      reads.hedging.observe(nowNanos - sentNanos, nowNanos);
    }
    if (bytes != null && sizeBytes <= SMALL_BYTES) {
      reads.dispatcher.observe(nowNanos - sentNanos, startedIdle);
    }
    if (!ended && bytes != null) {
      deliver(bytes);
    } else if (!ended && failure != null && attemptsInFlight == 0) {
      failed(BlobException.of(failure));
    }
  }

  private void deliver(byte[] bytes) {
    reads.noteAnswer();
    end(true);
    for (Waiter waiter : waiters) {
      int from = (int) (waiter.offset - offset);
      waiter.result.complete(
          waiter.length == sizeBytes
              ? bytes
              : Arrays.copyOfRange(bytes, from, from + waiter.length));
    }
  }

  private void failed(BlobException failure) {
    if (failure.isLoss()) {
      reads.onMissing.accept(name);
    }
    long patienceNanos = lane.priority.isAwaited() ? QUERY_PATIENCE_NANOS : OTHER_PATIENCE_NANOS;
    boolean isOutage =
        failure.retryable() && reads.noteFailure(QUERY_PATIENCE_NANOS) >= QUERY_PATIENCE_NANOS;
    if (isOutage && lane.priority.isAwaited()) {
      // Its client's connection is needed for cached data, and another replica may have this.
      fail(new BlobException(Kind.UNAVAILABLE, String.valueOf(failure.getMessage()), failure));
    } else if (failure.retryable() && reads.dispatcher.nowNanos() - startedNanos < patienceNanos) {
      reads.counts.retries.increment();
      long delayNanos = reads.dispatcher.loop.random().nextLong(backoffNanos / 2, backoffNanos);
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 2);
      reads.dispatcher.loop.schedule(delayNanos, this::attempt);
    } else if (failure.kind() == Kind.TRUNCATED) {
      splitTruncated(failure);
    } else {
      fail(failure);
      if (failure.retryable()) {
        reads.gaveUp(failure);
      }
    }
  }

  /** Only the reads that reach furthest are known to be out of range; the others try again. */
  private void splitTruncated(BlobException failure) {
    end(false);
    for (Waiter waiter : waiters) {
      if (waiter.end() == offset + sizeBytes) {
        waiter.result.completeExceptionally(failure);
      } else {
        reads.add(name, lane, waiter);
      }
    }
  }

  private void end(boolean delivered) {
    if (!ended) {
      ended = true;
      reads.remove(this);
      if (started) {
        reads.dispatcher.finished(this, delivered);
      }
    }
  }
}
