package keystone.directory.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * Only a primary flushes, so one that cannot use the bucket would fill the memory of all its peers.
 * Its partitions go to backups that can (P16).
 */
final class BucketReach {
  private record Report(int incarnation, Heartbeat.Bucket bucket) {}

  private final DirectoryState state;
  private final Rounds rounds;

  private final Map<Integer, Report> reports = new HashMap<>();
  private boolean proposing;

  BucketReach(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  void heard(NodeInfo node, Heartbeat.Bucket bucket) {
    reports.put(node.id(), new Report(node.incarnation(), bucket));
  }

  void check() {
    ClusterImage image = state.image();
    if (proposing
        || image.nodes().stream().noneMatch(this::isCutOff)
        || image.nodes().stream().noneMatch(this::canLead)) {
      return;
    }

    for (Placement placement : image.placements()) {
      if (isCutOff(image.node(placement.primary().node()))) {
        placement.inSync().stream()
            .filter(copy -> image.isAlive(copy) && canLead(image.node(copy.node())))
            .findFirst()
            .ifPresent(heir -> handOver(placement, heir));
      }
    }
  }

  private void handOver(Placement placement, CopyId heir) {
    rounds.propose(new Command.Recover(placement.partition(), placement.epoch(), List.of(heir)));
    if (!proposing) {
      proposing = true;
      rounds.afterNext(_ -> proposing = false);
    }
  }

  boolean isCutOff(NodeInfo node) {
    return finds(node, Heartbeat.Bucket.UNUSABLE);
  }

  private boolean canLead(NodeInfo node) {
    return !node.isBenched() && finds(node, Heartbeat.Bucket.USABLE);
  }

  private boolean finds(NodeInfo node, Heartbeat.Bucket bucket) {
    return node.alive() && new Report(node.incarnation(), bucket).equals(reports.get(node.id()));
  }
}
