package keystone.directory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Verdict;
import org.jspecify.annotations.Nullable;

/** A storage node with no data. It speaks the directory's protocol, and joins succeed at once. */
final class StandInNode implements NodeAgent.Listener {
  private static final String RUN = "run-";

  final NodeAgent agent;
  final List<Verdict> verdicts = new ArrayList<>();
  @Nullable String failure;
  long horizon;

  /** What it reports as the end of every log, or a negative number for no copy. */
  long lastIndex = 7;

  boolean joins = true;

  /** A node that this one never manages to bring in. */
  int stuckJoiner = -1;

  boolean confirms = true;
  boolean reports = true;
  boolean warm = true;

  private final Disk disk;

  StandInNode(
      Loop loop, Network network, Disk disk, List<Address> members, String name, String zone) {
    this.disk = disk;
    agent =
        new NodeAgent(
            loop,
            network,
            disk,
            loop,
            members,
            new NodeProfile(name, zone, new Address(name, 1), new Address(name, 2)),
            this);
    loop.execute(agent::start);
  }

  @Override
  public void imageChanged(ClusterImage previous, ClusterImage image, int[] changedPartitions) {
    if (previous.version() == 0) {
      beginRun();
    }
    for (int partition : changedPartitions) {
      act(image, image.placement(partition));
    }
  }

  /** An empty file stands for each process that has run on the disk. */
  private void beginRun() {
    try {
      disk.open(RUN + agent.incarnation()).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<LogPosition> logRuns() {
    try {
      return disk.list().stream()
          .filter(name -> name.startsWith(RUN))
          .map(name -> new LogPosition(Integer.parseInt(name.substring(RUN.length())), 1))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void horizonMoved(long newHorizon, long version) {
    horizon = newHorizon;
  }

  /** Repeats every request, as a real node's timer does. */
  void repeat() {
    if (agent.incarnation() != 0) {
      agent.image().placements().forEach(placement -> act(agent.image(), placement));
    }
  }

  private void act(ClusterImage image, Placement placement) {
    CopyId mine = new CopyId(agent.node(), agent.incarnation(), 0);
    CopyId named = placement.copyOn(agent.node());
    int partition = placement.partition();
    if (named != null
        && named.incarnation() != agent.incarnation()
        && image.liveCopies(placement) == 0
        && reports) {
      agent.send(
          new PartitionRequest.ReportCopy(
              partition,
              placement.epoch(),
              mine,
              lastIndex >= 0,
              lastIndex >= 0 ? 1 : 0,
              Math.max(0, lastIndex)));
    }
    if (named != null
        && named.incarnation() == agent.incarnation()
        && !named.equals(placement.primary())
        && placement.targets().getFirst() == agent.node()
        && warm) {
      agent.send(new PartitionRequest.OfferToLead(partition, placement.epoch()));
    }
    if (named == null
        || named.incarnation() != agent.incarnation()
        || !named.equals(placement.primary())) {
      return;
    }
    for (long session : confirms ? image.expiredSessions() : List.<Long>of()) {
      agent.send(new PartitionRequest.ConfirmClean(partition, placement.epoch(), session));
    }
    for (int target : placement.targets()) {
      CopyId copy = placement.copyOn(target);
      NodeInfo node = image.node(target);
      if (joins && node.id() != stuckJoiner && node.alive() && (copy == null || !node.runs(copy))) {
        agent.send(
            new PartitionRequest.AddCopy(
                partition,
                placement.epoch(),
                new CopyId(target, node.incarnation(), (int) placement.epoch())));
        return;
      }
    }
  }

  @Override
  public void verdict(Verdict verdict) {
    verdicts.add(verdict);
  }

  @Override
  public void failed(String reason) {
    failure = reason;
  }
}
