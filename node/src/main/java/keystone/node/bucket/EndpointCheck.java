package keystone.node.bucket;

import java.util.concurrent.CompletableFuture;
import keystone.blob.Endpoint;
import keystone.blob.claim.Markers;
import keystone.blob.claim.Standing;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Loop;
import keystone.wire.directory.BucketClaim;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one endpoint holds the cluster's bucket now (B2). A copy that was made within
 * the last two renewals has a good marker, so it also looks for this node's newest upload. Call it
 * on the node's loop only.
 */
final class EndpointCheck {
  private record Upload(int partition, String name, BucketClaim claim) {}

  private final Loop loop;
  private final NodeAgent agent;
  private final Markers markers;
  private final ObjectAudit audit;
  private final Endpoint endpoint;
  private final int position;
  private @Nullable Upload newest;
  private boolean newestMissing;
  private boolean reading;
  private @Nullable CompletableFuture<Standing> next;

  EndpointCheck(
      Loop loop,
      NodeAgent agent,
      Markers markers,
      ObjectAudit audit,
      Endpoint endpoint,
      int position) {
    this.loop = loop;
    this.agent = agent;
    this.markers = markers;
    this.audit = audit;
    this.endpoint = endpoint;
    this.position = position;
  }

  /** Notes an object that a manifest is about to name. */
  void uploaded(int partition, String name) {
    newest = new Upload(partition, name, agent.image().claim());
    newestMissing = false;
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
        .thenCompose(found -> {
          Upload upload = newest;
          return found.permitsWrites() && upload != null && isEvidence(upload)
              ? audit
                  .hasByte(upload.name, 0)
                  .handleAsync(
                      (has, failure) ->
                          failure == null ? weigh(found, upload, has) : Standing.ofFailure(failure),
                      loop)
              : CompletableFuture.completedFuture(found);
        });
  }

  /** A copy that lacks an older upload shows by its marker. A hand-over accepts what is there. */
  private boolean isEvidence(Upload upload) {
    BucketClaim claim = agent.image().claim();
    return claim.tenure() == upload.claim.tenure()
        && (newestMissing || claim.serial() <= upload.claim.serial() + 2)
        && audit.isNeeded(upload.partition, upload.name);
  }

  private Standing weigh(Standing found, Upload upload, boolean present) {
    if (!upload.equals(newest) || !isEvidence(upload)) {
      return found;
    }
    newestMissing = !present;
    return present
        ? found
        : Standing.outdated(
            "%s lacks %s, which was stored there a moment before, so it may be an old copy"
                .formatted(endpoint, upload.name));
  }
}
