package keystone.runtime;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A server that an operator can watch. Any thread may ask. The answers come from the server's own
 * loops, so its counters need no synchronization, and a stuck loop shows as no answer.
 */
public interface Monitored {
  /** What keeps it from taking its share of the work, if anything does. */
  CompletableFuture<Optional<String>> obstacle();

  /** What is wrong that neither a restart nor a wait would cure, if anything. */
  default CompletableFuture<Optional<String>> concern() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  CompletableFuture<Readings> readings();
}
