package keystone.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.directory.client.AdminClient;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.HistoryErasure;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.node.upkeep.ErasurePoll;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.manifest.BucketLayout;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentWriter;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What history keeps in the bucket stays for as long as a restore may need it, and then goes (A8,
 * K8, K9).
 */
final class KeptHistoryTest {
  private static final String SECRET = "Erased Person";
  private static final VertexId PERSON = VertexId.of(7, SECRET);
  private static final BucketLayout EARLIER = new BucketLayout(0xabc, 0);

  private final SimCluster cluster =
      new SimCluster(
          1, 3, 1, NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), null)));
  private final TestClient client = cluster.newClient();
  private final HistoryClient directory =
      new HistoryClient(client.process, client.process, SimCluster.DIRECTORY, () -> 0);

  @BeforeEach
  void awaitTheFirstCheckpoint() {
    until(now -> now.state().scheduled().stream().anyMatch(Checkpoint::isReady));
  }

  @Test
  void anImportOutlivesTheMergeThatReplacesItUntilTheHistoryIsErased() {
    long session = client.await(client.version()).session();
    String name =
        attach(
            new BucketLayout(cluster.image().clusterId(), 0).importPrefix(session, 0) + "0.seg",
            PERSON);
    write(new Change.DeleteVertex(PERSON));
    rewrite();
    assertThat(cluster.objects()).contains(name);
    assertThat(objectsWithSecret()).anyMatch(each -> each.contains("/changes/"));

    erase();

    assertThat(objectsWithSecret()).isEmpty();
    assertThat(cluster.objects())
        .filteredOn(each -> each.startsWith("history/checkpoints/"))
        .hasSize(1);
  }

  @Test
  void aCheckpointThatHoldsDeletedDataIsReplacedByAnErasure() {
    write(new Change.PutVertex(PERSON, PropertyMap.EMPTY));
    apply(new HistoryCommand.Schedule(Long.MAX_VALUE, 3600, true));
    until(now -> now.state().scheduled().stream().allMatch(Checkpoint::isReady));
    write(new Change.DeleteVertex(PERSON));
    rewrite();
    assertThat(objectsWithSecret()).anyMatch(each -> each.endsWith(".seg"));

    erase();

    assertThat(objectsWithSecret()).isEmpty();
  }

  @Test
  void anEarlierClustersObjectsGoOnlyOnceItIsReleasedAndOnlyIfTheyAreUnused() {
    String used = attach(EARLIER.jobPrefix(0, 1, 1, 7) + "0.seg", VertexId.of(7, 1));
    List<String> unused =
        List.of(
            EARLIER.jobPrefix(0, 99, 1, 7) + "0.seg",
            EARLIER.uploadPrefix(3, 0, 7) + "0.seg",
            new HistoryLayout(EARLIER.clusterId(), 0).description(9, 0, 7),
            new HistoryLayout(EARLIER.clusterId(), 0).changes(9, 999_999, 7));
    String strangers = new BucketLayout(0xdef, 0).jobPrefix(0, 1, 1, 7) + "0.seg";
    Stream.concat(unused.stream(), Stream.of(strangers)).forEach(this::put);
    apply(new HistoryCommand.Inherit(List.of(EARLIER.clusterId())));
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.settle();
    rewrite();
    assertThat(cluster.objects()).containsAll(unused);

    erase();

    assertThat(cluster.objects()).contains(used, strangers).doesNotContainAnyElementsOf(unused);
  }

  @Test
  void anInheritedObjectOutlivesThisClustersOwnNeedOfIt() {
    String name = attach(EARLIER.jobPrefix(0, 1, 1, 7) + "0.seg", PERSON);
    apply(new HistoryCommand.Inherit(List.of(EARLIER.clusterId())));
    write(new Change.DeleteVertex(PERSON));
    rewrite();
    onFiber(() ->
        assertThat(new HistoryErasure(directory, _ -> {}).renew(cluster.directoryVersion()))
            .isPresent());
    cluster.runFor(10_000);
    assertThat(
            cluster.primaryOf(0).node.replicas().get(0).heldCopy().latestManifest().objectNames())
        .doesNotContain(name);
    assertThat(cluster.objects()).contains(name);

    erase();

    assertThat(objectsWithSecret()).isEmpty();
  }

  @Test
  void anErasureIsRefusedUntilARestoreInPlaceHasFinished() {
    apply(new HistoryCommand.Inherit(List.of()));
    attach(EARLIER.jobPrefix(0, 1, 1, 7) + "0.seg", PERSON);
    write(new Change.DeleteVertex(PERSON));
    assertThatThrownBy(this::erase).hasMessageContaining("did not finish");

    apply(new HistoryCommand.Inherit(List.of(EARLIER.clusterId())));
    erase();

    assertThat(objectsWithSecret()).isEmpty();
  }

  @Test
  void whatArrivesAfterAnErasureGoesAsSoonAsALateSegment() {
    write(new Change.PutVertex(PERSON, PropertyMap.EMPTY));
    long version = cluster.directoryVersion();
    erase();
    cluster.runFor(10_000);
    List<String> late =
        List.of(
            ownHistory().changes(version - 1, version, 7), ownHistory().description(version, 0, 7));

    late.forEach(this::put);
    cluster.runFor(2 * NodeSettings.tiny().deletionGrace().toMillis());

    assertThat(cluster.objects()).doesNotContainAnyElementsOf(late);
  }

  @Test
  void theLaterCheckpointsOfAReplacedCopyGo() {
    String ofOriginal = ownHistory().description(999_999, 0, 7);
    put(ofOriginal);
    cluster.runFor(10_000);
    assertThat(cluster.objects()).as("one that may be newer than a turn").contains(ofOriginal);

    OwnerRecord next = cluster.image().ownerRecord().takenOver(1, 7);
    new Markers(cluster.blobs, cluster.image().clusterId()).write(next).join();
    client.await(
        new AdminClient(client.process, client.process, SimCluster.DIRECTORY)
            .call(new AdminCommand.TakeBucket(1, 7), Duration.ofSeconds(10)));
    erase();

    assertThat(cluster.objects()).doesNotContain(ofOriginal);
  }

  /** Release 0.3.0 inherited only the cluster that a backup was of. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenFolderIsTakenOverOrElseReported(boolean hasBackups) {
    String name = attach(EARLIER.jobPrefix(0, 1, 1, 7) + "0.seg", PERSON);
    if (hasBackups) {
      put(new HistoryLayout(EARLIER.clusterId(), 0).description(9, 0, 7));
    }
    put(HistoryLayout.heir(cluster.image().clusterId(), 0xdef));
    apply(new HistoryCommand.Inherit(List.of(0xdefL)));
    write(new Change.DeleteVertex(PERSON));

    BucketResidue residue = erase();

    assertThat(cluster.objects().contains(name)).isEqualTo(hasBackups);
    assertThat(residue.kept().toString().contains(name)).isEqualTo(hasBackups);
  }

  @Test
  void theStoreIsAlsoAskedWhatItKeepsOfInheritedObjects() {
    String oldVersion = keepUnlisted();
    apply(new HistoryCommand.Inherit(List.of(EARLIER.clusterId())));

    assertThat(erase().kept()).containsExactly(oldVersion);
  }

  @Test
  void andOfThePartsThatAKilledRestoreHasUploaded() {
    String parts = keepUnlisted();
    assertThat(erase().kept()).isEmpty();

    put("history/restores/%016x/0".formatted(EARLIER.clusterId()));

    assertThat(erase().kept()).containsExactly(parts);
  }

  /**
   * Returns a name in another cluster's folder, under which the store keeps what no listing shows.
   */
  private String keepUnlisted() {
    String name = EARLIER.jobPrefix(0, 1, 1, 7) + "0.seg";
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, _) ->
              new ForwardingBlobStore(store) {
                @Override
                public BlobStore origin() {
                  return this;
                }

                @Override
                public CompletableFuture<BucketResidue> residue(Predicate<String> isData) {
                  return CompletableFuture.completedFuture(
                      new BucketResidue(Stream.of(name).filter(isData).toList(), List.of()));
                }
              };
      machine.restart();
    }
    cluster.settle();
    return name;
  }

  private HistoryLayout ownHistory() {
    return new HistoryLayout(cluster.image().clusterId(), 0);
  }

  private void put(String name) {
    cluster.blobs.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND).join();
  }

  private String attach(String name, VertexId vertex) {
    SegmentWriter writer =
        new SegmentWriter(
            new BlobSink(cluster.blobs, name, Priority.BACKGROUND, CompletableFuture::join),
            Catalog.EMPTY);
    writer.vertex(vertex.label(), vertex.key(), vertex.text());
    writer.row();
    write(writer.finish().attachment(vertex));
    cluster.runFor(1_000);
    return name;
  }

  private void write(Change change) {
    assertThat(client.await(client.write(Map.of(0, List.of(change))))).isPositive();
  }

  /** Purges the partition, and waits until what that replaced could have been deleted. */
  private void rewrite() {
    ErasurePoll poll = newPoll();
    onFiber(() -> poll.awaitRewrites(_ -> {}));
    cluster.runFor(10_000);
  }

  /** As the command does. */
  private BucketResidue erase() {
    HistoryErasure history = new HistoryErasure(directory, _ -> {});
    onFiber(history::begin);
    ErasurePoll poll = newPoll();
    onFiber(() -> {
      poll.awaitRewrites(_ -> {});
      assertThat(history.renew(cluster.directoryVersion())).isPresent();
      poll.run(_ -> {});
      history.finish();
    });
    return poll.residue();
  }

  private ErasurePoll newPoll() {
    ErasurePoll poll =
        new ErasurePoll(client.process, cluster::image, cluster.directoryVersion(), Set.of());
    apply(new HistoryCommand.Pass());
    return poll;
  }

  private void apply(HistoryCommand command) {
    onFiber(() -> HistoryClient.repeat(() -> directory.apply(command), _ -> true, () -> {}));
  }

  private void until(Predicate<HistoryReply> done) {
    onFiber(() -> HistoryClient.repeat(directory::look, done, () -> {}));
  }

  private void onFiber(Runnable work) {
    client.await(
        Fiber.submit(
            client.process,
            () -> {
              work.run();
              return true;
            }));
  }

  private List<String> objectsWithSecret() {
    return cluster.blobs.list("").join().stream()
        .filter(object ->
            new String(
                    cluster
                        .blobs
                        .get(object.name(), 0, (int) object.sizeBytes(), Urgency.BACKGROUND)
                        .join(),
                    ISO_8859_1)
                .contains(SECRET))
        .map(BlobInfo::name)
        .toList();
  }
}
