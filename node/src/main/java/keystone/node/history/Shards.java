package keystone.node.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.Fiber;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.EndProperties;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ShardOrder;

/**
 * Shares the reading and uploading of changes out among the nodes (A3), and goes round those that
 * fail at it (A13).
 */
final class Shards {
  private static final int NODES_A_SHARD = 16;

  private final NodeCalls calls;

  /** By shard. Each failure passes the writing to its next source, where it then stays. */
  private final Map<Integer, Integer> failures = new HashMap<>();

  /** Some partitions that one node has been told to archive. */
  private record Ordered(
      int writer, List<Placement> partitions, CompletableFuture<ShardOrder.Reply> reply) {}

  Shards(NodeCalls calls) {
    this.calls = calls;
  }

  /**
   * Has the changes of some partitions uploaded, from after a version to the directory's. It blocks
   * the calling fiber, and throws if no copy of some partition can be archived.
   */
  List<ChangeFileRef> archive(
      HistoryReply now, ClusterImage image, List<Placement> partitions, long after) {
    Attempt attempt = new Attempt(now, image, after);
    List<Placement> left = attempt.byShards(partitions);
    while (!left.isEmpty()) {
      left = attempt.byHolders(left);
    }
    return attempt.files;
  }

  /** One epoch's orders. Each round of them returns the partitions that it did not archive. */
  private final class Attempt {
    final List<ChangeFileRef> files = new ArrayList<>();
    private final HistoryReply now;
    private final ClusterImage image;
    private final long after;
    private final EndProperties ends;
    private final Set<Integer> failedHolders = new HashSet<>();

    Attempt(HistoryReply now, ClusterImage image, long after) {
      this.now = now;
      this.image = image;
      this.after = after;
      ends = EndProperties.of(image.catalog());
    }

    List<Placement> byShards(List<Placement> partitions) {
      int count = partitions.size();
      int shards = Math.min(count, Math.ceilDiv(image.nodes().size(), NODES_A_SHARD));
      // Nothing is uploaded while a partition is down.
      List<Integer> holders = partitions.stream().map(each -> copyOf(each).node()).toList();
      List<Ordered> orders = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        int from = shard * count / shards;
        int to = (shard + 1) * count / shards;
        List<Integer> sources = holders.subList(from, to).stream().distinct().toList();
        int writer = sources.get(failures.getOrDefault(shard, 0) % sources.size());
        orders.add(order(writer, partitions.subList(from, to)));
      }
      List<Placement> left = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        if (!collect(orders.get(shard))) {
          failures.merge(shard, 1, Integer::sum);
          left.addAll(orders.get(shard).partitions);
        }
      }
      return left;
    }

    List<Placement> byHolders(List<Placement> partitions) {
      List<Ordered> orders = new ArrayList<>();
      byNode(partitions).forEach((holder, held) -> orders.add(order(holder, held)));
      List<Placement> left = new ArrayList<>();
      for (Ordered order : orders) {
        if (!collect(order)) {
          failedHolders.add(order.writer);
          left.addAll(order.partitions);
        }
      }
      return left;
    }

    private Ordered order(int writer, List<Placement> partitions) {
      List<ShardOrder.Source> sources = new ArrayList<>();
      byNode(partitions).forEach((node, held) -> sources.add(source(image.node(node), held)));
      return new Ordered(
          writer,
          partitions,
          calls.order(
              image.node(writer).coreAddress(),
              id ->
                  new ShardOrder(
                      id,
                      image.node(writer).process(),
                      image.ownerRecord().ownerEpoch(),
                      after,
                      now.version(),
                      now.decisions(),
                      ends,
                      sources)));
    }

    private ShardOrder.Source source(NodeInfo node, List<Placement> held) {
      return new ShardOrder.Source(
          node.coreAddress(),
          node.process(),
          held.stream()
              .map(each -> new ReadChanges.Cursor(each.partition(), copyOf(each).serial(), after))
              .toList());
    }

    private boolean collect(Ordered order) {
      ShardOrder.Reply reply =
          Fiber.await(
              order.reply.exceptionally(
                  _ -> new ShardOrder.Reply(0, ShardOrder.Status.FAILED, List.of())));
      files.addAll(reply.files());
      return reply.status() == ShardOrder.Status.DONE;
    }

    private Map<Integer, List<Placement>> byNode(List<Placement> partitions) {
      return partitions.stream()
          .collect(
              Collectors.groupingBy(
                  each -> copyOf(each).node(), TreeMap::new, Collectors.toList()));
    }

    private CopyId copyOf(Placement placement) {
      return placement.inSync().stream()
          .filter(copy -> image.isAlive(copy) && !failedHolders.contains(copy.node()))
          .findFirst()
          .orElseThrow(() ->
              new KeystoneException(
                  ErrorCode.UNAVAILABLE,
                  "no node could archive the changes of partition " + placement.partition()));
    }
  }
}
