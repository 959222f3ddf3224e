package keystone.node.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.blob.BlobStore;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.ManifestPoll;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.CatalogTrail;
import keystone.node.bucket.BucketWatch;
import keystone.node.primary.Primaries;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeParts;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.manifest.Manifest;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ImageDelta;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ReadEnds;
import keystone.wire.history.ShardOrder;

/**
 * A node's part in history. Every node answers reads of its changes, and archives a shard when told
 * to. The primary of partition 0 also takes a {@link Coordinator}'s turn once in each epoch. Call
 * it on the node's loop only.
 */
public final class NodeHistory {
  private final NodeParts node;
  private final Network network;
  private final NodeAgent agent;
  private final Primaries primaries;
  private final BucketWatch bucket;
  private final HistoryClient directory;
  private final HistoryUploads uploads;
  private final NodeCalls calls;
  private final ChangeReads reads;
  private final EndReads ends;
  private final Epochs epochs;
  private final HistorySettings own;
  private final Duty looking;
  private final Duty archiving;
  private final Duty scheduling;
  private final Duty describing;
  private final Duty inheriting;
  private final HistorySweeps sweeps;
  private final Inheritances inheritances;

  /** By their first partitions. */
  private final Map<Integer, Shard> shards = new HashMap<>();

  // The node's own image lacks the placements that do not involve it.
  private final CatalogTrail catalogs = new CatalogTrail();
  private ClusterImage image = ClusterImage.EMPTY;
  private HistoryState state = HistoryState.NONE;
  private long turnDueNanos;
  private long describedVersion;

  /** The latest order for a shard, and how it stands. */
  private static final class Shard {
    final Duty duty;
    ShardOrder.Reply reply = new ShardOrder.Reply(0, ShardOrder.Status.FAILED, List.of());

    Shard(Loop loop) {
      duty = new Duty(loop);
    }
  }

  public NodeHistory(
      NodeParts node,
      Network network,
      List<Address> members,
      NodeAgent agent,
      Primaries primaries,
      BucketWatch bucket,
      BlobStore blobs) {
    this.node = node;
    this.network = network;
    this.agent = agent;
    this.primaries = primaries;
    this.bucket = bucket;
    Loop loop = node.loop();
    directory = new HistoryClient(loop, network, members, () -> agent.image().clusterId());
    uploads = new HistoryUploads(loop, blobs);
    calls = new NodeCalls(loop, network);
    reads = new ChangeReads(node, agent, uploads, bucket);
    ends = new EndReads(node);
    epochs = new Epochs(calls, catalogs);
    own = node.settings().history();
    looking = new Duty(loop);
    archiving = new Duty(loop);
    scheduling = new Duty(loop);
    describing = new Duty(loop);
    inheriting = new Duty(loop);
    sweeps = new HistorySweeps(loop, node.settings().deletionGrace());
    inheritances = new Inheritances(directory, blobs);
    turnDueNanos = loop.nowNanos();
  }

  public void answer(Peer from, ReadChanges request) {
    reads.answer(from, request);
  }

  public void answer(Peer from, ReadEnds request) {
    ends.answer(from, request);
  }

  /** An order is repeated until it is answered, and waits for any earlier one for its shard. */
  public void obey(Peer from, ShardOrder order) {
    if (order.process() != node.replicas().process() || !bucket.permitsWrites()) {
      from.send(new ShardOrder.Reply(order.id(), ShardOrder.Status.FAILED, List.of()));
      return;
    }
    Shard shard =
        shards.computeIfAbsent(
            order.sources().getFirst().cursors().getFirst().partition(),
            _ -> new Shard(node.loop()));
    if (shard.duty.isRunning()) {
      from.send(new ShardOrder.Reply(order.id(), ShardOrder.Status.WORKING, List.of()));
    } else if (shard.reply.id() == order.id()) {
      from.send(shard.reply);
    } else {
      shard.reply = new ShardOrder.Reply(order.id(), ShardOrder.Status.FAILED, List.of());
      ShardWriter writer =
          new ShardWriter(
              order,
              agent.image().clusterId(),
              calls,
              uploads,
              node.store().workingMemory().history(),
              node.settings().transferBytes());
      shard.duty.startIfIdle(() -> {
        shard.reply = new ShardOrder.Reply(order.id(), ShardOrder.Status.DONE, writer.run());
        from.send(shard.reply);
      });
    }
  }

  public void tick() {
    if (node.loop().nowNanos() - turnDueNanos < 0 || !takesPart()) {
      return;
    }
    boolean mayBeUnlogged = inheritances.mayBeUnlogged(agent.image());
    if (mayBeUnlogged || coordinates()) {
      turnDueNanos = node.loop().nowNanos() + own.epoch().toNanos();
    }
    if (mayBeUnlogged) {
      inheriting.startIfIdle(
          () -> inheritances.finishRestore(HistoryUploads.layoutOf(agent.image()), manifests()));
    }
    if (coordinates()) {
      looking.startIfIdle(this::takeTurn);
    }
  }

  private List<Manifest> manifests() {
    List<Manifest> manifests = new ArrayList<>();
    primaries.forEach(primary -> manifests.add(primary.copy().data().manifest()));
    return manifests;
  }

  private boolean takesPart() {
    return bucket.permitsWrites() && own.takesPart();
  }

  private boolean coordinates() {
    return primaries.get(0) != null && takesPart();
  }

  private void takeTurn() {
    long askedAtMillis = node.loop().epochMillis();
    HistoryReply now = Fiber.await(directory.lookWithRouting(image.version()));
    ImageDelta delta = ImageDelta.decode(now.delta());
    image = image.with(delta);
    catalogs.follow(delta == null ? null : delta.catalog());
    state = now.state();
    Coordinator turn = new Coordinator(now, image, directory, uploads, bucket);
    if (now.archiveLacks(now.version())) {
      archiving.startIfIdle(() -> epochs.add(turn, askedAtMillis));
    }
    CheckpointSchedule schedule =
        new CheckpointSchedule(state.settingsGiven(own.offer().settings()));
    scheduling.startIfIdle(() ->
        schedule.review(now.state(), now.time(), turn.layout().ownerEpoch()).forEach(turn::log));
    schedule
        .toDescribe(state, now.time())
        .filter(_ -> !describing.isRunning())
        .ifPresent(checkpoint -> {
          describedVersion = checkpoint.version();
          describing.startIfIdle(() ->
              Descriptions.write(
                  turn,
                  checkpoint,
                  new ManifestPoll(network, () -> image, checkpoint.version()),
                  () -> coordinates() && state.checkpoints().contains(checkpoint)));
        });
    sweeps.takeTurn(turn, describing.isRunning() ? describedVersion : 0);
    if (inheritances.mayLackClusters(turn)) {
      inheriting.startIfIdle(() -> inheritances.addForgotten(turn, manifests()));
    }
  }
}
