package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.directory.client.ReadVersion;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.AdminCommand;
import org.junit.jupiter.api.Test;

/** Pins (F5), from the storage nodes' side. */
final class PinTest {
  private final SimCluster cluster = new SimCluster(11, 4, 2);
  private final Ledger ledger = new Ledger(cluster);
  private final TestClient reader = cluster.newClient();

  @Test
  void aPinnedVersionOutlivesFlushesMergesMovesAndPowerLoss() {
    ReadVersion pinned = pinAmidWrites();
    cluster.admin(new AdminCommand.Drain(cluster.primaryOf(0).name, true));
    cluster.runFor(5_000);
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
    ledger.stopWriting();
    cluster.runFor(90_000);

    assertThat(manifests()).allMatch(manifest -> manifest.version() > pinned.version());
    assertThat(refusalsAt(pinned)).isZero();
  }

  @Test
  void aPinEndsWhenItsReaderSaysSo() {
    ReadVersion pinned = pinAmidWrites();
    ledger.stopWriting();
    reader.pin(List.of());
    cluster.runFor(10_000);
    assertReleased(pinned);
  }

  @Test
  void aReaderMayStallForLongerThanItsSessionButNotForEver() {
    ReadVersion pinned = pinAmidWrites();
    reader.process.pause();
    cluster.runFor(10_000);
    reader.process.resume();
    ledger.stopWriting();
    cluster.runFor(40_000);
    assertThat(refusalsAt(pinned)).isZero();

    reader.process.kill();
    cluster.runFor(40_000);
    assertReleased(pinned);
  }

  @Test
  void aPinThatComesTooLateIsRefusedAndNeverAnsweredShort() {
    ledger.keepWriting(4);
    cluster.runFor(1_000);
    ReadVersion late = reader.await(reader.version());
    cluster.runFor(3_000);
    reader.pin(List.of(late.version()));
    cluster.runFor(3_000);
    ledger.stopWriting();
    cluster.runFor(10_000);
    assertReleased(late);
  }

  private ReadVersion pinAmidWrites() {
    ledger.keepWriting(4);
    cluster.runFor(2_000);
    ReadVersion version = reader.await(reader.version());
    reader.pin(List.of(version.version()));
    cluster.runFor(5_000);
    assertThat(manifests()).allMatch(manifest -> manifest.pinnedAt(version.version()) != null);
    return version;
  }

  private void assertReleased(ReadVersion version) {
    assertThat(refusalsAt(version)).as("every copy refuses").isEqualTo(6);
    assertThat(manifests()).allMatch(manifest -> manifest.pinned().isEmpty());
    assertThat(cluster.objects())
        .containsExactlyInAnyOrderElementsOf(
            manifests().stream().flatMap(manifest -> manifest.objectNames().stream()).toList());
  }

  /** Any answer must be right. */
  private int refusalsAt(ReadVersion old) {
    cluster.settle();
    return ledger.check(
        new ReadVersion(old.version(), old.session(), cluster.image(), old.decisions()));
  }

  private List<Manifest> manifests() {
    return List.of(manifestOf(0), manifestOf(1));
  }

  private Manifest manifestOf(int partition) {
    return cluster.primaryOf(partition).node.replicas().get(partition).heldCopy().latestManifest();
  }
}
