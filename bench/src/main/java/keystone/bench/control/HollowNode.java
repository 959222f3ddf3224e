package keystone.bench.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.BitSet;
import java.util.List;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Verdict;

/** A real agent with no data behind it. As a primary it completes each join after a fixed time. */
final class HollowNode implements NodeAgent.Listener {
  private static final long JOIN_NANOS = MILLISECONDS.toNanos(500);
  private static final long REPEAT_NANOS = SECONDS.toNanos(5);

  private final Loop loop;
  private final NodeAgent agent;
  private final long partitionBytes;
  private final BitSet led = new BitSet();

  /** Call it on the loop. */
  HollowNode(
      Loop loop,
      Network network,
      Disk disk,
      List<Address> members,
      NodeProfile profile,
      long partitionBytes) {
    this.loop = loop;
    this.partitionBytes = partitionBytes;
    // A thousand stand-ins share a disk, so they save no marks.
    agent = new NodeAgent(loop, network, disk, _ -> {}, members, profile, this);
    agent.start();
    loop.schedule(loop.random().nextLong(REPEAT_NANOS), this::repeat);
  }

  @Override
  public void imageChanged(ClusterImage previous, ClusterImage image, int[] changedPartitions) {
    for (int partition : changedPartitions) {
      led.set(partition, image.placement(partition).primary().incarnation() == agent.incarnation());
      if (led.get(partition)) {
        join(image.placement(partition));
      }
    }
  }

  private void repeat() {
    led.stream()
        .mapToObj(agent.image()::placement)
        .forEach(placement -> {
          agent.send(
              new PartitionRequest.ReportLoad(
                  placement.partition(), placement.epoch(), partitionBytes, 0));
          agent
              .image()
              .expiredSessions()
              .forEach(session ->
                  agent.send(
                      new PartitionRequest.ConfirmClean(
                          placement.partition(), placement.epoch(), session)));
          join(placement);
        });
    loop.schedule(REPEAT_NANOS, this::repeat);
  }

  private void join(Placement placement) {
    placement.targets().stream()
        .map(agent.image()::node)
        .filter(node -> node.alive() && placement.inSync().stream().noneMatch(node::runs))
        .findFirst()
        .ifPresent(node -> {
          CopyId copy = new CopyId(node.id(), node.incarnation(), (int) placement.epoch());
          loop.schedule(
              JOIN_NANOS,
              () ->
                  agent.send(
                      new PartitionRequest.AddCopy(
                          placement.partition(), placement.epoch(), copy)));
        });
  }

  @Override
  public void horizonMoved(long horizon, long version) {}

  @Override
  public void verdict(Verdict verdict) {}

  @Override
  public void failed(String reason) {
    throw new IllegalStateException(reason);
  }
}
