package keystone.blob.s3;

import java.util.concurrent.TimeUnit;

/**
 * How long each attempt at one upload may take. A client cannot tell a silent connection from a
 * slow link, so the limit starts short, and doubles whenever an attempt has used it up.
 */
final class UploadTimeout {
  private static final long FIRST_MILLIS = 30_000;

  private final long longestMillis;
  private long limitMillis;
  private long startNanos;

  UploadTimeout(int bytes) {
    longestMillis = S3BlobStore.timeoutMillisFor(bytes);
  }

  /** The limit of an attempt that starts now. */
  synchronized long nextMillis() {
    long nowNanos = System.nanoTime();
    if (limitMillis == 0 || nowNanos - startNanos >= TimeUnit.MILLISECONDS.toNanos(limitMillis)) {
      limitMillis = Math.min(longestMillis, Math.max(FIRST_MILLIS, 2 * limitMillis));
    }
    startNanos = nowNanos;
    return limitMillis;
  }
}
