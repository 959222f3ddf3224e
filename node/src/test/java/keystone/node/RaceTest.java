package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.blob.Priority;
import keystone.directory.client.ReadVersion;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.io.Levels;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.Copy;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimNetwork.Uplink;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Mark;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Witness;
import keystone.wire.storage.Append;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.ImageChunk;
import keystone.wire.storage.JoinOffer;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import org.junit.jupiter.api.Test;

/** Orders of events that random faults almost never produce, arranged by holding back messages. */
final class RaceTest {
  private final SimCluster cluster = new SimCluster(11, 4, 1);
  private final Ledger ledger = new Ledger(cluster);
  private final Machine primary = cluster.primaryOf(0);
  private final Machine leaving = cluster.backupOf(0, 0);
  private final Machine joiner =
      cluster.machines.stream()
          .filter(machine -> machine.node.replicas().get(0).copy() == null)
          .findFirst()
          .orElseThrow();
  private final SimProcess delayLine = cluster.simulation.newProcess("delay-line");

  /** P5: the request to add a joiner may be granted however late, so writes must wait for it. */
  @Test
  void aJoinerThatHasBeenAskedForIsWaitedForEvenIfItFallsSilent() {
    List<Message> held = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> {
          if (asksToAdd(sent)) {
            held.add(sent);
            return false;
          }
          if (SimCluster.complains(sent)) {
            return false;
          }
          return held.isEmpty()
              || !to.equals(joiner.name)
              || !(sent instanceof Append || sent instanceof JoinOffer);
        });
    startMove();
    cluster.simulation.runUntil(() -> !held.isEmpty(), SimCluster.PATIENCE);
    CompletableFuture<Long> write = ledger.startWrite();
    cluster.runFor(2_000);
    assertThat(write).isNotDone();

    cluster.simulation.network().setTap((_, _, _) -> true);
    assertThat(ledger.client.await(write)).isPositive();
    ledger.checkAll();
  }

  /** P5: a complaint may end that wait, but only by an epoch that voids the request. */
  @Test
  void aJoinerThatIsComplainedOfIsNotAddedByItsLateRequest() {
    List<Message> held = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> {
          if (asksToAdd(sent)) {
            held.add(sent);
            return false;
          }
          return held.isEmpty()
              || !to.equals(joiner.name)
              || !(sent instanceof Append || sent instanceof JoinOffer);
        });
    startMove();
    cluster.simulation.runUntil(() -> !held.isEmpty(), SimCluster.PATIENCE);
    long askedIn = cluster.image().placement(0).epoch();

    assertThat(ledger.client.await(ledger.startWrite())).isPositive();
    assertThat(cluster.image().placement(0).epoch()).isGreaterThan(askedIn);

    cluster
        .simulation
        .network()
        .setTap((_, to, sent) ->
            !to.equals(joiner.name) || !(sent instanceof Append || sent instanceof JoinOffer));
    deliver(SimCluster.DIRECTORY.getFirst(), held.getFirst());
    assertThat(cluster.image().placement(0).inSync().stream().map(cluster::machineOf))
        .doesNotContain(joiner);
    cluster.simulation.network().setTap((_, _, _) -> true);
    ledger.checkAll();
  }

  /** P5: taking a new copy id now would disown the one in the in-sync set. */
  @Test
  void anOfferThatIsRepeatedAfterItsJoinChangesNothing() {
    List<Message> offers = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof JoinOffer) || offers.add(sent));
    startMove();
    cluster.runFor(1_000);
    cluster.settle();
    ledger.write(1);
    deliver(new Address(joiner.name, 1), offers.getFirst());
    assertThat(ledger.check()).isZero();
  }

  /** P14: the joiner may have dropped its copy under a placement that the primary never saw. */
  @Test
  void anAcknowledgementFromAnEarlierEpochAdmitsNoJoiner() {
    SimNetwork network = cluster.simulation.network();
    List<Message> delayed = new ArrayList<>();
    network.setTap((from, to, sent) -> {
      boolean delays = delayed.isEmpty() && from.equals(joiner.name) && isWarmAnswer(sent);
      network.setUplink(joiner.name, delays ? new Uplink(1_000_000_000, 0) : Uplink.SOUND);
      if (delays) {
        delayed.add(sent);
      }
      return !SimCluster.complains(sent)
          && !(sent instanceof NodeUpdate && to.equals(primary.name) && !delayed.isEmpty());
    });
    startMove();
    cluster.simulation.runUntil(() -> !delayed.isEmpty(), SimCluster.PATIENCE);
    cluster.admin(new AdminCommand.Move(0, joiner.name, leaving.name));
    cluster.runFor(50);
    assertThat(joiner.node.replicas().get(0).copy()).isNull();
    cluster.admin(new AdminCommand.Move(0, leaving.name, joiner.name));
    network.setTap((_, _, sent) -> !SimCluster.complains(sent));

    cluster.runFor(1_200);

    assertThat(ledger.check()).isZero();
    network.setTap((_, _, _) -> true);
    ledger.checkAll();
  }

  /** P6: until the new copy is whole, the old one may be the only other record of a write. */
  @Test
  void aJoinerKeepsItsOldCopyUntilTheNewOneIsWhole() {
    ledger.write(5);
    leaving.losePower();
    ledger.write(60);
    cluster.runFor(1_000);
    List<Message> dropped = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof ImageChunk && dropped.add(sent)));
    leaving.restart();
    cluster.simulation.runUntil(() -> !dropped.isEmpty(), SimCluster.PATIENCE);
    cluster.runFor(200);
    leaving.losePower();
    leaving.restart();
    assertThat(copyOn(leaving).log().lastIndex()).isGreaterThan(5);

    cluster.simulation.network().setTap((_, _, _) -> true);
    ledger.checkAll();
  }

  /** P1, and Kafka's KIP-903: a request from an epoch that has passed admits nobody. */
  @Test
  void aLateRequestToAddAJoinerIsIgnored() {
    List<Message> asked = new ArrayList<>();
    cluster.simulation.network().setTap((_, _, sent) -> !asksToAdd(sent) || asked.add(sent));
    startMove();
    cluster.runFor(1_000);
    cluster.admin(new AdminCommand.Move(0, joiner.name, leaving.name));
    cluster.runFor(1_000);
    cluster.settle();
    long epoch = cluster.image().placement(0).epoch();
    deliver(SimCluster.DIRECTORY.getFirst(), asked.getFirst());
    assertThat(cluster.image().placement(0).epoch()).isEqualTo(epoch);
    ledger.write(3);
    ledger.checkAll();
  }

  /**
   * P4: a log that ends in an earlier term can still lose to an old disk's after a power loss, so
   * what a new primary inherited is not safe merely because every member has it.
   */
  @Test
  void inheritedRecordsAreNotReplicatedBeforeTheTermsOwn() {
    ledger.write(1);
    cluster.settle();
    Machine heir = cluster.backupOf(0, 0);
    Machine lagging = cluster.backupOf(0, 1);
    long settledIndex = copyOn(lagging).log().lastIndex();
    long oldTerm = cluster.image().placement(0).term();
    cluster
        .simulation
        .network()
        .setTap((from, to, sent) ->
            // A complaint would have the lagging copy taken out of the set.
            SimCluster.complains(sent)
                ? !from.equals(primary.name)
                : !(sent instanceof Append)
                    || !to.equals(lagging.name)
                    || (from.equals(heir.name)
                        && copyOn(lagging).log().lastIndex() == settledIndex));
    for (int i = 0; i < 20; i++) {
      var _ = ledger.startWrite();
    }
    cluster.runFor(100);
    assertThat(cluster.image().placement(0).inSync()).as("the lagging copy is a member").hasSize(3);
    primary.losePower();
    cluster.simulation.runUntil(
        () -> copyOn(lagging).log().lastIndex() > settledIndex, SimCluster.PATIENCE);
    cluster.runFor(200);
    assertThat(copyOn(heir).log().lastTerm()).isGreaterThan(oldTerm);
    assertThat(copyOn(lagging).log().lastTerm()).isEqualTo(oldTerm);
    assertThat(copyOn(heir).replicatedIndex()).isLessThanOrEqualTo(settledIndex);

    cluster.simulation.network().setTap((_, _, _) -> true);
    primary.restart();
    ledger.stopWriting();
    ledger.checkAll();
  }

  /** P1: both pass the leader's first look, so only the state machine can tell them apart. */
  @Test
  void ofTwoRequestsForOneEpochInOneEntryOnlyTheFirstCounts() {
    ClusterImage image = cluster.image();
    Placement before = image.placement(0);
    CopyId from = before.primary();
    PartitionRequest resign = new PartitionRequest.Resign(0, before.epoch());
    deliver(
        SimCluster.DIRECTORY.getFirst(),
        new Heartbeat(
            new Witness(
                image.clusterId(),
                image.node(from.node()).name(),
                Mark.NONE,
                0,
                Levels.OF_THIS_BUILD),
            from.node(),
            from.incarnation(),
            Heartbeat.Phase.READY,
            image.version(),
            0,
            List.of(),
            BucketReport.NONE,
            false,
            List.of(),
            List.of(),
            List.of(resign, resign),
            List.of(),
            null));
    assertThat(cluster.image().placement(0).epoch()).isEqualTo(before.epoch() + 1);
  }

  /** W2: it could otherwise commit at a version that the segment being uploaded claims to cover. */
  @Test
  void anOldSnapshotIsRefusedFromTheStartOfAFlush() {
    ReadVersion old = ledger.client.await(ledger.client.version());
    primary.blobsReachable = false;
    ledger.write(40);
    cluster.runFor(1_000);
    assertThat(copyOn(primary).latestManifest().version()).isZero();
    List<Change> changes = Ledger.changes(1_000, 1).getOrDefault(0, List.of());
    Prepare late = new Prepare(0, ledger.client.newId(old), old.version(), changes);
    assertThat(ledger.client.await(ledger.client.prepare(late)))
        .isEqualTo(PrepareReply.Status.TOO_OLD);
  }

  /** F2: a manifest that one member lacks may be truncated, and then the cut changes are needed. */
  @Test
  void noReplicaCutsItsLogAtAManifestThatIsNotReplicated() {
    primary.blobsReachable = false;
    ledger.write(40);
    cluster.runFor(1_000);
    cluster.simulation.network().cut(primary.name, leaving.name);
    primary.blobsReachable = true;
    cluster.runFor(500);
    for (Machine machine : List.of(primary, cluster.backupOf(0, 1))) {
      assertThat(copyOn(machine).latestManifest().version()).isPositive();
      assertThat(copyOn(machine).log().baseIndex()).isZero();
    }
    cluster.simulation.network().healCuts();
    ledger.checkAll();
  }

  /** F4: a later term's objects may be in a manifest of which this primary has not heard. */
  @Test
  void aSweepTakesOnlyWhatEarlierTermsLeft() {
    primary.restart();
    cluster.runFor(10_000);
    cluster.settle();
    long term = cluster.image().placement(0).term();
    String folder = "%016x/p0/".formatted(cluster.image().clusterId());
    List<String> strays =
        LongStream.of(term - 1, term, term + 1).mapToObj(at -> folder + at + "-99-stray").toList();
    strays.forEach(name -> cluster.blobs.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND));
    ledger.write(40);
    cluster.runFor(5_000);
    assertThat(cluster.objects())
        .doesNotContain(strays.getFirst())
        .containsAll(strays.subList(1, 3));
  }

  /** W7: if the directory forgot the decision now, readers would take the commit for an abort. */
  @Test
  void aDeadProxysDecisionIsKeptWhileItsTransactionIsPending() {
    TestClient writer = cluster.newClient();
    ReadVersion at = writer.await(writer.version());
    TransactionId id = writer.newId(at);
    writer.await(
        writer.prepare(
            new Prepare(0, id, at.version(), Ledger.changes(0, 1).getOrDefault(0, List.of()))));
    writer.await(ledger.track(writer.commit(id)));
    cluster
        .simulation
        .network()
        .setTap(
            (_, _, sent) -> !(sent instanceof NodeUpdate update) || update.verdicts().isEmpty());
    writer.process.kill();
    cluster.runFor(5_000);
    assertThat(copyOn(primary).pending()).containsKey(id);
    assertThat(ledger.check()).isZero();
    cluster.simulation.network().setTap((_, _, _) -> true);
    ledger.checkAll();
  }

  private static Copy copyOn(Machine machine) {
    return machine.node.replicas().get(0).heldCopy();
  }

  private void startMove() {
    ledger.write(3);
    assertThat(cluster.primaryOf(0)).isSameAs(primary);
    cluster.admin(new AdminCommand.Move(0, leaving.name, joiner.name));
  }

  private void deliver(Address to, Message message) {
    delayLine.connect(to, (_, _, _) -> {}).send(message);
    cluster.runFor(100);
  }

  private static boolean isWarmAnswer(Message message) {
    return message instanceof AppendReply reply
        && reply.entries().stream().anyMatch(entry -> entry.status() == AppendReply.Status.MATCHED);
  }

  private static boolean asksToAdd(Message message) {
    return message instanceof Heartbeat heartbeat
        && heartbeat.requests().stream().anyMatch(PartitionRequest.AddCopy.class::isInstance);
  }
}
