package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.DiskCache;
import keystone.blob.lease.Barriers;
import keystone.blob.schedule.BlobScheduler;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.store.StoreSettings;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

/** What index builds and moves ask of a bucket with many endpoints, when little fits in memory. */
final class BackgroundRequestsTest {
  private static final int PARTITIONS = 96;
  private static final int ROWS_EACH = 400;

  private final List<String> uploaded = new ArrayList<>();
  private final List<String> downloaded = new ArrayList<>();
  private final List<String> listed = new ArrayList<>();
  private final SimCluster cluster =
      new SimCluster(
          1, 4, PARTITIONS, NodeSettings.tiny(), machines -> machines.forEach(this::equip));
  private final TestClient client;

  BackgroundRequestsTest() {
    cluster.storeSettings = StoreSettings.withMemory(256 << 10).withWorkingBytes(1 << 30);
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.settle();
    client = cluster.newClient();
    client.submit(new SessionCommand.MakeTokens(List.of("A", "B"), List.of(), List.of("p")));
    SplittableRandom random = new SplittableRandom(1);
    LongStream.range(0, PARTITIONS * ROWS_EACH)
        .mapToObj(key ->
            new Change.PutVertex(VertexId.of(1, key), PropertyMap.EMPTY.with(0, random.nextLong())))
        .collect(Collectors.groupingBy(put -> put.vertex().partition(PARTITIONS)))
        .forEach((partition, puts) ->
            client.await(client.write(Map.of(partition, List.<Change>copyOf(puts)))));
    cluster.runFor(10_000);
    List.of(uploaded, downloaded, listed).forEach(List::clear);
  }

  @Test
  void aBuildSharesItsBarriersAndStandbysCopyItsFilesOnlyLater() {
    build("i");

    assertThat(uploaded).filteredOn(name -> name.endsWith(".idx")).hasSize(PARTITIONS);
    assertThat(uploaded).filteredOn(Barriers::isBarrier).hasSizeLessThan(PARTITIONS / 4);
    assertThat(downloaded).noneMatch(name -> name.endsWith(".idx"));

    cluster.runFor(130_000);
    assertThat(downloaded).filteredOn(name -> name.endsWith(".idx")).hasSize(2 * PARTITIONS);
  }

  @Test
  void aDroppedIndexLosesItsFilesInTurnOrInTheNextBuild() {
    build("i");
    long before = jobs();
    client.submit(new IndexCommand.DropIndex("i"));
    cluster.runFor(200);
    build("j");
    assertThat(jobs() - before).isBetween((long) PARTITIONS, PARTITIONS * 5L / 4);

    client.submit(new IndexCommand.DropIndex("j"));
    cluster.runFor(45_000);
    assertThat(cluster.objects()).noneMatch(name -> name.endsWith(".idx"));
  }

  @Test
  void aNewPrimaryListsItsFolderOnlyIfTheLastHasDied() {
    SimCluster.Machine spare = cluster.movePrimaryToASpare(0);
    cluster.simulation.runUntil(() -> cluster.primaryOf(0).equals(spare), SimCluster.PATIENCE);
    build("i");
    cluster.runFor(45_000);
    assertThat(listed).noneMatch(folder -> folder.endsWith("/p0/"));

    spare.process.kill();
    client.submit(new IndexCommand.DropIndex("i"));
    build("j");
    cluster.runFor(45_000);
    assertThat(listed).anyMatch(folder -> folder.endsWith("/p0/"));
  }

  private void build(String name) {
    client.submit(new IndexCommand.CreateIndex(name, false, 1, List.of(0)));
    cluster.simulation.runUntil(
        () -> cluster.image().catalog().indexes().stream().allMatch(Index::ready),
        SimCluster.PATIENCE);
    cluster.runFor(2_000);
  }

  private long jobs() {
    return cluster.machines.stream()
        .mapToLong(machine -> client.await(machine.node.status()).work().merges())
        .sum();
  }

  private void equip(SimCluster.Machine machine) {
    machine.blobLayers =
        (store, process) ->
            new DiskCache(
                new BlobScheduler(new ManyEndpoints(counting(store), process, 42), process),
                cluster.simulation.newDisk(),
                64 << 20,
                process,
                process.newWorker(100_000));
  }

  private BlobStore counting(BlobStore store) {
    return new Origin(store) {
      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        if (offset == 0 && length > 1) {
          downloaded.add(name);
        }
        return super.get(name, offset, length, urgency);
      }

      @Override
      public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
        uploaded.add(name);
        return super.put(name, content, priority);
      }

      @Override
      public CompletableFuture<List<BlobInfo>> list(String prefix) {
        listed.add(prefix);
        return super.list(prefix);
      }
    };
  }
}
