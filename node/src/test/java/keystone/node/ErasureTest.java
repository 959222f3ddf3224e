package keystone.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.directory.client.ReadVersion;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.node.upkeep.ErasurePoll;
import keystone.runtime.Disk;
import keystone.runtime.Fiber;
import keystone.store.StoreSettings;
import keystone.store.manifest.BucketLayout;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentWriter;
import keystone.wire.directory.AdminCommand;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Deletes and overwrites text, and then searches every byte of the bucket and the disks for it. */
final class ErasureTest {
  private static final int PARTITIONS = 4;
  private static final String SECRET = "Erased Person";
  private static final String KEPT = "Kept Person";
  private static final VertexId PERSON = VertexId.of(7, SECRET + " as a key");
  private static final VertexId FRIEND = VertexId.of(7, 1);

  private SimCluster cluster = new SimCluster(1, 4, PARTITIONS);
  private TestClient client = cluster.newClient();
  private String waitingFor = "";

  static LongStream seeds() {
    // A higher -Dkeystone.seeds finds rarer bugs, by how much was not measured. It is low to keep
    // the suite short; raise it after a change to erasure. See journal/erasure.md.
    return LongStream.range(0, Long.getLong("keystone.seeds", 6));
  }

  @Test
  void oneNodeAsksTheStoreWhatItKeepsOnceTheObjectsAreDeleted() {
    BucketResidue versions = new BucketResidue(List.of("versioning"), List.of("soft delete"));
    List<List<String>> objectsWhenAsked = new ArrayList<>();
    for (Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, _) ->
              new ForwardingBlobStore(store) {
                @Override
                public BlobStore origin() {
                  return this;
                }

                @Override
                public CompletableFuture<BucketResidue> residue(Predicate<String> isData) {
                  objectsWhenAsked.add(cluster.blobs.names().stream().filter(isData).toList());
                  return CompletableFuture.completedFuture(versions);
                }
              };
      machine.restart();
      cluster.settle();
    }
    store();
    delete();
    assertThat(cluster.simulation.await(erase(Set.of()), SimCluster.PATIENCE)).isEqualTo(versions);
    assertThat(objectsWhenAsked).containsExactly(cluster.objects());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsLeftOnceThePollReturnsWhateverFailsMeanwhile(long seed) throws IOException {
    cluster = new SimCluster(seed, 4, PARTITIONS);
    client = cluster.newClient();
    RandomGenerator random = cluster.simulation.random();
    Ledger ledger = new Ledger(cluster);
    cluster.admin(new AdminCommand.Churn(25));
    store();
    ledger.write(200);
    ledger.keepWriting(2);
    delete();
    assertThat(placesWith(SECRET)).isNotEmpty();

    CompletableFuture<?> erased = erase(Set.of());
    for (int fault = 0; fault < 4 && !erased.isDone(); fault++) {
      Machine machine = cluster.machines.get(random.nextInt(cluster.machines.size()));
      machine.losePower();
      cluster.runFor(random.nextLong(1_000));
      machine.restart();
      cluster.runFor(random.nextLong(2_000));
    }
    client.await(erased);

    assertThat(placesWith(SECRET)).isEmpty();
    assertThat(placesWith(KEPT)).isNotEmpty();
    cluster.admin(new AdminCommand.Churn(0));
    ledger.stopWriting();
    cluster.machines.forEach(Machine::losePower);
    cluster.machines.forEach(Machine::restart);
    ledger.checkAll();
  }

  @Test
  void itWaitsForTheDeletionsToBeFlushed() throws IOException {
    store();
    client.await(erase(Set.of()));
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
    delete();
    CompletableFuture<?> erased = erase(Set.of());
    cluster.runFor(3_000);
    assertThat(waitingFor).contains("partitions to flush");

    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    client.await(erased);
    assertThat(placesWith(SECRET)).isEmpty();
  }

  @Test
  void itWaitsForAnUploadThatAFormerPrimaryBegan() throws IOException {
    Machine former = cluster.primaryOf(PERSON.partition(PARTITIONS));
    store();
    former.blobsReachable = false;
    write(new Change.PatchVertex(PERSON, text(SECRET + "x".repeat(8_000)), false));
    cluster.runFor(1_000);
    cluster.admin(new AdminCommand.Drain(former.name, true));
    cluster.runFor(15_000);
    delete();
    CompletableFuture<?> erased = erase(Set.of());
    cluster.runFor(10_000);
    assertThat(waitingFor).isEqualTo(former.name + " has earlier jobs to finish");

    former.blobsReachable = true;
    client.await(erased);
    cluster.runFor(500);
    assertThat(placesWith(SECRET)).isEmpty();
  }

  @Test
  void anIdleClusterErasesWithinItsTimeUnasked() throws IOException {
    cluster.storeSettings = StoreSettings.defaults().withEraseWithin(Duration.ofSeconds(160));
    cluster.machines.forEach(Machine::restart);
    store();
    cluster.runFor(15_000);
    delete();

    cluster.runFor(40_000);
    assertThat(placesWith(SECRET)).as("a purge waits, since it is dear").isNotEmpty();
    cluster.machines.forEach(Machine::restart);
    cluster.runFor(120_000);

    assertThat(placesWith(SECRET)).isEmpty();
    assertThat(placesWith(KEPT)).isNotEmpty();
  }

  @Test
  void itWaitsForAPinAndForANodeThatIsDownUnlessThatIsSkipped() throws IOException {
    store();
    ReadVersion pinned = client.await(client.version());
    client.pin(List.of(pinned.version()));
    cluster.runFor(1_000);
    delete();
    CompletableFuture<?> erased = erase(Set.of());
    cluster.runFor(20_000);
    assertThat(waitingFor).contains("keeps an earlier version");

    Machine down = cluster.primaryOf(PERSON.partition(PARTITIONS));
    down.process.kill();
    client.pin(List.of());
    cluster.runFor(20_000);
    assertThat(erased).isNotDone();
    assertThat(waitingFor).isEqualTo(down.name + " is down");

    client.await(erase(Set.of(down.name)));
    assertThat(placesWith(SECRET)).isNotEmpty().allMatch(place -> place.startsWith(down.name));
    down.restart();
    client.await(erased);
    assertThat(placesWith(SECRET)).isEmpty();
  }

  @Test
  void anImportedObjectGoesEvenIfThePrimaryThatReplacedItCrashes() throws IOException {
    int partition = PERSON.partition(PARTITIONS);
    long session = client.await(client.version()).session();
    String name =
        new BucketLayout(cluster.image().clusterId(), 0).importPrefix(session, partition) + "0.seg";
    SegmentWriter writer =
        new SegmentWriter(
            new BlobSink(cluster.blobs, name, Priority.BACKGROUND, CompletableFuture::join),
            Catalog.EMPTY);
    writer.vertex(PERSON.label(), PERSON.key(), PERSON.text());
    writer.row();
    write(writer.finish().attachment(PERSON));
    cluster.runFor(1_000);
    write(new Change.DeleteVertex(PERSON));

    CompletableFuture<?> erased = erase(Set.of());
    Machine primary = cluster.primaryOf(partition);
    cluster.simulation.runUntil(
        () -> retiredAt(primary, partition).contains(name), SimCluster.PATIENCE);
    primary.restart();
    client.await(erased);

    assertThat(placesWith(SECRET)).isEmpty();
    cluster.runFor(1_000);
    assertThat(retiredAt(cluster.primaryOf(partition), partition)).isEmpty();
  }

  private static List<String> retiredAt(Machine machine, int partition) {
    return machine.node.replicas().get(partition).heldCopy().data().manifest().retired();
  }

  /** Each partition gets enough else that no ordinary merge would reach its first segment. */
  private void store() {
    write(new Change.PutVertex(PERSON, text(SECRET)));
    write(new Change.PutVertex(FRIEND, text(SECRET + " in an old value").with(1, KEPT)));
    write(
        new Change.AddEdge(
            FRIEND, Direction.OUT, 0, PERSON, 1L << 40, text(SECRET + " on an edge")));
    write(
        new Change.AddEdge(
            PERSON, Direction.IN, 0, FRIEND, 1L << 40, text(SECRET + " on an edge")));
    for (long key = 0; key < 40 * PARTITIONS; key++) {
      write(new Change.PutVertex(VertexId.of(8, key), text("x".repeat(8_000))));
    }
    cluster.runFor(3_000);
  }

  private void delete() {
    write(new Change.DeleteEdge(FRIEND, Direction.OUT, 0, PERSON, 1L << 40));
    write(new Change.DeleteEdge(PERSON, Direction.IN, 0, FRIEND, 1L << 40));
    write(new Change.DeleteVertex(PERSON));
    write(new Change.PatchVertex(FRIEND, text("new"), false));
  }

  private static PropertyMap text(String value) {
    return PropertyMap.EMPTY.with(0, value);
  }

  private void write(Change change) {
    Map<Integer, List<Change>> changes =
        Map.of(change.vertex().partition(PARTITIONS), List.of(change));
    for (int tries = 0; client.await(client.write(changes)) == 0; tries++) {
      assertThat(tries).isLessThan(10);
    }
  }

  private CompletableFuture<BucketResidue> erase(Set<String> skipped) {
    long version = client.await(client.version()).version();
    return Fiber.submit(
        client.process,
        () -> {
          ErasurePoll poll = new ErasurePoll(client.process, cluster::image, version, skipped);
          poll.run(left -> waitingFor = left);
          return poll.residue();
        });
  }

  private List<String> placesWith(String text) throws IOException {
    List<String> places = new ArrayList<>();
    for (BlobInfo object : cluster.blobs.list("").join()) {
      byte[] bytes =
          cluster.blobs.get(object.name(), 0, (int) object.sizeBytes(), Urgency.BACKGROUND).join();
      if (new String(bytes, ISO_8859_1).contains(text)) {
        places.add("bucket: " + object.name());
      }
    }
    for (Machine machine : cluster.machines) {
      for (String name : machine.disk.list()) {
        try (Disk.File file = machine.disk.open(name)) {
          byte[] bytes = new byte[(int) file.size()];
          file.read(0, ByteBuffer.wrap(bytes));
          if (new String(bytes, ISO_8859_1).contains(text)) {
            places.add(machine.name + ": " + name);
          }
        }
      }
    }
    return places;
  }
}
