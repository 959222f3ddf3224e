package keystone.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.node.SimCluster.Machine;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.AdminCommand;
import keystone.wire.storage.ImageChunk;
import keystone.wire.storage.JoinOffer;
import org.junit.jupiter.api.Test;

/** Work that takes far longer than it should, in the ways that have hurt other stores. */
final class StallTest {
  private final SimCluster cluster = new SimCluster(12, 4, 1);
  private final Ledger ledger = new Ledger(cluster);
  private final Machine primary = cluster.primaryOf(0);

  /** Dgraph 9792: a long move timed out and started again for ever. */
  @Test
  void aMoveThatCrawlsFinishesInOneAttempt() {
    ledger.write(40);
    cluster.runFor(2_000);
    TestClient idler = cluster.newClient();
    idler.holdSnapshot(idler.await(idler.version()).version());
    ledger.write(35);
    Machine joiner =
        cluster.machines.stream()
            .filter(machine -> machine.node.replicas().get(0).copy() == null)
            .findFirst()
            .orElseThrow();
    joiner.blobsReachable = false;
    Set<JoinOffer> offers = new HashSet<>();
    long startNanos = cluster.simulation.nowNanos();
    long[] nextChunkNanos = {startNanos};
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> {
          if (sent instanceof JoinOffer offer) {
            offers.add(offer);
          }
          boolean due = cluster.simulation.nowNanos() >= nextChunkNanos[0];
          if (sent instanceof ImageChunk && due) {
            nextChunkNanos[0] += SECONDS.toNanos(2);
          }
          return due || !(sent instanceof ImageChunk);
        });
    cluster.admin(new AdminCommand.Move(0, cluster.backupOf(0, 0).name, joiner.name));
    cluster.settle();

    assertThat(cluster.image().placement(0).inSync()).map(cluster::machineOf).contains(joiner);
    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isGreaterThan(Duration.ofSeconds(20));
    assertThat(offers).hasSize(1);
    joiner.blobsReachable = true;
    ledger.checkAll();
  }

  /** Nebula Graph 581: just after start-up a query returned nothing, with no error. */
  @Test
  void fromItsFirstInstantARestartedClusterRefusesOrIsRight() {
    ledger.write(65);
    cluster.runFor(2_000);
    assertThat(cluster.objects()).isNotEmpty();
    cluster.machines.forEach(Machine::losePower);
    cluster.machines.forEach(Machine::restart);
    List<Integer> refusals = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      refusals.add(ledger.check());
      cluster.runFor(2);
    }
    assertThat(refusals.getFirst()).isEqualTo(3);
    assertThat(refusals.getLast()).isZero();
  }

  /** SlateDB RFC 26: collection freed an object's name, and a stalled writer created it again. */
  @Test
  void aDeposedPrimarysLateUploadTouchesNoNameOfItsSuccessor() {
    long term = cluster.image().placement(0).term();
    primary.blobsReachable = false;
    ledger.write(40);
    cluster.runFor(1_000);
    cluster.simulation.network().cut(primary.name, "directory");
    cluster.simulation.network().cut("directory", primary.name);
    for (Machine peer : cluster.machines) {
      cluster.simulation.network().cut(primary.name, peer.name);
      cluster.simulation.network().cut(peer.name, primary.name);
    }
    Set<String> everUsed = new HashSet<>();
    cluster.simulation.afterEachStep(() -> everUsed.addAll(cluster.objects()));
    ledger.write(200);
    cluster.runFor(6_000);
    cluster.simulation.afterEachStep(() -> {});
    List<String> before = cluster.objects();
    assertThat(everUsed).as("some names have been freed").hasSizeGreaterThan(before.size());

    Set<String> appeared = new HashSet<>();
    cluster.simulation.afterEachStep(() -> appeared.addAll(cluster.objects()));
    primary.blobsReachable = true;
    cluster.runFor(1_000);
    cluster.simulation.afterEachStep(() -> {});
    List<String> late =
        appeared.stream().filter(name -> BucketLayout.leadingNumber(name) == term).toList();
    assertThat(late).isNotEmpty().doesNotContainAnyElementsOf(everUsed);
    assertThat(cluster.objects()).containsAll(before).containsAll(late);

    cluster.simulation.network().healCuts();
    ledger.checkAll();
    assertThat(
            cluster.primaryOf(0).node.replicas().get(0).heldCopy().latestManifest().objectNames())
        .doesNotContainAnyElementsOf(late);
  }
}
