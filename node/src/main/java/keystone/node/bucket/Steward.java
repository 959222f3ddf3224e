package keystone.node.bucket;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.blob.claim.Markers;
import keystone.blob.claim.Standing;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Loop;
import keystone.wire.directory.BucketClaim;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;

/**
 * What the nodes that ought to hold partition 0 do for the whole cluster: they choose its bucket,
 * and keep renewing its claim (B3). Call it on the node's loop only.
 */
final class Steward {
  private static final CompletableFuture<?> NOTHING = CompletableFuture.completedFuture(true);

  private final Loop loop;
  private final NodeAgent agent;
  private final Markers markers;
  private final ObjectAudit audit;
  private final long renewalGapNanos;
  private long serial = -1;
  private long serialSinceNanos;
  private boolean voted;
  private Optional<String> objection = Optional.empty();

  Steward(Loop loop, NodeAgent agent, Markers markers, ObjectAudit audit, long renewalGapNanos) {
    this.loop = loop;
    this.agent = agent;
    this.markers = markers;
    this.audit = audit;
    this.renewalGapNanos = renewalGapNanos;
  }

  boolean holdsOffice() {
    return office().targets().contains(agent.node());
  }

  /** Why this node will not vote for its bucket. */
  Optional<String> objection() {
    return objection;
  }

  /** Does what the markers call for. */
  CompletableFuture<?> act(Standing found) {
    BucketClaim claim = agent.image().claim();
    if (claim.serial() != serial) {
      serial = claim.serial();
      serialSinceNanos = loop.nowNanos();
    }
    if (voted && serial > 0) {
      voted = false;
      markers.deleteVote(processOf(agent.node()));
    }
    if (!holdsOffice()) {
      return NOTHING;
    }
    return switch (found.kind()) {
      case VACANT -> serial == 0 ? vote(claim) : NOTHING;
      // The claim may have been renewed since the first endpoint was read.
      case CHOSEN -> serial == 0 ? renew() : NOTHING;
      case OURS -> loop.nowNanos() - serialSinceNanos >= renewalGapNanos ? renew() : NOTHING;
      case LAGGING -> markers.write(claim);

      case MOSTLY_OURS, UNKNOWN, OUTDATED, IN_USE, WRONG, HANDED_OVER -> NOTHING;
    };
  }

  private CompletableFuture<?> renew() {
    agent.send(
        new PartitionRequest.RenewClaim(0, office().epoch(), serial, loop.random().nextLong()));
    return NOTHING;
  }

  /** A cluster that release 0.1.0 made has objects but no claim, and its bucket must hold them. */
  private CompletableFuture<?> vote(BucketClaim claim) {
    if (voted) {
      return countVotes(claim);
    }
    if (!audit.canSample()) {
      return NOTHING;
    }
    return audit
        .firstMissingOfSample()
        .thenComposeAsync(
            missing -> {
              objection =
                  missing.map(name ->
                      "the bucket lacks the object %s. Check --blob-bucket, and the list and order of --blob-endpoint"
                          .formatted(name));
              return missing.isPresent()
                  ? NOTHING.thenRun(() -> {})
                  : markers.vote(processOf(agent.node())).thenRunAsync(() -> voted = true, loop);
            },
            loop);
  }

  private CompletableFuture<?> countVotes(BucketClaim claim) {
    List<CompletableFuture<Boolean>> votes =
        office().targets().stream().map(node -> markers.hasVote(processOf(node))).toList();
    return CompletableFuture.allOf(votes.toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> {
              boolean won =
                  2 * votes.stream().filter(CompletableFuture::join).count() > votes.size();
              return won && agent.image().claim().serial() == 0
                  ? markers.write(claim).thenRunAsync(this::renew, loop)
                  : NOTHING.thenRun(() -> {});
            },
            loop);
  }

  private long processOf(int node) {
    return agent.image().node(node).process();
  }

  private Placement office() {
    return agent.image().placement(0);
  }
}
