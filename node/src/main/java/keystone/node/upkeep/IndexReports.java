package keystone.node.upkeep;

import java.util.List;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.store.partition.Partition;
import keystone.wire.directory.PartitionRequest;

/**
 * Tells the directory, about once a second, which partitions have built an index that is not yet
 * ready. Each new primary finds what is left of a backfill from the manifest and the catalog, so
 * nothing about it has to survive a restart or a move. Call it on the node's loop only.
 */
public final class IndexReports {
  private static final int PERIOD_TICKS = 10;

  private final Primaries primaries;
  private final NodeAgent agent;
  private int slice;

  public IndexReports(Primaries primaries, NodeAgent agent) {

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
            agent.send(new PartitionRequest.IndexBuilt(partition, primary.epoch(), index.id()));
          }
        }
      }
    }
  }

  private static boolean isBuilt(Partition data, Index index) {
    return data.manifest().segments().stream().allMatch(segment -> segment.isIndexedBy(index));
  }
}
