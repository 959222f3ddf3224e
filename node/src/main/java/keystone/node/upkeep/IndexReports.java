package keystone.node.upkeep;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.replica.Agenda;
import keystone.node.replica.NodeParts;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.locate.LocatorSpace;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.wire.directory.PartitionRequest;

/**
 * Tells the directory which partitions have built an index that is not yet ready. It tells each new
 * leader, and repeats itself at doubling intervals in case a report is lost. Each new primary finds
 * what is left of a backfill from the manifest and the catalog, so nothing about it has to survive
 * a restart or a move. Call it on the node's loop only.
 */
public final class IndexReports {
  private static final int FIRST_REPEAT_TICKS = 10;

  private final Loop loop;
  private final LocatorSpace space;
  private final Primaries primaries;
  private final NodeAgent agent;
  private final Agenda agenda;
  private final Map<Integer, Told> told = new HashMap<>();
  private Audience audience = new Audience(0, List.of());
  private long leader;
  private long ticks;

  /** Who is told, and of which indexes. */
  private record Audience(long leader, List<Integer> indexes) {}

  /** What a partition's last reports, if it had any, were made from. */
  private record Told(long epoch, Manifest manifest, long firstTick, long againTick) {
    boolean isOf(Primary primary) {
      return epoch == primary.epoch() && manifest.equals(primary.copy().data().manifest());
    }
  }

  public IndexReports(NodeParts parts, Primaries primaries, NodeAgent agent) {
    loop = parts.loop();
    space = parts.store().locatorSpace();

    this.primaries = primaries;
    this.agent = agent;
    agenda = parts.replicas().agendas().addIgnoringWrites("index reports", this::dueAt);
  }

  /** Takes the number of the directory's leader. */
  public void heard(long newLeader) {
    leader = newLeader;
  }

  public void tick() {
    Catalog catalog = agent.image().catalog();
    List<Index> building = catalog.indexes().stream().filter(at -> !at.ready()).toList();
    Audience now = new Audience(leader, building.stream().map(Index::id).toList());
    if (!now.equals(audience)) {
      audience = now;
      told.clear();
    }
    agenda.dependOn(audience);
    for (int partition : agenda.due(++ticks)) {
      Primary primary = primaries.inOffice(partition);
      if (!primary.isEstablished()) {
        continue;
      }
      Partition data = primary.copy().data();
      List<Index> built = building.stream().filter(index -> isBuilt(data, index)).toList();
      built.forEach(index -> report(data, primary.epoch(), index));
      Told last = told.get(partition);
      long first = last != null && last.isOf(primary) ? last.firstTick : ticks;
      long again = built.isEmpty() ? Agenda.NEVER : ticks + (ticks - first) + FIRST_REPEAT_TICKS;
      told.put(partition, new Told(primary.epoch(), data.manifest(), first, again));
    }
  }

  private long dueAt(int partition) {
    Primary primary = primaries.get(partition);
    if (audience.indexes.isEmpty() || primary == null) {
      return Agenda.NEVER;
    }
    Told last = told.get(partition);
    return last != null && last.isOf(primary) ? last.againTick : Agenda.NOW;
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
