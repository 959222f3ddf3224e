package keystone.node.upkeep;

import java.util.List;
import java.util.function.Consumer;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.replica.NodeParts;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.locate.LocatorSpace;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.wire.directory.PartitionRequest;

/**
 * Tells the directory, about once a second, which partitions have built an index that is not yet
 * ready. Each new primary finds what is left of a backfill from the manifest and the catalog, so
 * nothing about it has to survive a restart or a move. Call it on the node's loop only.
 */
public final class IndexReports {
  private static final int PERIOD_TICKS = 10;

  private final Loop loop;
  private final LocatorSpace space;
  private final Primaries primaries;
  private final NodeAgent agent;
  private int slice;

  public IndexReports(NodeParts parts, Primaries primaries, NodeAgent agent) {
    loop = parts.loop();
    space = parts.store().locatorSpace();

    this.primaries = primaries;
    this.agent = agent;
  }

  public void tick() {
    Catalog catalog = agent.image().catalog();
    List<Index> building = catalog.indexes().stream().filter(at -> !at.ready()).toList();
    slice = (slice + 1) % PERIOD_TICKS;
    int count = building.isEmpty() ? 0 : agent.image().partitionCount();
    for (int partition = slice; partition < count; partition += PERIOD_TICKS) {
      Primary primary = primaries.get(partition);
      if (primary != null && primary.isEstablished()) {
        for (Index index : building) {
          if (isBuilt(primary.copy().data(), index)) {
            report(primary.copy().data(), primary.epoch(), index);
          }
        }
      }
    }
  }

  /** A sample that cannot be read must not hold the index up. */
  private void report(Partition data, long epoch, Index index) {
    Consumer<long[]> send =
        sample -> agent.send(new PartitionRequest.IndexBuilt(data.id(), epoch, index.id(), sample));
    if (data.id() >= PartitionRequest.IndexBuilt.SAMPLED_PARTITIONS || !index.canBeSelective()) {
      send.accept(new long[0]);
      return;
    }
    PartitionView view = data.view();
    Fiber.submit(
            space.worker(),
            () -> space.values().least(PartitionRequest.IndexBuilt.SAMPLE_SIZE, view, index))
        .exceptionally(_ -> new long[0])
        .thenAcceptAsync(send, loop);
  }

  private static boolean isBuilt(Partition data, Index index) {
    return data.manifest().segments().stream().allMatch(segment -> segment.isIndexedBy(index));
  }
}
