package keystone.node.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.Urgency;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.model.catalog.LabelMarks;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ShardOrder;

/**
 * Adds epochs to the archive (A3 to A5), and deletes those that no checkpoint precedes. Its methods
 * block the calling fiber.
 */
final class Epochs {
  private static final int NODES_A_SHARD = 16;

  private final NodeCalls calls;

  /** A turn may have begun just before the last epoch was logged. */
  private long leastFrontier;

  private String lastHeader = "";
  private EpochLinks lastLinks = EpochLinks.NONE;

  Epochs(NodeCalls calls) {
    this.calls = calls;
  }

  /** Archives all from the frontier to the turn's version. */
  void add(Coordinator turn) {
    HistoryReply now = turn.now();
    ClusterImage image = turn.image();
    long after = turn.state().archive().frontier();
    if (after < leastFrontier) {
      return;
    }
    List<LabelMarks.Mark> marks =
        LabelMarks.all(image.catalog().labels(), image.catalog().properties());
    int shards =
        Math.min(image.partitionCount(), Math.ceilDiv(image.nodes().size(), NODES_A_SHARD));
    List<CompletableFuture<ShardOrder.Reply>> orders =
        IntStream.range(0, shards)
            .mapToObj(shard -> sources(image, shard, shards, after))
            .toList()
            .stream()
            .map(sources ->
                calls.order(
                    sources.getFirst().address(),
                    id ->
                        new ShardOrder(
                            id,
                            sources.getFirst().process(),
                            turn.layout().ownerEpoch(),
                            after,
                            now.version(),
                            now.decisions(),
                            marks,
                            sources)))
            .toList();
    List<ChangeFileRef> files = new ArrayList<>();
    for (ShardOrder.Reply reply : orders.stream().map(Fiber::await).toList()) {
      if (reply.status() != ShardOrder.Status.DONE) {
        return;
      }
      files.addAll(reply.files());
    }
    Catalog changed = image.catalog().version() > after ? image.catalog() : null;
    Epoch epoch =
        new Epoch(
            image.level(),
            after,
            now.version(),
            now.timeMillis(),
            now.nextId(),
            turn.state().archive().header(),
            changed,
            files,
            linksAfter(turn));
    ByteBuffer encoded = epoch.encode();
    String header =
        turn.uploads()
            .put(nonce -> turn.layout().epoch(epoch, encoded.remaining(), nonce), encoded);
    lastHeader = header;
    lastLinks = epoch.links();
    // After a long stall, its first spills may have been swept.
    Stream<String> needed =
        files.stream()
            .filter(file -> file.through() > turn.state().archive().start())
            .map(ChangeFileRef::name);
    turn.confirm(Stream.concat(needed, Stream.of(header)).toList());
    turn.log(new HistoryCommand.Advance(after, now.version(), header));
    leastFrontier = after + 1;
  }

  /** They reach back as far as a cursor of the change feed can (D4). */
  private EpochLinks linksAfter(Coordinator turn) {
    HistoryState.Archive archive = turn.state().archive();
    Feed feed = turn.image().catalog().feed();
    if (!feed.isOn() || archive.frontier() <= Math.max(feed.since(), archive.start())) {
      return EpochLinks.NONE;
    }
    EpochLinks.Link previous = archive.latest();
    if (!previous.header().equals(lastHeader)) {
      byte[] bytes =
          Fiber.await(
              turn.uploads()
                  .blobs()
                  .get(previous.header(), 0, previous.sizeBytes(), Urgency.DURABILITY));
      lastLinks = Epoch.decode(bytes, previous.header()).links();
      lastHeader = previous.header();
    }
    return lastLinks.next(previous);
  }

  /** Also deletes the history of the clusters that have been released (K8). */
  static void sweep(Coordinator turn) {
    HistoryState state = turn.state();
    if (state.inheritance().released()) {
      for (long cluster : state.inheritance().clusters()) {
        HistoryLayout other = new HistoryLayout(cluster, 0);
        turn.delete(other.descriptionFolder(), _ -> true);
        other.archiveFolders().forEach(folder -> turn.delete(folder, _ -> true));
      }
    }
    long start = state.archive().start();
    int firstOwnerEpoch =
        state.checkpoints().stream()
            .filter(Checkpoint::isScheduled)
            .mapToInt(Checkpoint::ownerEpoch)
            .min()
            .orElse(turn.layout().ownerEpoch());
    for (String folder : turn.layout().archiveFolders()) {
      turn.delete(
          folder,
          entry -> entry.layout().ownerEpoch() < firstOwnerEpoch || entry.through() <= start);
    }
    turn.log(new HistoryCommand.Swept(start));
  }

  /** A shard is a range of the partitions. Its first source archives it. */
  private static List<ShardOrder.Source> sources(
      ClusterImage image, int shard, int shards, long after) {
    int count = image.partitionCount();
    Map<Integer, ShardOrder.Source> byNode = new LinkedHashMap<>();
    for (Placement placement :
        image.placements().subList(shard * count / shards, (shard + 1) * count / shards)) {
      CopyId copy =
          placement.inSync().stream()
              .filter(image::isAlive)
              .findFirst()
              .orElseThrow(() ->
                  new KeystoneException(
                      ErrorCode.UNAVAILABLE, "partition " + placement.partition() + " is down"));
      byNode
          .computeIfAbsent(
              copy.node(),
              node ->
                  new ShardOrder.Source(
                      image.node(node).coreAddress(), image.process(copy), new ArrayList<>()))
          .cursors()
          .add(new ReadChanges.Cursor(placement.partition(), copy.serial(), after));
    }
    return List.copyOf(byNode.values());
  }
}
