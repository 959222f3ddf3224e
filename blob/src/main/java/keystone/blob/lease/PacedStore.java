package keystone.blob.lease;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Reads more and more slowly while a store throttles, and repeats a throttled read until its
 * timeout has passed (B9). Read on the loop only. Reads complete there.
 */
public final class PacedStore extends ForwardingBlobStore {
  private record Range(String name, long offset, int length) {}

  private final Loop loop;
  private final LeaseTerms terms;

  // S3 throttles each prefix by itself, and markers and their like share one.
  private final Backoff ofMarkers;
  private final Backoff ofData;

  /** Reads that wait for a pause to end. They are sent later, so any caller may share one. */
  private final Map<Range, CompletableFuture<byte[]>> unsent = new HashMap<>();

  private long readCount;

  public PacedStore(BlobStore below, Loop loop, LeaseTerms terms) {
    super(below);
    this.loop = loop;
    this.terms = terms;
    ofMarkers = new Backoff(loop, terms.maxPauseNanos());
    ofData = new Backoff(loop, terms.maxPauseNanos());
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    return keepTrying(new Range(name, offset, length), urgency, loop.nowNanos());
  }

  /** The future fails if the store does not say. */
  public CompletableFuture<Boolean> hasByte(String name, long offset) {
    return Markers.found(get(name, offset, 1, terms.urgency())).thenApply(Optional::isPresent);
  }

  boolean areMarkersThrottled() {
    return !ofMarkers.isReset();
  }

  long readCount() {
    return readCount;
  }

  static boolean isThrottling(@Nullable Throwable failure) {
    return failure != null && BlobException.of(failure).kind() == BlobException.Kind.THROTTLED;
  }

  private CompletableFuture<byte[]> keepTrying(Range range, Urgency urgency, long sinceNanos) {
    return afterPause(range, urgency)
        .exceptionallyCompose(failure -> {
          long passedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nowNanos() - sinceNanos);
          return isThrottling(failure) && passedMillis < urgency.timeoutMillis()
              ? keepTrying(range, urgency, sinceNanos)
              : CompletableFuture.failedFuture(failure);
        });
  }

  private CompletableFuture<byte[]> afterPause(Range range, Urgency urgency) {
    Backoff backoff = Markers.isMarkerOrVote(range.name) ? ofMarkers : ofData;
    return backoff.isOver()
        ? send(range, urgency, backoff)
        : unsent.computeIfAbsent(
            range,
            _ ->
                backoff
                    .over()
                    .thenCompose(_ -> {
                      unsent.remove(range);
                      return send(range, urgency, backoff);
                    }));
  }

  private CompletableFuture<byte[]> send(Range range, Urgency urgency, Backoff backoff) {
    readCount++;
    return super.get(range.name, range.offset, range.length, urgency)
        .whenCompleteAsync(
            (_, failure) -> {
              if (isThrottling(failure)) {
                backoff.pause();
              } else {
                backoff.ease();
              }
            },
            loop);
  }
}
