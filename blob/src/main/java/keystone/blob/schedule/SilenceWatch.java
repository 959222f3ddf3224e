package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;
import static keystone.blob.CommandBlobs.PATIENCE_SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.Endpoint;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Fails a command's requests to one endpoint once none of their kind has succeeded for half a
 * minute. A request may be slow only because it is large or queued, so probes ask meanwhile. For
 * one loop, but any thread may call {@link #hasGivenUp} and {@link #failure}.
 */
final class SilenceWatch {
  /** A request that is answered promptly needs no probe. */
  private static final int FIRST_PROBE_SECONDS = 2;

  /** One that hangs leaves an unfinished upload behind, so these are few. */
  private static final int UPLOAD_PROBE_SECONDS = 5;

  private final Loop loop;
  private final String complaint;
  private final int probeSeconds;
  private final Supplier<CompletableFuture<?>> probe;
  private final BooleanSupplier isExcused;
  private final Map<Long, CompletableFuture<?>> waiting = new LinkedHashMap<>();
  private long requestCount;

  /** Ticks are counted, so that a pause of this process is not held against the store. */
  private volatile int silentSeconds;

  /** It outlasts a failed request, since the caller may be about to try again. */
  private boolean owesAnswer;

  private boolean ticking;
  private volatile String lastRefusal = "";

  private SilenceWatch(
      Loop loop,
      String complaint,
      int probeSeconds,
      Supplier<CompletableFuture<?>> probe,
      BooleanSupplier isExcused) {
    this.loop = loop;
    this.complaint = complaint;
    this.probeSeconds = probeSeconds;
    this.probe = probe;
    this.isExcused = isExcused;
  }

  static SilenceWatch ofAllRequests(Loop loop, Endpoint endpoint) {
    return new SilenceWatch(
        loop,
        endpoint + " has not answered",
        1,
        () -> endpoint.probeRead(SECONDS.toMillis(PATIENCE_SECONDS)),
        () -> false);
  }

  /** It counts only the seconds in which the endpoint answers other requests. */
  static SilenceWatch ofUploads(Loop loop, Endpoint endpoint, SilenceWatch ofAllRequests) {
    return new SilenceWatch(
        loop,
        endpoint + " has taken no upload",
        UPLOAD_PROBE_SECONDS,
        endpoint::probeUpload,
        () -> ofAllRequests.silentSeconds > FIRST_PROBE_SECONDS);
  }

  /** It stays so until a probe is answered, so that tidying up does not wait all over again. */
  boolean hasGivenUp() {
    return silentSeconds >= PATIENCE_SECONDS;
  }

  BlobException failure() {
    return new BlobException(
        BlobException.Kind.GIVEN_UP, complaint + " for " + PATIENCE_SECONDS + " s" + lastRefusal);
  }

  void watch(CompletableFuture<?> result) {
    long number = requestCount++;
    waiting.put(number, result);
    owesAnswer = true;
    result.whenCompleteAsync(
        (_, failure) -> {
          waiting.remove(number);
          if (failure == null) {
            heard();
          }
        },
        loop);
    planTick();
  }

  private void heard() {
    silentSeconds = 0;
    lastRefusal = "";
    owesAnswer = !waiting.isEmpty();
  }

  private void planTick() {
    if (!ticking) {
      ticking = true;
      loop.schedule(SECONDS.toNanos(1), this::tick);
    }
  }

  private void tick() {
    ticking = false;
    if (!owesAnswer) {
      return;
    }
    planTick();
    if (isExcused.getAsBoolean()) {
      return;
    }
    int seconds = silentSeconds + 1;
    silentSeconds = seconds;
    if (hasGivenUp()) {
      List.copyOf(waiting.values()).forEach(result -> result.completeExceptionally(failure()));
    }
    if (seconds >= FIRST_PROBE_SECONDS && seconds % probeSeconds == 0) {
      probe.get().whenCompleteAsync((_, failure) -> probed(failure), loop);
    }
  }

  /** A refusal for good is an answer too: the requests themselves would get theirs. */
  private void probed(@Nullable Throwable failure) {
    BlobException refusal = failure == null ? null : BlobException.of(failure);
    if (refusal == null || !refusal.retryable()) {
      heard();
    } else if (refusal.kind() != BlobException.Kind.TIMED_OUT) {
      lastRefusal = " (" + refusal.getMessage() + ")";
    }
  }
}
