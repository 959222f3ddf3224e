package keystone.node;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import keystone.directory.client.NodeAgent;
import keystone.node.bucket.BucketWatch;
import keystone.node.bucket.ObjectAudit;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;

/**
 * Whether a node counts as a full member, so that a rolling restart may go on to the next. Copies
 * that it is given after it has once caught up do not count against it. Call it on the node's loop.
 */
final class Readiness {
  private static final long SILENCE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final NodeAgent agent;
  private final BucketWatch bucket;
  private final ObjectAudit audit;
  private boolean caughtUp;

  Readiness(NodeAgent agent, BucketWatch bucket, ObjectAudit audit) {
    this.bucket = bucket;
    this.audit = audit;
    this.agent = agent;
  }

  Optional<String> obstacle() {
    ClusterImage image = agent.image();
    if (agent.incarnation() == 0) {
      return Optional.of("it has not registered with the directory");
    }
    if (agent.silenceNanos() > SILENCE_LIMIT_NANOS || !image.node(agent.node()).alive()) {
      return Optional.of("it is out of touch with the directory");
    }
    long lacking = caughtUp ? 0 : image.placements().stream().filter(this::waitsForUs).count();
    caughtUp = lacking == 0;
    if (!caughtUp) {
      return Optional.of("it has yet to catch up on " + lacking + " partitions");
    }
    return bucket
        .obstacle()
        .or(() -> audit.missing().stream().findFirst().map(name -> "the bucket lacks " + name));
  }

  private boolean waitsForUs(Placement placement) {
    ClusterImage image = agent.image();
    CopyId own = placement.copyOn(agent.node());
    return placement.targets().contains(agent.node())
        && (own == null || !image.isAlive(own))
        && image.liveCopies(placement) < placement.targets().size();
  }
}
