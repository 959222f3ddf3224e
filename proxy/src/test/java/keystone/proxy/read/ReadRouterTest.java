package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.directory.client.KnownDecisions;
import keystone.directory.client.ReadVersion;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.cluster.Routing;
import keystone.proxy.cluster.RoutingUpdates;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.locate.RecentValues;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.waiting.Watchdog;
import keystone.query.graph.Read;
import keystone.runtime.Fiber;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.DecisionUpdate;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.Placement;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.Slowness;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** Of the replicas' pending transactions, those at multiples of 10 have committed. */
class ReadRouterTest {
  private static final int PARTITIONS = 32;
  private static final Projection FAR_ENDS = new Projection(true, false, new int[0], false, false);
  private static final ReadSpec EXPAND =
      new ReadSpec.Expand(
          true, false, new int[0], ReadSpec.ANY_LABEL, List.of(), null, null, Limit.NONE, FAR_ENDS);

  @Test
  void eachEdgeArrivesExactlyOnceWhateverTheNetworkAndNodesDo() {
    long hedged = 0;
    for (int seed = 0; seed < 300; seed++) {
      Cluster cluster = new Cluster(seed, 3 + seed % 4);
      cluster
          .simulation
          .network()
          .setWeather(new SimNetwork.Weather(0.03, 0.1, 0.1, MILLISECONDS.toNanos(40), 500_000));
      cluster.replicas.get(0).refuses = key -> key % 3 == 0;
      cluster.replicas.get(2).resident = seed % 2 == 0;
      SimProcess victim = cluster.replicas.get(1).process;
      long whenNanos = cluster.simulation.random().nextLong(MILLISECONDS.toNanos(10));
      cluster.simulation.schedule(whenNanos, seed % 3 == 0 ? victim::kill : victim::pause);
      cluster.simulation.schedule(whenNanos + MILLISECONDS.toNanos(15), victim::resume);
      cluster.readAndCheck(60);
      hedged += cluster.router.counts().hedged();
    }
    assertThat(hedged).isGreaterThan(300);
  }

  @Test
  void onlyTheFirstChunkOfAShortReadGoesToTheCoreAddress() {
    Cluster cluster = new Cluster(1, 3);
    cluster.readAndCheck(3);
    assertThat(cluster.readsAtReadAddresses()).isZero();

    cluster.readAndCheck(9);
    assertThat(cluster.readsAtReadAddresses())
        .isPositive()
        .isEqualTo(cluster.router.counts().requests() - 2);
  }

  @Test
  void readsAvoidTheCoreAddressForAsLongAsTheNodeSaysThatItIsBusy() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.busy = true);
    cluster.readAndCheck(3);
    cluster.readAndCheck(3);
    assertThat(cluster.readsAtReadAddresses()).isOne();

    cluster.replicas.forEach(replica -> replica.busy = false);
    cluster.readAndCheck(3);
    cluster.readAndCheck(3);
    assertThat(cluster.readsAtReadAddresses()).isEqualTo(2);
  }

  @Test
  void answersFromTheCoreAddressDoNotHideASilentReadAddress() {
    Cluster cluster = new Cluster(1, 6);
    cluster.keysOfFirstNodeWhenCold();
    cluster.replicas.get(0).deafAtReadAddress = true;
    cluster.streamAndCheck(500, 30);
    assertThat(cluster.slowest).isLessThan(Duration.ofMillis(20));
    assertThat(cluster.router.slowNodes()).containsExactly("node0");

    cluster.replicas.get(0).deafAtReadAddress = false;
    cluster.streamAndCheck(3500, 30);
    assertThat(cluster.router.slowNodes()).isEmpty();
  }

  @Test
  void repliesCountAgainstMemoryUntilTheyAreTaken() {
    Cluster cluster = new Cluster(1, 3);
    cluster.readAndCheck(60);
    assertThat(cluster.memory.usedBytes()).isZero();

    cluster.memory = new MemoryBudget(0).open();
    cluster.memory.charge(32 << 10);
    assertThatThrownBy(() -> cluster.readAndCheck(60)).hasMessageContaining("MiB of memory");
    assertThat(cluster.memory.usedBytes()).isEqualTo(32 << 10);
  }

  @Test
  void whenEveryNodeHasEverythingAHopAsksOne() {
    Cluster cluster = new Cluster(1, 3);
    cluster.readAndCheck(3);
    assertThat(cluster.router.counts().requests()).isOne();
    assertThat(cluster.coldReads).isZero();
  }

  @Test
  void nodesShortOfMemoryEachGetTheirOwnVertices() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.resident = false);
    cluster.readAndCheck(1);
    cluster.replicas.forEach(replica -> replica.askedKeys.clear());
    cluster.readAndCheck(60);
    cluster.readAndCheck(60);
    assertThat(cluster.replicas.stream().flatMap(replica -> replica.askedKeys.stream().distinct()))
        .hasSize(60);
    assertThat(cluster.replicas).noneMatch(replica -> replica.askedKeys.isEmpty());
  }

  @Test
  void aPausedNodeDelaysOneReadBrieflyAndIsThenAvoided() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.resident = false);
    cluster.readAndCheck(4);
    cluster.replicas.get(0).process.pause();
    assertThat(cluster.readAndCheck(30)).isBetween(Duration.ofMillis(6), Duration.ofMillis(15));
    assertThat(cluster.readAndCheck(30)).isLessThan(Duration.ofMillis(6));
  }

  @Test
  void aReadAtASilentNodeIsHedgedToOneThatWasLatelySlow() {
    Cluster cluster = new Cluster(1, 6);
    cluster.keysOfFirstNodeWhenCold();
    cluster.replicas.get(2).process.kill();
    cluster.replicas.get(1).process.pause();
    cluster.simulation.schedule(MILLISECONDS.toNanos(100), cluster.replicas.get(1).process::resume);
    cluster.streamAndCheck(2200, 30);
    assertThat(cluster.router.slowNodes()).containsExactly("node1");

    cluster.replicas.getFirst().process.pause();

    assertThat(cluster.readAndCheck(30)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void aNodeThatStreamsItsAnswersLateIsAvoidedUntilItIsWellAgain() {
    Cluster cluster = new Cluster(1, 6);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    SimNetwork network = cluster.simulation.network();

    network.setUplink("node0", new SimNetwork.Uplink(MILLISECONDS.toNanos(60), 0));
    cluster.streamAndCheck(5000, 30);
    assertThat(cluster.slowest).isLessThan(Duration.ofMillis(20));
    assertThat(cluster.router.counts().hedged()).isLessThan(100);
    assertThat(cluster.router.slowNodes()).containsExactly("node0");

    network.setUplink("node0", new SimNetwork.Uplink(0, 0));
    cluster.streamAndCheck(3500, 30);
    cluster.replicas.get(0).askedKeys.clear();
    cluster.readAndCheck(30);
    assertThat(cluster.replicas.get(0).askedKeys).containsAll(ownKeys);
  }

  @Test
  void aNodeThatKeepsStandingStillDelaysOnlyTheFirstReads() {
    Cluster cluster = new Cluster(1, 6);
    cluster.keysOfFirstNodeWhenCold();
    SimProcess stutterer = cluster.replicas.get(0).process;
    for (int millis = 0; millis < 2000; millis += 80) {
      cluster.simulation.schedule(MILLISECONDS.toNanos(millis), stutterer::pause);
      cluster.simulation.schedule(MILLISECONDS.toNanos(millis + 60), stutterer::resume);
    }

    cluster.streamAndCheck(500, 30);
    assertThat(cluster.slowest).isLessThan(Duration.ofMillis(20));
    long hedged = cluster.router.counts().hedged();
    cluster.streamAndCheck(9000, 30);
    assertThat(cluster.router.counts().hedged()).isEqualTo(hedged);
  }

  @Test
  void nothingIsHedgedWhenEveryNodeIsLate() {
    Cluster cluster = new Cluster(1, 6);
    cluster.keysOfFirstNodeWhenCold();
    for (int node = 0; node < 6; node++) {
      SimNetwork.Uplink late = new SimNetwork.Uplink(MILLISECONDS.toNanos(60), 0);
      cluster.simulation.network().setUplink("node" + node, late);
    }
    cluster.streamAndCheck(2000, 30);
    assertThat(cluster.router.counts().hedged()).isZero();
  }

  @Test
  void readsThatWentToColdReplicasReturnWhenTheirOwnNodeDoes() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.resident = false);
    cluster.readAndCheck(4);
    cluster.replicas.forEach(replica -> replica.askedKeys.clear());
    cluster.readAndCheck(30);
    Set<Long> ownKeys = Set.copyOf(cluster.replicas.get(0).askedKeys);
    SimProcess paused = cluster.replicas.get(0).process;
    paused.pause();
    cluster.readAndCheck(30);

    for (ScriptedReplica standby : cluster.replicas.subList(1, 3)) {
      standby.delayNanos = MILLISECONDS.toNanos(500);
      standby.isDelayed = ownKeys::contains;
    }
    cluster.simulation.schedule(MILLISECONDS.toNanos(10), paused::resume);

    assertThat(cluster.readAndCheck(30)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void aBriefStallSendsLittleToColdStandbys() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    List<ScriptedReplica> standbys = cluster.replicas.subList(1, 3);
    for (ScriptedReplica standby : standbys) {
      standby.delayNanos = MILLISECONDS.toNanos(500);
      standby.isDelayed = ownKeys::contains;
      standby.askedKeys.clear();
    }
    SimProcess stalled = cluster.replicas.get(0).process;
    stalled.pause();
    cluster.simulation.schedule(MILLISECONDS.toNanos(50), stalled::resume);

    assertThat(cluster.streamAndCheck(200, 30)).isLessThan(Duration.ofMillis(100));

    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(standbys.stream().flatMap(each -> each.askedKeys.stream()).filter(ownKeys::contains))
        .hasSizeBetween(ownKeys.size(), 100);
  }

  @Test
  void standbysThatAreSlowerThanALatePrimaryGetLittle() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    List<ScriptedReplica> standbys = cluster.replicas.subList(1, 3);
    for (ScriptedReplica standby : standbys) {
      standby.delayNanos = MILLISECONDS.toNanos(100);
      standby.isDelayed = ownKeys::contains;
      standby.askedKeys.clear();
    }
    SimNetwork.Uplink late = new SimNetwork.Uplink(MILLISECONDS.toNanos(20), 0);
    cluster.simulation.network().setUplink("node0", late);

    cluster.streamAndCheck(5000, 30);

    assertThat(
            standbys.stream()
                .flatMap(each -> each.askedKeys.stream())
                .filter(ownKeys::contains)
                .count())
        .isLessThan(5000L * ownKeys.size() / 10);
  }

  @Test
  void coldStandbysDoNotKeepTheReadsOfANodeThatHasRelapsed() {
    Cluster cluster = new Cluster(1, 6);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    ScriptedReplica primary = cluster.replicas.getFirst();
    for (int stall = 0; stall < 4; stall++) {
      primary.process.pause();
      cluster.simulation.schedule(MILLISECONDS.toNanos(100), primary.process::resume);
      for (int read = 0; read < 50; read++) {
        cluster.startReads(1, 30, 10);
      }
      primary.askedKeys.clear();
      cluster.startReads(1, 30, 1500);
      assertThat(primary.askedKeys).containsAll(ownKeys);
    }
  }

  @Test
  void readsThatColdStandbysShedGoBackToAPrimaryThatWasOnlyLate() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    for (ScriptedReplica standby : cluster.replicas.subList(1, 3)) {
      standby.reason = ReadReply.Reason.OVERLOADED;
      standby.refuses = key -> ownKeys.contains((long) key);
    }
    SimProcess stalled = cluster.replicas.get(0).process;
    stalled.pause();
    cluster.simulation.schedule(MILLISECONDS.toNanos(50), stalled::resume);

    assertThat(cluster.streamAndCheck(400, 30)).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void warmStandbysTakeAllOfAPausedNodesReads() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    cluster.replicas.get(0).process.pause();
    assertThat(cluster.streamAndCheck(200, 30)).isLessThan(Duration.ofMillis(120));
  }

  @Test
  void readsDoNotStayAtASilentNodeForHavingBeenColdElsewhere() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    for (ScriptedReplica standby : cluster.replicas.subList(1, 3)) {
      standby.delayNanos = MILLISECONDS.toNanos(30);
      standby.isDelayed = ownKeys::contains;
    }
    cluster.replicas.get(0).process.pause();
    cluster.readAndCheck(30);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    // The standbys are asked for their own vertices too, and answer those at once.
    assertThat(cluster.streamAndCheck(1, 30))
        .as("well within a request's patience")
        .isLessThan(Duration.ofMillis(500));
  }

  @Test
  void aReadAtASlowNodeThatIsAnsweringIsNotRepeated() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    ScriptedReplica primary = cluster.replicas.getFirst();
    primary.process.pause();
    cluster.simulation.schedule(MILLISECONDS.toNanos(60), primary.process::resume);
    cluster.streamAndCheck(500, 30);
    assertThat(cluster.router.slowNodes()).containsExactly("node0");
    for (ScriptedReplica replica : cluster.replicas) {
      replica.delayNanos = MILLISECONDS.toNanos(30);
      replica.isDelayed = ownKeys::contains;
    }
    long hedged = cluster.router.counts().hedged();

    cluster.streamAndCheck(200, 30);

    assertThat(cluster.router.counts().hedged()).isEqualTo(hedged);
  }

  @Test
  void aColdReadOnALiveNodeIsNotRepeated() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.delayNanos = MILLISECONDS.toNanos(120));
    cluster.readAndCheck(4);
    assertThat(cluster.router.counts().hedged()).isZero();
    assertThat(cluster.coldReads).isPositive();
  }

  @Test
  void aReadThatWaitsForANodesCoreIsNeitherColdNorRepeated() {
    Cluster cluster = new Cluster(1, 3);
    for (ScriptedReplica replica : cluster.replicas) {
      replica.delayNanos = MILLISECONDS.toNanos(120);
      replica.queues = true;
      replica.process.level().hear(Level.NEWEST);
    }
    cluster.readAndCheck(4);
    assertThat(cluster.router.counts().hedged()).isZero();
    assertThat(cluster.coldReads).isZero();
  }

  @Test
  void aRefusedHedgeDoesNotEndTheSlowReadThatItStoodInFor() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.refuses = _ -> true);
    cluster.replicas.get(0).refuses = _ -> false;
    cluster.replicas.get(0).delayNanos = MILLISECONDS.toNanos(1500);
    assertThat(cluster.readAndCheck(3)).isLessThan(Duration.ofMillis(1600));
  }

  @Test
  void aHedgeThatIsRefusedGoesToTheThirdReplicaAtOnce() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    cluster.replicas.get(1).refuses = key -> ownKeys.contains((long) key);
    cluster.simulation.network().cut("proxy", "node0");
    assertThat(cluster.readAndCheck(30)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void aReadThatItsOwnHedgesMayHaveCrowdedOutAsksAgain() {
    Cluster cluster = overloadedBesideAPausedNode();
    cluster.simulation.schedule(
        MILLISECONDS.toNanos(80), () -> cluster.replicas.get(1).refuses = _ -> false);
    cluster.readAndCheck(30);
  }

  @Test
  void aLastingOverloadEndsHedgedReadsTooAndThoseWithAPlaceLast() {
    Cluster cluster = overloadedBesideAPausedNode();
    cluster.replicas.get(2).reason = ReadReply.Reason.OVERLOADED;
    cluster.replicas.get(2).refuses = _ -> true;
    List<CompletableFuture<List<Long>>> reads = cluster.startReads(100, 30, 5_000);
    assertThat(reads).filteredOn(read -> !read.isDone()).hasSizeLessThanOrEqualTo(ShedReads.PLACES);

    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aReadThatItsPrimaryKeepsSheddingIsAnsweredByAnotherCopy() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    shedFor(cluster, 60_000);
    assertThat(cluster.readAndCheck(30)).isBetween(Duration.ofSeconds(1), Duration.ofMillis(1200));
  }

  @Test
  void aReadThatIsShedOnceLosesLittleTime() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    shedFor(cluster, 5);
    assertThat(cluster.readAndCheck(30)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void aFewReadsWaitForABurstAtANodeToPass() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    for (int burst = 0; burst < 3; burst++) {
      shedFor(cluster, 500);
      cluster.streamAndCheck(10, 30);
    }
  }

  @Test
  void oneThatIsOldEnoughForAPinWaitsOnWithoutOne() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    for (ScriptedReplica replica : cluster.replicas) {
      replica.delayNanos = MILLISECONDS.toNanos(400);
      replica.reason = ReadReply.Reason.OVERLOADED;
      replica.refuses = _ -> true;
      cluster.simulation.schedule(MILLISECONDS.toNanos(3_000), () -> replica.refuses = _ -> false);
    }
    assertThat(cluster.readAndCheck(30)).isGreaterThan(Duration.ofSeconds(3));
  }

  @Test
  void aYoungReadWaitsForABurstOfASecond() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    shedFor(cluster, 1_000);

    assertThat(cluster.readAndCheck(30)).isBetween(Duration.ofMillis(900), Duration.ofSeconds(2));
  }

  @Test
  void soDoManyThoughOnlyAFewAskMeanwhile() {
    Cluster cluster = new Cluster(1, 3);
    Set<Long> ownKeys = cluster.keysOfFirstNodeWhenCold();
    ScriptedReplica crowded = cluster.replicas.getFirst();
    crowded.askedKeys.clear();
    shedFor(cluster, 800);
    int[] asked = {0};
    cluster.simulation.schedule(
        MILLISECONDS.toNanos(799), () -> asked[0] = crowded.askedKeys.size() / ownKeys.size());

    assertThat(cluster.streamAndCheck(1000, 30)).isLessThan(Duration.ofMillis(1500));

    assertThat(asked[0]).isBetween(1000, 1000 + 12 * ShedReads.PLACES);
  }

  @Test
  void aLastingOverloadRefusesTheExcessAtOnceUntilItIsOver() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    for (ScriptedReplica replica : cluster.replicas) {
      replica.reason = ReadReply.Reason.OVERLOADED;
      replica.refuses = _ -> true;
    }
    assertThat(cluster.startReads(ShedReads.PLACES, 30, 1000)).noneMatch(Future::isDone);
    List<CompletableFuture<List<Long>>> inLine = cluster.startReads(50, 30, 1400);
    assertThat(inLine).noneMatch(Future::isDone);
    cluster.simulation.runFor(Duration.ofMillis(200));
    assertThat(inLine).allMatch(CompletableFuture::isCompletedExceptionally);

    assertThat(cluster.startReads(50, 30, 10))
        .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageContaining("answer in time"));

    cluster.replicas.forEach(replica -> replica.refuses = _ -> false);
    cluster.simulation.runFor(Duration.ofMillis(200));
    shedFor(cluster, 500);
    cluster.streamAndCheck(100, 30);
  }

  private static void shedFor(Cluster cluster, int millis) {
    ScriptedReplica crowded = cluster.replicas.getFirst();
    crowded.reason = ReadReply.Reason.OVERLOADED;
    crowded.refuses = _ -> true;
    cluster.simulation.schedule(MILLISECONDS.toNanos(millis), () -> crowded.refuses = _ -> false);
  }

  @Test
  void aLostRequestIsGivenUpOnceItsOwnNodeRefusesTheRepeat() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.refuses = _ -> true);
    AtomicInteger sent = new AtomicInteger();
    cluster
        .simulation
        .network()
        .setTap((from, _, _) -> !from.equals("proxy") || sent.incrementAndGet() > 1);
    long startNanos = cluster.simulation.nowNanos();

    assertThatThrownBy(() -> cluster.readAndCheck(1)).hasCauseInstanceOf(StaleSnapshot.class);
    assertThat(cluster.simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(5000));
  }

  @Test
  void refusalByEveryReplicaIsAnErrorAndNeverAnEmptyAnswer() {
    Cluster cluster = new Cluster(1, 3);
    cluster.replicas.forEach(replica -> replica.refuses = key -> key == 2);
    assertThatThrownBy(() -> cluster.readAndCheck(4)).hasCauseInstanceOf(StaleSnapshot.class);
  }

  private static Cluster overloadedBesideAPausedNode() {
    Cluster cluster = new Cluster(1, 3);
    cluster.keysOfFirstNodeWhenCold();
    cluster.replicas.get(0).process.pause();
    ScriptedReplica crowded = cluster.replicas.get(1);
    crowded.delayNanos = MILLISECONDS.toNanos(30);
    crowded.reason = ReadReply.Reason.OVERLOADED;
    crowded.refuses = _ -> true;
    return cluster;
  }

  private static final class Cluster {
    MemoryBudget.Account memory = new MemoryBudget(1 << 30).open();
    final Simulation simulation;
    final List<ScriptedReplica> replicas = new ArrayList<>();
    final ReadRouter router;
    ReadSpec spec = EXPAND;
    int coldReads;
    Duration slowest = Duration.ZERO;
    private final SimProcess proxy;
    private final Snapshot snapshot;

    Cluster(int seed, int nodeCount) {
      simulation = new Simulation(seed);
      List<NodeInfo> nodes = new ArrayList<>();
      for (int id = 0; id < nodeCount; id++) {
        ScriptedReplica replica = new ScriptedReplica(simulation.newProcess("node" + id));
        Address address = Address.loopback(100 + id);
        Address readAddress = Address.loopback(200 + id);
        replica.process.listen(address, replica);
        replica.process.listen(readAddress, replica::receiveAtReadAddress);
        replicas.add(replica);
        nodes.add(
            new NodeInfo(
                id,
                1,
                new NodeProfile("node" + id, "", address, readAddress),
                1,
                0,
                true,
                false,
                Slowness.NONE,
                Levels.OF_THIS_BUILD,
                false));
      }
      List<Placement> placements =
          IntStream.range(0, PARTITIONS).mapToObj(at -> placement(at, nodeCount)).toList();
      ClusterImage image =
          new ClusterImage(
              1,
              1,
              nodes,
              placements,
              Catalog.EMPTY,
              List.of(),
              List.of(),
              OwnerRecord.NONE,
              Level.NEWEST,
              0);
      SequenceSet committed = SequenceSet.of(LongStream.range(0, 10).map(n -> 10 * n).toArray());
      Decisions decisions =
          new Decisions(List.of(new Decisions.Batch(ScriptedReplica.SESSION, 5, committed)));
      KnownDecisions known = KnownDecisions.NONE.with(DecisionUpdate.whole(9, decisions));
      snapshot = new Snapshot(new ReadVersion(9, 2, image, known), 0, 0, new AtomicLong());
      Routing routing = new RoutingUpdates().at(image);
      proxy = simulation.newProcess("proxy");
      router = new ReadRouter(proxy, proxy, () -> routing, new RecentValues());
    }

    long readsAtReadAddresses() {
      return replicas.stream().mapToLong(replica -> replica.readsAtReadAddress).sum();
    }

    /** Makes every node short of memory, and finds which of the first 30 keys node 0 serves. */
    Set<Long> keysOfFirstNodeWhenCold() {
      replicas.forEach(replica -> replica.resident = false);
      readAndCheck(4);
      replicas.get(0).askedKeys.clear();
      readAndCheck(30);
      return Set.copyOf(replicas.get(0).askedKeys);
    }

    /** Expands the vertices from 1 to the count, and returns how long that took. */
    Duration readAndCheck(int count) {
      return streamAndCheck(1, count);
    }

    /** Starts five such reads a millisecond, and then lets so much time pass. */
    List<CompletableFuture<List<Long>>> startReads(int reads, int count, int millis) {
      VertexColumn vertices = new VertexColumn(count);
      for (long key = 1; key <= count; key++) {
        vertices.add(0, key, null);
      }
      List<CompletableFuture<List<Long>>> answers = new ArrayList<>();
      for (int read = 0; read < reads; read++) {
        if (read > 0) {
          simulation.runFor(Duration.ofNanos(200_000));
        }
        answers.add(Fiber.submit(proxy, () -> expand(vertices)));
      }
      if (millis > 0) {
        simulation.runFor(Duration.ofMillis(millis));
      }
      return answers;
    }

    /** Starts such reads, and returns how long they all took. */
    Duration streamAndCheck(int reads, int count) {
      List<Long> expected = new ArrayList<>();
      for (long key = 1; key <= count; key++) {
        expected.addAll(ScriptedReplica.farEnds(key, key % 10 == 0));
      }
      long startNanos = simulation.nowNanos();
      List<CompletableFuture<List<Long>>> answers = startReads(reads, count, 0);
      for (CompletableFuture<List<Long>> answer : answers) {
        assertThat(simulation.await(answer, Duration.ofMinutes(1)))
            .containsExactlyInAnyOrderElementsOf(expected);
      }
      return Duration.ofNanos(simulation.nowNanos() - startNanos);
    }

    private List<Long> expand(VertexColumn vertices) {
      ReadView view =
          new ReadView(snapshot, new Watchdog(proxy).watch(0, () -> {}), () -> coldReads++);
      view.chargeRepliesTo(memory);
      List<Long> ends = new ArrayList<>();
      long startNanos = simulation.nowNanos();
      try (Read read = router.open(view, spec, ReadInput.of(vertices), List.of())) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          for (int group = 0; group < rows.groupCount(); group++) {
            for (int row = rows.start(group); row < rows.end(group); row++) {
              assertThat(rows.vertices().key(row) / 100).isEqualTo(vertices.key(rows.input(group)));
              ends.add(rows.vertices().key(row));
            }
          }
        }
      }
      slowest = Duration.ofNanos(Math.max(slowest.toNanos(), simulation.nowNanos() - startNanos));
      return ends;
    }

    private static Placement placement(int partition, int nodeCount) {
      List<Integer> nodes =
          IntStream.range(0, 3).mapToObj(i -> (partition + i) % nodeCount).toList();
      List<CopyId> copies = nodes.stream().map(node -> new CopyId(node, 1, 0)).toList();
      return new Placement(partition, 1, 1, 1, copies, nodes);
    }
  }
}
