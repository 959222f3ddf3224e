package keystone.node.bucket;

import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.claim.Seals;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.wire.directory.Seal;

/**
 * Looks for one endpoint's latest seal. On the primary of partition 0, it also deletes those that
 * were replaced a grace time ago (B8). Call it on the node's loop only.
 */
final class LatestSeal {
  private final NodeParts node;
  private final NodeAgent agent;
  private final BlobStore blobs;
  private final Seals seals;
  private final int endpoint;
  private Optional<Seal> ripening = Optional.empty();
  private Optional<Seal> swept = Optional.empty();
  private long ripeAtNanos;
  private boolean sweeping;

  LatestSeal(NodeParts node, NodeAgent agent, BlobStore blobs, Seals seals, int endpoint) {
    this.node = node;
    this.agent = agent;
    this.blobs = blobs;
    this.seals = seals;
    this.endpoint = endpoint;
    ripeAtNanos = node.loop().nowNanos();
  }

  Seals seals() {
    return seals;
  }

  /** Completes, on the loop, with its name if the bucket lacks it. It fails if that is unknown. */
  CompletableFuture<Optional<String>> missing() {
    return agent
        .latestSeal(endpoint)
        .map(seal ->
            seals
                .has(seal)
                .thenApplyAsync(has -> has ? Optional.<String>empty() : lacking(seal), node.loop()))
        .orElse(CompletableFuture.completedFuture(Optional.empty()));
  }

  private Optional<String> lacking(Seal seal) {
    if (agent.silenceNanos() > node.settings().bucketLease().toNanos()
        || !agent.latestSeal(endpoint).equals(Optional.of(seal))) {
      throw new BlobException(
          BlobException.Kind.UNAVAILABLE,
          seals.nameOf(seal) + " is gone, and only the directory can say whether rightly");
    }
    return Optional.of(seals.nameOf(seal));
  }

  void sweep(BooleanSupplier mayDelete) {
    long now = node.loop().nowNanos();
    if (sweeping || now - ripeAtNanos < 0) {
      return;
    }
    Optional<Seal> ripe = ripening;
    ripening = agent.latestSeal(endpoint);
    ripeAtNanos = now + node.settings().deletionGrace().toNanos();
    boolean inCharge = agent.image().placement(0).primary().node() == agent.node();
    if (inCharge && ripe.isPresent() && !ripe.equals(swept) && mayDelete.getAsBoolean()) {
      sweeping = true;
      seals
          .before(ripe.get(), blobs)
          .thenComposeAsync(names -> deleteEach(names.iterator(), mayDelete), node.loop())
          .whenCompleteAsync(
              (done, failure) -> {
                sweeping = false;
                swept = failure == null && done ? ripe : swept;
              },
              node.loop());
    }
  }

  /** One at a time is still faster than they are made. */
  private CompletableFuture<Boolean> deleteEach(Iterator<String> names, BooleanSupplier mayDelete) {
    return names.hasNext() && mayDelete.getAsBoolean()
        ? seals
            .delete(names.next())
            .thenComposeAsync(_ -> deleteEach(names, mayDelete), node.loop())
        : CompletableFuture.completedFuture(!names.hasNext());
  }
}
