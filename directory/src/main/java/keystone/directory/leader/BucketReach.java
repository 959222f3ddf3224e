package keystone.directory.leader;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.BucketReport.Usability;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * Only a primary flushes, so one that cannot use the bucket would fill the memory of all its peers.
 * Its partitions go to backups that can (P16). What one node finds wrong at an endpoint is passed
 * on, since each reads any one of them only rarely (B2).
 */
final class BucketReach {
  private record Report(int incarnation, Usability usability, List<Integer> faultyEndpoints) {}

  private static final Report UNHEARD = new Report(0, Usability.UNSURE, List.of());

  private final DirectoryState state;
  private final Rounds rounds;

  private final Map<Integer, Report> reports = new HashMap<>();
  private List<Integer> faultyEndpoints = List.of();
  private boolean proposing;

  BucketReach(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  void heard(NodeInfo node, BucketReport bucket) {
    reports.put(
        node.id(), new Report(node.incarnation(), bucket.usability(), bucket.faultyEndpoints()));
  }

  List<Integer> faultyEndpoints() {
    return faultyEndpoints;
  }

  void check() {
    ClusterImage image = state.image();
    faultyEndpoints =
        image.nodes().stream()
            .flatMap(node -> reportOf(node).faultyEndpoints.stream())
            .distinct()
            .toList();
    if (proposing
        || image.nodes().stream().noneMatch(this::isCutOff)
        || image.nodes().stream().noneMatch(this::canLead)) {
      return;
    }

    BitSet affected = new BitSet();
    image.nodes().stream()
        .filter(this::isCutOff)
        .forEach(node -> affected.or(state.nodes().holdings().partitionsOf(node.id())));
    for (int partition : affected.stream().toArray()) {
      Placement placement = image.placement(partition);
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

  /** In an outage for all, no flush is lost by a hand-over, and the node may have the data. */
  boolean mayTakeOver(NodeInfo node, int partition) {
    ClusterImage image = state.image();
    return !isCutOff(node) || isCutOff(image.node(image.placement(partition).primary().node()));
  }

  private boolean isCutOff(NodeInfo node) {
    return finds(node, Usability.UNUSABLE);
  }

  private boolean canLead(NodeInfo node) {
    return !node.isBenched() && finds(node, Usability.USABLE);
  }

  private boolean finds(NodeInfo node, Usability usability) {
    return reportOf(node).usability == usability;
  }

  private Report reportOf(NodeInfo node) {
    Report report = reports.get(node.id());
    return node.alive() && report != null && report.incarnation == node.incarnation()
        ? report
        : UNHEARD;
  }
}
