package keystone.blob;

import java.util.concurrent.CompletableFuture;

/**
 * Watches over a store's changes. A server that has failed may come back with another bucket's
 * contents, and requests that were waiting must not follow it there (B2). Any thread may call.
 */
public interface WriteGuard {
  WriteGuard NONE = _ -> CompletableFuture.completedFuture(true);

  /** Follows a failure. Succeeds if a look that begins after this call finds the right bucket. */
  CompletableFuture<?> reinspect(int endpoint);

  /** Precedes any other upload or delete. Succeeds if the right bucket was there a moment ago. */
  default CompletableFuture<?> admit(int endpoint) {
    return CompletableFuture.allOf();
  }

  /** An upload was given up without an answer, so the object may yet appear at any time. */
  default void unanswered(String name) {}
}
