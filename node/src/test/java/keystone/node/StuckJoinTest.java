package keystone.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.wire.directory.AdminCommand;
import keystone.wire.storage.ImageChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join neither piles up, nor keeps a more urgent one waiting (P5, P14). */
final class StuckJoinTest {
  @Test
  void aStalledDiskIsSentOneImageAtMost() {
    SimCluster cluster = new SimCluster(1, 3, 1);
    Ledger ledger = new Ledger(cluster);
    SimCluster.Machine stalled = cluster.backupOf(0, 1);
    stalled.diskDelayNanos = SECONDS.toNanos(60);
    Set<List<Long>> images = new HashSet<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> {
          if (sent instanceof ImageChunk chunk) {
            images.add(List.of(chunk.epoch(), (long) chunk.attempt()));
          }
          return true;
        });
    ledger.keepWriting(4);
    cluster.runFor(30_000);
    assertThat(images).hasSizeLessThan(2);

    stalled.diskDelayNanos = 0;
    ledger.stopWriting();
    ledger.checkAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMoveThatIsWarmingGivesWayToRestartedBackups(int restarted) {
    SimCluster cluster = new SimCluster(5, 4, 1);
    Ledger ledger = new Ledger(cluster);
    ledger.write(60);
    cluster.runFor(2_000);
    List<SimCluster.Machine> backups = List.of(cluster.backupOf(0, 0), cluster.backupOf(0, 1));
    SimCluster.Machine newcomer =
        cluster.machines.stream()
            .filter(at -> at.node.replicas().all().isEmpty())
            .findAny()
            .orElseThrow();
    newcomer.blobsReachable = false;
    cluster.admin(new AdminCommand.Move(0, cluster.primaryOf(0).name, newcomer.name));
    cluster.runFor(500);

    backups.subList(0, restarted).forEach(SimCluster.Machine::restart);
    cluster.runFor(restarted == 1 ? 4_000 : 1_500);

    assertThat(cluster.image().liveCopies(cluster.image().placement(0))).isGreaterThanOrEqualTo(3);
    newcomer.blobsReachable = true;
    ledger.checkAll();
  }
}
