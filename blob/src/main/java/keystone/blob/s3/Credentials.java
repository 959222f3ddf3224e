package keystone.blob.s3;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest keys from a source that may block, such as a file or a token service. It is asked
 * again in the background, so requests wait for it only when there are no usable keys. Any thread
 * may call.
 */
public final class Credentials {
  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);

  /** The SDK's providers cache their answers, so asking often costs little. */
  private static final long REFRESH_MILLIS = 10_000;

  private record Held(CompletableFuture<Keys> ready, Keys keys, long askAgainEpochMillis) {}

  private final Supplier<Keys> source;
  private volatile @Nullable Held held;
  private @Nullable CompletableFuture<Keys> asking;

  /** Asks the source nothing yet. */
  public Credentials(Supplier<Keys> source) {
    this.source = source;
  }

  public static Credentials fixed(String accessKey, String secretKey) {
    Keys keys = new Keys(accessKey, secretKey);
    Credentials credentials = new Credentials(() -> keys);
    credentials.hold(keys, Keys.NEVER);
    return credentials;
  }

  /** Fails as {@code UNAVAILABLE} if there are none and the source gives none. */
  CompletableFuture<Keys> current(long epochMillis) {
    Held latest = held;
    if (latest == null || latest.keys.expiresEpochMillis() <= epochMillis) {
      return ask(epochMillis);
    }
    if (latest.askAgainEpochMillis <= epochMillis) {
      ask(epochMillis);
    }
    return latest.ready;
  }

  /** The store says that the keys have expired, so the next request waits for the source. */
  void expire() {
    held = null;
  }

  private synchronized CompletableFuture<Keys> ask(long epochMillis) {
    if (asking == null || asking.isDone()) {
      Held old = held;
      if (old != null) {
        hold(old.keys, epochMillis + REFRESH_MILLIS);
      }
      asking =
          CompletableFuture.supplyAsync(
              () -> fetch(epochMillis), task -> Thread.ofVirtual().name("s3-keys").start(task));
    }
    return asking;
  }

  private Keys fetch(long epochMillis) {
    try {
      Keys keys = source.get();
      hold(keys, epochMillis + REFRESH_MILLIS);
      return keys;
    } catch (RuntimeException e) {
      if (held != null) {
        LOG.warn("Cannot refresh the blob store's credentials: {}", e.getMessage());
      }
      throw new BlobException(
          BlobException.Kind.UNAVAILABLE,
          "cannot get the blob store's credentials: " + e.getMessage(),
          e);
    }
  }

  private void hold(Keys keys, long askAgainEpochMillis) {
    held = new Held(CompletableFuture.completedFuture(keys), keys, askAgainEpochMillis);
  }
}
