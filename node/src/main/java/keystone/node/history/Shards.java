package keystone.node.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.Fiber;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.EndProperties;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ShardOrder;

/** Shares the reading and uploading of changes out among the nodes (A3). */
final class Shards {
  private static final int NODES_A_SHARD = 16;

  private Shards() {}

  /**
   * Has the changes of some partitions uploaded, from after a version to the directory's. It blocks
   * the calling fiber, and throws if a partition is down or a node fails.
   */
  static List<ChangeFileRef> archive(
      NodeCalls calls,
      HistoryReply now,
      ClusterImage image,
      List<Placement> partitions,
      long after) {
    EndProperties ends = EndProperties.of(image.catalog());
    int count = partitions.size();
    int shards = Math.min(count, Math.ceilDiv(image.nodes().size(), NODES_A_SHARD));
    List<CompletableFuture<ShardOrder.Reply>> orders =
        IntStream.range(0, shards)
            .mapToObj(shard ->
                sources(
                    image,
                    partitions.subList(shard * count / shards, (shard + 1) * count / shards),
                    after))
            .toList()
            .stream()
            .map(sources ->
                calls.order(
                    sources.getFirst().address(),
                    id ->
                        new ShardOrder(
                            id,
                            sources.getFirst().process(),
                            image.ownerRecord().ownerEpoch(),
                            after,
                            now.version(),
                            now.decisions(),
                            ends,
                            sources)))
            .toList();
    List<ChangeFileRef> files = new ArrayList<>();
    for (ShardOrder.Reply reply : orders.stream().map(Fiber::await).toList()) {
      if (reply.status() != ShardOrder.Status.DONE) {
        throw new KeystoneException(
            ErrorCode.UNAVAILABLE, "a node could not archive its share of the changes");
      }
      files.addAll(reply.files());
    }
    return files;
  }

  /** A shard is a range of the partitions. Its first source archives it. */
  private static List<ShardOrder.Source> sources(
      ClusterImage image, List<Placement> shard, long after) {

    Map<Integer, ShardOrder.Source> byNode = new LinkedHashMap<>();
    for (Placement placement : shard) {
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
