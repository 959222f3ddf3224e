package keystone.node.bucket;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.blob.lease.Backoff;
import keystone.blob.lease.BucketLease;
import keystone.blob.lease.Depth;
import keystone.blob.lease.LeaseTerms;
import keystone.blob.lease.Markers;
import keystone.blob.lease.Standing;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Loop;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;

/**
 * What the nodes that ought to hold partition 0 do for the whole cluster: they choose its bucket,
 * and keep renewing its owner record and its markers (B3). The first that is alive does it, and the
 * others when that one is late. Call it on the node's loop only.
 */
final class LeaseRenewer {
  private static final CompletableFuture<?> NOTHING = CompletableFuture.completedFuture(true);

  private final Loop loop;
  private final NodeAgent agent;
  private final BucketLease lease;
  private final Markers markers;
  private final ObjectAudit audit;
  private final long renewalGapNanos;

  /** Each renewer waits this much longer than the one before. */
  private final long staggerNanos;

  private final Backoff backoff;
  private long serial = -1;
  private long serialSinceNanos;
  private long roundEndNanos;
  private boolean inRound;
  private boolean renewing;
  private boolean voted;
  private Optional<String> objection = Optional.empty();

  LeaseRenewer(Loop loop, NodeAgent agent, BucketLease lease, ObjectAudit audit, LeaseTerms terms) {
    this.loop = loop;
    this.agent = agent;
    this.lease = lease;
    this.markers = lease.markers();
    this.audit = audit;
    renewalGapNanos = terms.durationNanos();
    staggerNanos = renewalGapNanos / 8;
    backoff = new Backoff(loop, terms.maxPauseNanos());
    roundEndNanos = loop.nowNanos();
  }

  /** Why this node will not vote for its bucket. */
  Optional<String> objection() {
    return objection;
  }

  void tick() {
    if (inRound) {
      return;
    }
    boolean hasRenewed = renewing && agent.image().ownerRecord().serial() != serial;
    if (agent.image().ownerRecord().serial() != serial) {
      serial = agent.image().ownerRecord().serial();
      serialSinceNanos = loop.nowNanos();
      renewing = false;
      backoff.reset();
    }
    if (voted && serial > 0) {
      voted = false;
      markers.deleteVote(processOf(agent.node()));
    }
    int rank = rank();
    boolean awaitsDirectory = renewing && loop.nowNanos() - roundEndNanos < staggerNanos / 2;
    if (rank < 0 || awaitsDirectory || !backoff.isOver()) {
      return;
    }
    if (serial == 0 || hasRenewed) {
      startRound(Depth.INSPECTION);
    } else if (lease.standing().permitsWrites() && (isRenewalDue(rank) || isMarkerLate())) {
      startRound(Depth.MARKER);
    }
  }

  boolean isRenewer() {
    return office().targets().contains(agent.node());
  }

  /** Its place among the renewers that are alive, or -1. */
  private int rank() {
    return office().targets().stream()
        .filter(node -> node == agent.node() || agent.image().node(node).alive())
        .toList()
        .indexOf(agent.node());
  }

  private boolean isRenewalDue(int rank) {
    return loop.nowNanos() - serialSinceNanos >= renewalGapNanos + rank * staggerNanos;
  }

  private boolean isMarkerLate() {
    return lease.foundLaggingSince(roundEndNanos)
        && lease.foundLaggingSince(serialSinceNanos + staggerNanos);
  }

  private void startRound(Depth depth) {
    inRound = true;
    round(depth)
        .whenCompleteAsync(
            (_, failure) -> {
              inRound = false;
              roundEndNanos = loop.nowNanos();
              // A new cluster waits for nothing but the others' votes.
              if (serial > 0
                  || failure != null
                  || lease.standing().kind() != Standing.Kind.VACANT
                  || objection.isPresent()) {
                backoff.pause();
              }
            },
            loop);
  }

  /** Markers are written only where an inspection has just passed. */
  private CompletableFuture<Void> round(Depth depth) {
    return lease
        .readAll(depth)
        .thenCompose(found ->
            found.kind() == Standing.Kind.LAGGING && depth != Depth.INSPECTION
                ? round(Depth.INSPECTION)
                : act(found).thenRun(() -> {}));
  }

  /**
   * Does what the markers call for, unless the record has been renewed since the first was read.
   */
  private CompletableFuture<?> act(Standing found) {
    OwnerRecord ownerRecord = agent.image().ownerRecord();
    if (ownerRecord.serial() != serial) {
      return NOTHING;
    }
    return switch (found.kind()) {
      case VACANT -> vote(ownerRecord);
      case CHOSEN -> renew();
      case OURS -> isRenewalDue(0) ? renew() : NOTHING;
      case LAGGING -> markers.write(ownerRecord);
      case MOSTLY_OURS, UNKNOWN, OUTDATED, IN_USE, WRONG, HANDED_OVER -> NOTHING;
    };
  }

  private CompletableFuture<?> renew() {
    renewing = true;
    agent.send(
        new PartitionRequest.RenewOwnerRecord(
            0, office().epoch(), serial, loop.random().nextLong()));
    return NOTHING;
  }

  /**
   * A cluster that release 0.1.0 made has objects but no owner record, and its bucket must hold
   * them.
   */
  private CompletableFuture<?> vote(OwnerRecord ownerRecord) {
    if (voted) {
      return countVotes(ownerRecord);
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

  private CompletableFuture<?> countVotes(OwnerRecord ownerRecord) {
    List<CompletableFuture<Boolean>> votes =
        office().targets().stream().map(node -> markers.hasVote(processOf(node))).toList();
    return CompletableFuture.allOf(votes.toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> {
              boolean won =
                  2 * votes.stream().filter(CompletableFuture::join).count() > votes.size();
              return won && agent.image().ownerRecord().serial() == 0
                  ? markers.write(ownerRecord).thenRunAsync(this::renew, loop)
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
