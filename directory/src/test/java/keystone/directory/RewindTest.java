package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;
import keystone.directory.client.ProxySession;
import keystone.simkit.SimDisk;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Too many members' folders are old. The directory must stop, and lose nothing (T8). */
final class RewindTest {
  private static final List<String> NODES = List.of("n0", "n1", "n2");

  private SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private ProxySession proxy = startProxy();
  private long nextFreeId;

  static LongStream seeds() {
    // A higher -Dseeds finds rarer bugs, by how much was not measured. It is low to keep the suite
    // short; raise it after a change to how members restart. See journal/directory-restarts.md.
    return LongStream.range(0, Long.getLong("seeds", 100));
  }

  @Test
  void aLaggingSurvivorWaitsForAGoodFolder() {
    cluster.process("d0").kill();
    write();
    List<StoredLog> good = folders();
    stopEverything();
    startMembers(good.get(0), StoredLog.EMPTY, StoredLog.EMPTY);
    startNodes();

    assertThat(cluster.standstill().reason()).contains("back in time", "has seen version");
    assertThat(cluster.core(1).obstacle().orElseThrow()).contains("back in time");

    replace(2, good.get(2));
    write();
  }

  @Test
  void aProxyThatArrivesBeforeAnyNodeIsNotServed() {
    List<StoredLog> old = folders();
    write();
    stopEverything();
    startMembers(old.toArray(StoredLog[]::new));

    assertThat(cluster.standstill().reason()).contains("waits for 2 of its 3 storage nodes");
    assertThat(proxy.latest().version()).isZero();
    assertThat(folders())
        .extracting(StoredLog::end)
        .isEqualTo(old.stream().map(StoredLog::end).toList());
  }

  @Test
  void aProxyThatKeptRunningIsAWitnessToo() {
    List<StoredLog> old = folders();
    NODES.forEach(node -> cluster.process(node).kill());
    write();
    startMembers(old.toArray(StoredLog[]::new));
    startNodes();

    assertThat(cluster.standstill().reason()).contains("a proxy has seen");
  }

  @Test
  void emptyFoldersFoundNoNewClusterForOldNodes() {
    write();
    List<StoredLog> good = folders();
    stopEverything();
    startMembers(StoredLog.EMPTY, StoredLog.EMPTY, StoredLog.EMPTY);
    cluster.runMillis(1_000);
    startNodes();
    // Until a node's first heartbeat has arrived, the new cluster is right to answer.
    cluster.runMillis(100);

    assertThat(cluster.standstill().reason()).contains("belongs to an existing cluster");
    assertThat(cluster.nodes()).allMatch(node -> node.failure == null);

    replace(1, good.get(1));
    write();
  }

  @Test
  void aClusterFoundedInErrorDoesNotOverwriteAGoodFolder() {
    write();
    List<StoredLog> good = folders();
    stopEverything();
    startMembers(StoredLog.EMPTY, StoredLog.EMPTY, StoredLog.EMPTY);
    for (int election = 0; election < 10; election++) {
      cluster.group.depose();
      cluster.runMillis(1_000);
    }
    replace(0, good.get(0));
    cluster.runMillis(3_000);
    startNodes();
    write();
  }

  @Test
  void anOldCopyThatHasGrownPastTheNodesIsRefusedAndDoesNotBeatAGoodFolder() {
    List<StoredLog> old = folders();
    List<SimDisk> oldDisks = NODES.stream().map(node -> cluster.disk(node).copy()).toList();
    write();
    List<StoredLog> good = folders();
    List<SimDisk> goodDisks = NODES.stream().map(cluster::disk).toList();
    long goodFreeId = nextFreeId;

    stopEverything();
    setDisks(oldDisks);
    startMembers(old.toArray(StoredLog[]::new));
    startNodes();
    nextFreeId = 0;
    for (int i = 0; i < 30; i++) {
      lease(0);
    }
    write();
    assertThat(cluster.group.folder(0).end().index()).isGreaterThan(good.get(0).end().index());

    nextFreeId = goodFreeId;
    stopEverything();
    setDisks(goodDisks);
    startMembers(folders().toArray(StoredLog[]::new));
    startNodes();
    assertThat(cluster.standstill().reason()).contains("gone another way");

    replace(2, good.get(2));
    write();
  }

  @Test
  void aRunningDirectoryStopsForALateWitness() {
    List<StoredLog> old = folders();
    List<SimDisk> oldDisks = NODES.stream().map(node -> cluster.disk(node).copy()).toList();
    write();
    List<StoredLog> good = folders();
    stopEverything();
    setDisks(oldDisks.subList(0, 2));
    startMembers(old.toArray(StoredLog[]::new));
    cluster.startNode("n0", "");
    cluster.startNode("n1", "");
    cluster.status();

    cluster.startNode("n2", "");
    cluster.runMillis(1_000);
    assertThat(cluster.standstill().reason()).contains("back in time", "'n2'");
    assertThat(cluster.node("n2").agent.incarnation()).isZero();

    stopEverything();
    startMembers(good.get(0), cluster.group.folder(1), cluster.group.folder(2));
    cluster.startNode("n2", "");
    cluster.wipe("n0");
    cluster.startNode("n0", "");
    write();
  }

  @Test
  void foldersOfTwoClustersAreBothKept() {
    write();
    StoredLog foreign = new SimulatedCluster(2, 1, "").group.folder(0);
    replace(0, foreign);
    write();

    assertThat(cluster.core(0).obstacle().orElseThrow()).contains("another cluster");
    startMembers(folders().toArray(StoredLog[]::new));
    assertThat(cluster.standstill().reason()).contains("different clusters");
    assertThat(cluster.group.folder(0).end()).isEqualTo(foreign.end());

    replace(0, StoredLog.EMPTY);
    write();
  }

  @Test
  void aLogFromBeforeTheFirstPlacementWaitsForWitnessesToo() {
    write();
    StoredLog good = cluster.group.folder(cluster.group.leader());
    // The third entry founds the cluster. A shorter log counts as an empty one.
    for (int length = 3; length < good.entries().size(); length++) {
      stopEverything();
      LogEnd end = new LogEnd(good.end().term(), length);
      StoredLog old =
          new StoredLog(
              good.term(),
              good.snapshotEnd(),
              good.snapshot(),
              good.entries().subList(0, length),
              end);
      startMembers(old, good, old);
      cluster.runMillis(1_000);
      assertThat(cluster.standstill().reason()).contains("waits for");
      startMembers(old, old, old);
      startNodes();
      cluster.runMillis(1_000);
      assertThat(cluster.standstill().needsRepair()).isTrue();
      assertThat(folders()).extracting(StoredLog::end).containsOnly(end);
    }
    replace(1, good);
    write();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyMixOfOldFoldersWaitsUntilOneIsGood(long seed) {
    cluster = new SimulatedCluster(seed, 4, "", "", "");
    proxy = startProxy();
    RandomGenerator random = cluster.simulation.random();
    List<StoredLog> past = new ArrayList<>(List.of(StoredLog.EMPTY));
    for (int round = 0; round < 4; round++) {
      past.addAll(folders());
      write();
      StoredLog good = cluster.group.folder(cluster.group.leader());
      boolean restartsNodes = random.nextBoolean();
      if (restartsNodes) {
        stopEverything();
      }
      startMembers(random.ints(3, 0, past.size()).mapToObj(past::get).toArray(StoredLog[]::new));
      cluster.runMillis(random.nextInt(1_000));
      if (restartsNodes) {
        startNodes();
      }
      cluster.runMillis(1_000);
      assertThat(cluster.standstill().needsRepair()).isTrue();

      replace(random.nextInt(3), good);
      cluster.await(status -> status.isServing() && status.absentMembers() == 0);
    }
    write();
  }

  private ProxySession startProxy() {
    return cluster.startProxy("proxy", () -> Long.MAX_VALUE);
  }

  /** Commits an entry, and lets the nodes and members hear of it. */
  private void write() {
    lease(10);
    cluster.runMillis(600);
  }

  /** If the directory forgot an acknowledged entry, it would hand out the same ids again. */
  private void lease(int count) {
    CommandResult result =
        cluster.ask(done -> proxy.submit(new SessionCommand.LeaseIds(count), done));
    assertThat(result.orThrow().value()).isGreaterThanOrEqualTo(nextFreeId);
    nextFreeId = result.value() + count;
  }

  private List<StoredLog> folders() {
    return IntStream.range(0, 3).mapToObj(cluster.group::folder).toList();
  }

  /** Leaves only a new proxy, which knows nothing. */
  private void stopEverything() {
    List.of("d0", "d1", "d2", "n0", "n1", "n2").forEach(name -> cluster.process(name).kill());
    proxy = startProxy();
  }

  private void startMembers(StoredLog... folders) {
    for (int position = 0; position < 3; position++) {
      replace(position, folders[position]);
    }
  }

  private void replace(int position, StoredLog folder) {
    cluster.group.setFolder(position, folder);
    cluster.startMember(position);
  }

  private void startNodes() {
    NODES.forEach(node -> cluster.startNode(node, ""));
  }

  private void setDisks(List<SimDisk> disks) {
    for (int i = 0; i < disks.size(); i++) {
      cluster.setDisk(NODES.get(i), disks.get(i));
    }
  }
}
