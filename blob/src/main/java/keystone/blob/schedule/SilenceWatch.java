package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.Endpoint;
import keystone.runtime.Loop;

/**
 * Fails a command's requests to one endpoint once that has answered nothing for half a minute. A
 * request may be slow only because it is large or queued, so probes ask meanwhile. For one loop,
 * but any thread may call {@link #hasGivenUp} and {@link #failure}.
 */
final class SilenceWatch {
  private static final int PATIENCE_SECONDS = 30;

  private final Loop loop;
  private final Endpoint endpoint;
  private final Map<Long, CompletableFuture<?>> waiting = new LinkedHashMap<>();
  private long requestCount;

  /** Ticks are counted, so that a pause of this process is not held against the store. */
  private volatile int silentSeconds;

  /** It outlasts a failed request, since the caller may be about to try again. */
  private boolean owesAnswer;

  private boolean ticking;

  SilenceWatch(Loop loop, Endpoint endpoint) {
    this.loop = loop;
    this.endpoint = endpoint;
  }

  /** It stays so until a probe is answered, so that tidying up does not wait all over again. */
  boolean hasGivenUp() {
    return silentSeconds >= PATIENCE_SECONDS;
  }

  BlobException failure() {
    return new BlobException(
        BlobException.Kind.GIVEN_UP, endpoint + " has not answered for " + PATIENCE_SECONDS + " s");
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
    int seconds = silentSeconds + 1;
    silentSeconds = seconds;
    if (hasGivenUp()) {
      List.copyOf(waiting.values()).forEach(result -> result.completeExceptionally(failure()));
    }
    if (seconds > 1) {
      endpoint
          .answersWithin(SECONDS.toMillis(PATIENCE_SECONDS))
          .thenAcceptAsync(
              answered -> {
                if (answered) {
                  heard();
                }
              },
              loop);
    }
    planTick();
  }
}
