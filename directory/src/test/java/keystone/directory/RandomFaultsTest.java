package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.directory.state.DirectoryState;
import keystone.model.TransactionId;
import keystone.runtime.Loop;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.Placement;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sessions that commit, read and lease without pause, while everything around them fails. */
final class RandomFaultsTest {
  private final Map<TransactionId, Long> unfinished = new LinkedHashMap<>();
  private final Set<TransactionId> aborted = new HashSet<>();
  private final Map<TransactionId, Long> seenCommitted = new HashMap<>();
  private final Set<Long> leased = new HashSet<>();
  private final Map<Long, byte[]> snapshots = new HashMap<>();
  private final Map<Long, Long> lastSequences = new HashMap<>();
  private long acknowledgedVersion;
  private long commits;

  static LongStream seeds() {
    // A higher -Dseeds finds rarer bugs, by how much was not measured. It is low to keep the suite
    // short; raise it after a change to the directory. See journal/directory.md.
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersStayRightAndTheClusterRecovers(long seed) {
    run(new SimulatedCluster(seed, 12, "", "", "", ""));
  }

  /** Replies to work are then held (T13), and the lead keeps passing (T14). */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void soTheyDoAmongManyBusyProxiesAndOnCrowdedHosts(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 12, "", "", "", "");
    for (int i = 0; i < 12; i++) {
      cluster.startProxy("idle-" + i, () -> Long.MAX_VALUE);
    }
    cluster.simulation.setMaxTurnNanos(10_000);
    crowdTheLeader(cluster);
    run(cluster);
  }

  static LongStream fewerSeeds() {
    return seeds().filter(seed -> seed % 4 == 0);
  }

  private static void crowdTheLeader(SimulatedCluster cluster) {
    Arrays.setAll(cluster.stolenPercents, member -> member == cluster.group.leader() ? 50 : 0);
    cluster.simulation.schedule(SECONDS.toNanos(1), () -> crowdTheLeader(cluster));
  }

  private void run(SimulatedCluster cluster) {
    for (String name : List.of("p0", "p1")) {
      ProxySession session = cluster.startProxy(name, () -> Long.MAX_VALUE);
      cluster.process(name).imagineCrowd(MILLISECONDS.toNanos(100));
      for (int client = 0; client < 3; client++) {
        transact(cluster.process(name), session);
      }
    }
    cluster.call(new AdminCommand.Churn(10));
    cluster
        .simulation
        .network()
        .setWeather(
            new SimNetwork.Weather(
                0.05, 0.05, 0.05, MILLISECONDS.toNanos(400), MILLISECONDS.toNanos(1)));
    for (int step = 0; step < 40; step++) {
      injectFault(cluster);
      cluster.runMillis(cluster.simulation.random().nextInt(800));
      checkMembers(cluster);
    }

    cluster.simulation.network().setWeather(SimNetwork.Weather.CALM);
    cluster.runMillis(3_000);
    cluster.call(new AdminCommand.Churn(0));
    long commitsWhenHealed = commits;
    cluster.await(status ->
        status.balanced()
            && status.image().expiredSessions().isEmpty()
            && commits > commitsWhenHealed + 50);
    cluster.runMillis(1_000);
    for (StandInNode node : cluster.nodes()) {
      for (Placement placement : cluster.image().placements()) {
        Placement known = node.agent.image().placement(placement.partition());
        if (known.involves(node.agent.node()) || placement.involves(node.agent.node())) {
          assertThat(known).isEqualTo(placement);
        }
      }
    }
    assertThat(Collections.disjoint(aborted, seenCommitted.keySet())).isTrue();
  }

  private static void injectFault(SimulatedCluster cluster) {
    RandomGenerator random = cluster.simulation.random();
    switch (random.nextInt(4)) {
      case 0 -> cluster.group.depose();
      case 1 -> cluster.startMember(random.nextInt(3));
      case 2 -> cluster.startNode("n" + random.nextInt(4), "");
      default -> {
        List<String> names = List.of("d0", "d1", "d2", "n0", "n1", "n2", "p0", "p1");
        SimProcess process = cluster.process(names.get(random.nextInt(names.size())));
        process.pause();
        cluster.simulation.schedule(random.nextLong(SECONDS.toNanos(3)), process::resume);
      }
    }
  }

  private void transact(Loop loop, ProxySession session) {
    long mustSee = acknowledgedVersion;
    session.nextVersion(read -> {
      assertThat(read.version()).isGreaterThanOrEqualTo(mustSee);
      checkDecisions(read);
      TransactionId id =
          new TransactionId(read.session(), lastSequences.merge(read.session(), 1L, Long::sum));
      if (id.sequence() % 7 == 0) {
        session.submit(
            new SessionCommand.LeaseIds(1),
            result -> assertThat(leased.add(result.orThrow().value())).isTrue());
      }
      session.commit(
          id,
          0,
          List.of(),
          outcome -> {
            record(id, outcome, read.version());
            loop.schedule(
                loop.random().nextLong(MILLISECONDS.toNanos(40)),
                () -> {
                  unfinished.remove(id);
                  session.finished(id);
                  transact(loop, session);
                });
          });
    });
  }

  private void record(TransactionId id, CommitOutcome outcome, long snapshot) {
    if (outcome instanceof CommitOutcome.Committed(long version)) {
      assertThat(version)
          .isGreaterThan(snapshot)
          .isEqualTo(seenCommitted.getOrDefault(id, version));
      acknowledgedVersion = Math.max(acknowledgedVersion, version);
      unfinished.put(id, version);
      commits++;
    } else {
      assertThat(outcome).isEqualTo(CommitOutcome.Aborted.SESSION_EXPIRED);
      aborted.add(id);
    }
  }

  private void checkDecisions(ReadVersion read) {
    unfinished.forEach((id, version) -> {
      if (id.session() == read.session()) {
        assertThat(read.commitVersion(id)).isEqualTo(version <= read.version() ? version : 0);
      }
    });
    for (Decisions.Batch batch : read.decisions().batches()) {
      long last = lastSequences.getOrDefault(batch.session(), 0L);
      LongStream.rangeClosed(last - 20, last)
          .filter(batch.sequences()::contains)
          .forEach(sequence ->
              seenCommitted.put(new TransactionId(batch.session(), sequence), batch.version()));
    }
  }

  /** Members agree at each version, whether they got there by entries or by a snapshot. */
  private void checkMembers(SimulatedCluster cluster) {
    for (DirectoryCore core : cluster.cores()) {
      byte[] snapshot = core.state().snapshot();
      assertThat(snapshots.computeIfAbsent(core.state().version(), _ -> snapshot))
          .isEqualTo(snapshot);
      assertThat(DirectoryState.restore(snapshot).snapshot()).isEqualTo(snapshot);
      HoldingsCheck.check(core.state());
      assertThat(core.state().image().placements())
          .allSatisfy(placement ->
              assertThat(placement.inSync())
                  .extracting(CopyId::node)
                  .doesNotHaveDuplicates()
                  .hasSizeGreaterThanOrEqualTo(2));
    }
  }
}
