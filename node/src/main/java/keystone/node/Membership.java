package keystone.node;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.client.NodeAgent;
import keystone.model.io.ByteWriter;
import keystone.node.backup.Joiners;
import keystone.node.log.PartitionLog;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.node.primary.Primaries;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.history.RebuiltCopy;

/**
 * Does what the directory's placements say: takes and leaves office (P4), drops copies (P6), and
 * reports where its log ends when a partition has no live replica (P7).
 */
final class Membership {
  private static final int REPORT_EVERY_TICKS = 3;

  private final NodeParts node;
  private final NodeAgent agent;
  private final Primaries primaries;
  private final Joiners joiners;
  private final BitSet orphaned = new BitSet();
  private final BitSet standbys = new BitSet();

  /** Those whose in-sync sets name an earlier process of this node. Only they can be orphaned. */
  private final BitSet ofEarlierProcess = new BitSet();

  /** Those that it leads as a standby, which it stays only while the first target lives. */
  private final BitSet stoodIn = new BitSet();

  private final Map<Integer, PartitionRequest.ReportHistory> histories = new HashMap<>();
  private long ticks;

  Membership(NodeParts node, NodeAgent agent, Primaries primaries, Joiners joiners) {
    this.node = node;
    this.agent = agent;
    this.primaries = primaries;
    this.joiners = joiners;
  }

  void imageChanged(ClusterImage previous, ClusterImage image, int[] changedPartitions) {
    primaries.imageChanged(image);
    if (image.partitionCount() == 0) {
      return;
    }
    node.replicas().setCount(image.partitionCount());
    for (int partition : changedPartitions) {
      follow(image.placement(partition));
    }
    node.replicas().setProcess(image.node(agent.node()).process());
    for (int partition : changedPartitions) {
      checkOrphaned(image, image.placement(partition));
    }
    if (!previous.nodes().equals(image.nodes())) {
      for (int partition : ofEarlierProcess.stream().toArray()) {
        checkOrphaned(image, image.placement(partition));
      }
      for (int partition : stoodIn.stream().toArray()) {
        tellStoreItsPart(image.placement(partition));
      }
    }
    node.wal().syncLater();
  }

  void tick() {
    if (++ticks % REPORT_EVERY_TICKS == 0) {
      orphaned.stream().forEach(partition -> report(agent.image().placement(partition)));
    }
  }

  /** Its one record is of a term that has yet to begin, so that no old log can seem to match it. */
  void take(Peer from, RebuiltCopy rebuilt) {
    int partition = rebuilt.partition();
    if (rebuilt.process() != node.replicas().process()
        || !orphaned.get(partition)
        || agent.image().placement(partition).epoch() != rebuilt.epoch()) {
      from.send(new RebuiltCopy.Reply(rebuilt.id(), null));
      return;
    }
    ByteWriter body = new ByteWriter();
    body.setLevel(node.loop().level().number());
    body.writeRaw(rebuilt.manifest(), 0, rebuilt.manifest().length);
    ByteWriter record = new ByteWriter();
    Records.write(record, rebuilt.epoch() + 1, RecordKind.MANIFEST, body);
    PartitionLog log = new PartitionLog();
    log.append(record.array(), 0, record.size());
    Replica replica = node.replicas().get(partition);
    replica.adopt(replica.newCopy(log.sealedThrough(1, 0, 1)));
    CopyId id = new CopyId(agent.node(), agent.incarnation(), replica.serial());
    node.wal()
        .whenDurable(() ->
            from.send(
                new RebuiltCopy.Reply(
                    rebuilt.id(), new RebuiltCopy.Taken(partition, rebuilt.epoch(), id))));
  }

  private void follow(Placement placement) {
    Replica replica = node.replicas().get(placement.partition());
    joiners.placementSeen(placement, agent.node());
    node.replicas().agendas().changed(placement.partition());
    node.store().pin(placement.partition(), placement.pinned() && placement.involves(agent.node()));
    tellStoreItsPart(placement);
    if (placement.epoch() < replica.promisedEpoch()) {
      // A primary has shown a later epoch. Its placement is on the way.
      return;
    }
    CopyId mine = placement.copyOn(agent.node());
    boolean member = mine != null && mine.incarnation() == agent.incarnation();
    if (mine != null && member) {
      become(replica, mine);
    }
    if (member && placement.primary().equals(mine)) {
      primaries.lead(replica, placement);
      return;
    }
    primaries.leaveOffice(placement.partition());
    if (replica.copy() != null
        && !placement.involves(agent.node())
        && placement.epoch() > replica.promisedEpoch()) {
      replica.drop();
    }
  }

  /**
   * A primary that only stands in for a live first target will soon hand the lead back. So it stays
   * a standby to its store, which copies none of the partition's old data (P12).
   */
  private void tellStoreItsPart(Placement placement) {
    int partition = placement.partition();
    int first = placement.targets().getFirst();
    boolean leads = placement.primary().node() == agent.node();
    boolean standsIn = standbys.get(partition) && agent.image().node(first).alive();
    standbys.set(partition, first != agent.node() && (!leads || standsIn));
    node.store().setStandby(partition, standbys.get(partition));
    stoodIn.set(partition, leads && standbys.get(partition));
    node.store().setLeadsAsStandby(partition, stoodIn.get(partition));
    CopyId successor = placement.successor();
    // The second target is next in line before it has joined, and again after a move of the first.
    boolean next =
        (successor != null && successor.node() == agent.node())
            || placement.targets().indexOf(agent.node()) == 1;
    node.store().setSuccessor(partition, next || stoodIn.get(partition));
  }

  /**
   * A placement can name this process with no join in two cases: when it is the first, and after a
   * report. Then having no copy means that the partition is empty. If an offer has changed the
   * serial since the report, the copy can only have moved ahead, so it takes the old serial back.
   */
  private static void become(Replica replica, CopyId id) {
    if (replica.serial() != id.serial()) {
      replica.takeSerial(id.serial());
    }
    if (replica.copy() == null) {
      replica.adopt(replica.newCopy(new PartitionLog()));
    }
  }

  private void checkOrphaned(ClusterImage image, Placement placement) {
    CopyId mine = placement.copyOn(agent.node());
    boolean earlier = mine != null && mine.incarnation() != agent.incarnation();
    ofEarlierProcess.set(placement.partition(), earlier);
    boolean now = earlier && image.liveCopies(placement) == 0;
    if (now && !orphaned.get(placement.partition())) {
      report(placement);
    }
    orphaned.set(placement.partition(), now);
    if (!now) {
      histories.remove(placement.partition());
    }
  }

  private void report(Placement placement) {
    Replica replica = node.replicas().get(placement.partition());
    Copy held = replica.copy();
    // A rebuilt copy that has not been reinstated vouches for nothing (Q4).
    Copy copy = held != null && held.log().lastTerm() <= placement.epoch() ? held : null;
    CopyId id = new CopyId(agent.node(), agent.incarnation(), replica.serial());
    List<PartitionRequest> reports = new ArrayList<>();
    if (copy != null && isInherited(placement)) {
      reports.add(
          histories.compute(
              placement.partition(),
              (_, known) ->
                  known != null && known.epoch() == placement.epoch()
                      ? known
                      : InheritedLog.historyOf(copy, placement, id, node.replicas())));
    }
    reports.add(
        new PartitionRequest.ReportCopy(
            placement.partition(),
            placement.epoch(),
            id,
            copy != null,
            copy == null ? 0 : copy.log().lastTerm(),
            copy == null ? 0 : copy.log().lastIndex()));
    node.wal().whenDurable(() -> reports.forEach(agent::send));
  }

  /** Whether the log has no position for the process that the set names. */
  private boolean isInherited(Placement placement) {
    CopyId named = placement.copyOn(agent.node());
    return named != null
        && node.wal().runs().stream().noneMatch(run -> run.incarnation() == named.incarnation());
  }
}
