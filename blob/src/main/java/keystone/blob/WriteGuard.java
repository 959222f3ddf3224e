package keystone.blob;

import java.util.concurrent.CompletableFuture;

/**
 * Watches over a store's changes. A server that has failed may come back with another bucket's
 * contents, and requests that were waiting must not follow it there (B2). Any thread may call.
 */
public interface WriteGuard {
  WriteGuard NONE = _ -> CompletableFuture.completedFuture(true);

  /** Succeeds if a look that begins after this call finds the right bucket on the endpoint. */
  CompletableFuture<?> confirm(int endpoint);

  /** An upload was given up without an answer, so the object may yet appear at any time. */
  default void unanswered(String name) {}
}
