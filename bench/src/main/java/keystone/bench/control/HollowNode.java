package keystone.bench.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import keystone.directory.client.NodeAgent;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import keystone.wire.directory.Verdict;
import keystone.wire.health.Thresholds;
import org.jspecify.annotations.Nullable;

/**
 * A real agent with no data behind it. It reports what a node that writes and flushes would. As a
 * primary it completes each join after a fixed time, and complains of the backups that are late.
 */
final class HollowNode implements NodeAgent.Listener {
  private static final long JOIN_NANOS = MILLISECONDS.toNanos(500);
  private static final long REPEAT_NANOS = SECONDS.toNanos(3);

  /** How often it flushes, merges or indexes, and to how many endpoints. */
  record Uploads(double aSecond, int endpoints) {
    Uploads {
      if (endpoints < 1) {
        throw new IllegalArgumentException("--endpoints must be at least 1");
      }
    }
  }

  private final Loop loop;
  private final HollowLogs logs;
  private final NodeAgent agent;
  private final long partitionBytes;
  private final BitSet led = new BitSet();

  /** The partitions of which it is the first target. */
  private final BitSet wanted = new BitSet();

  private final HollowProofs proofs;
  private final Supplier<Lateness> lateness;

  /** The nodes that it sends records to, or null if they are to be found again. */
  private int @Nullable [] backups;

  private long version;

  /** Call it on the loop. */
  HollowNode(
      Loop loop,
      Network network,
      Disk disk,
      List<Address> members,
      NodeProfile profile,
      HollowLogs logs,
      long partitionBytes,
      Uploads uploads,
      Supplier<Lateness> lateness) {
    this.lateness = lateness;
    this.logs = logs;
    this.loop = loop;
    this.partitionBytes = partitionBytes;
    // A thousand stand-ins share a disk, so they save no marks.
    agent = new NodeAgent(loop, network, disk, _ -> {}, members, profile, this);
    proofs = new HollowProofs(loop, agent, uploads.endpoints);
    agent.start();
    if (uploads.aSecond > 0) {
      uploadLater(uploads.aSecond);
    }
    loop.schedule(loop.random().nextLong(REPEAT_NANOS), this::repeat);
    loop.schedule(loop.random().nextLong(Thresholds.WRITE_MARGIN_NANOS), this::complain);
  }

  @Override
  public void imageChanged(ClusterImage previous, ClusterImage image, int[] changedPartitions) {
    BitSet toJoin = new BitSet();
    if (changedPartitions.length > 0) {
      backups = null;
    }
    for (NodeInfo node :
        previous.nodes().equals(image.nodes()) ? List.<NodeInfo>of() : previous.nodes()) {
      if (node.isBenched() && !image.node(node.id()).isBenched()) {
        led.stream().filter(each -> image.placement(each).involves(node.id())).forEach(toJoin::set);
      }
    }
    for (int partition : changedPartitions) {
      wanted.set(partition, image.placement(partition).targets().getFirst() == agent.node());
      led.set(partition, image.placement(partition).primary().incarnation() == agent.incarnation());
      toJoin.set(partition, led.get(partition));
    }
    toJoin.stream().mapToObj(image::placement).forEach(this::join);
  }

  private void complain() {
    if (backups == null) {
      backups =
          led.stream()
              .flatMap(each -> agent.image().placement(each).targets().stream().mapToInt(id -> id))
              .filter(node -> node != agent.node())
              .distinct()
              .toArray();
    }
    for (int node : backups) {
      if (lateness.get().isLate(node, loop.nowNanos())) {
        agent.complain(agent.image().node(node), Slowness.LATE);
        agent.beatSoon();
      }
    }
    loop.schedule(Thresholds.WRITE_MARGIN_NANOS, this::complain);
  }

  @Override
  public BucketReport bucket() {
    return proofs.report();
  }

  @Override
  public void barrierReply(BarrierReply reply) {
    proofs.heard(reply);
  }

  @Override
  public List<LogPosition> logRuns() {
    return agent.incarnation() == 0
        ? List.of()
        : List.of(logs.position(agent.incarnation(), loop.nowNanos()));
  }

  @Override
  public List<LogPosition> peerPositions() {
    return led.stream()
        .mapToObj(agent.image()::placement)
        .flatMap(placement -> placement.inSync().stream())
        .map(CopyId::incarnation)
        .distinct()
        .map(peer -> logs.position(peer, loop.nowNanos()))
        .toList();
  }

  private void uploadLater(double aSecond) {
    loop.schedule(
        (long) (loop.random().nextExponential() / aSecond * SECONDS.toNanos(1)),
        () -> {
          led.stream().findFirst().ifPresent(partition -> proofs.uploaded(partition, version));
          uploadLater(aSecond);
        });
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
    wanted.stream()
        .filter(partition -> !led.get(partition))
        .mapToObj(agent.image()::placement)
        .forEach(placement ->
            agent.send(new PartitionRequest.OfferToLead(placement.partition(), placement.epoch())));
    loop.schedule(REPEAT_NANOS, this::repeat);
  }

  private void join(Placement placement) {
    placement.targets().stream()
        .map(agent.image()::node)
        .filter(node -> !node.isBenched() || agent.image().liveCopies(placement) < 2)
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
  public void horizonMoved(long horizon, long version) {
    this.version = version;
  }

  @Override
  public void verdict(Verdict verdict) {}

  @Override
  public void failed(String reason) {
    throw new IllegalStateException(reason);
  }
}
