package keystone.node.bucket;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.Endpoint;
import keystone.blob.claim.Markers;
import keystone.blob.claim.Standing;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one endpoint holds the cluster's bucket now, by its marker, its latest seal and
 * its newest objects (B2). Call it on the node's loop only.
 */
final class EndpointCheck {
  private final Loop loop;
  private final NodeAgent agent;
  private final Markers markers;
  private final NewestObjects newest;
  private final LatestSeal seal;
  private final Endpoint endpoint;
  private final int position;
  private boolean reading;
  private @Nullable CompletableFuture<Standing> next;

  EndpointCheck(
      Loop loop,
      NodeAgent agent,
      Markers markers,
      NewestObjects newest,
      LatestSeal seal,
      Endpoint endpoint,
      int position) {
    this.loop = loop;
    this.agent = agent;
    this.markers = markers;
    this.newest = newest;
    this.seal = seal;
    this.endpoint = endpoint;
    this.position = position;
  }

  NewestObjects newest() {
    return newest;
  }

  LatestSeal seal() {
    return seal;
  }

  /** The result of a reading that begins after this call, and that other callers may share. */
  CompletableFuture<Standing> shared() {
    CompletableFuture<Standing> result = next == null ? new CompletableFuture<>() : next;
    next = result;
    startShared();
    return result;
  }

  private void startShared() {
    CompletableFuture<Standing> result = next;
    if (result != null && !reading) {
      next = null;
      reading = true;
      read()
          .thenAccept(found -> {
            reading = false;
            startShared();
            result.complete(found);
          });
    }
  }

  /** The future completes on the loop, and does not fail. */
  CompletableFuture<Standing> read() {
    return markers
        .judgeAt(position, () -> agent.image().claim(), loop)
        .thenCompose(found ->
            !found.permitsWrites()
                ? CompletableFuture.completedFuture(found)
                : firstMissing()
                    .handleAsync(
                        (missing, failure) ->
                            failure != null
                                ? Standing.ofFailure(failure)
                                : missing.map(this::lacking).orElse(found),
                        loop));
  }

  /** Fails unless the endpoint has the newest objects. */
  CompletableFuture<Void> requireNewest() {
    return newest
        .firstMissing()
        .thenAccept(missing -> {
          if (missing.isPresent()) {
            throw new BlobException(
                BlobException.Kind.UNAVAILABLE, lacking(missing.get()).reason());
          }
        });
  }

  private CompletableFuture<Optional<String>> firstMissing() {
    CompletableFuture<Optional<String>> ofSeal = seal.missing();
    return newest
        .firstMissing()
        .thenCompose(name -> name.isPresent() ? CompletableFuture.completedFuture(name) : ofSeal);
  }

  private Standing lacking(String name) {
    return Standing.outdated(
        "%s lacks %s, one of the cluster's newest objects, so it may be an old copy"
            .formatted(endpoint, name));
  }
}
