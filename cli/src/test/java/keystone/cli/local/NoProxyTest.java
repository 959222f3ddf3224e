package keystone.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.io.Level;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.LevelSupport;
import keystone.wire.directory.Mark;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.settings.SettingsStatus;
import org.junit.jupiter.api.Test;

final class NoProxyTest {
  @Test
  void aClusterServesOnlyWhileItsDirectoryListsAProxyThatTakesClients() throws IOException {
    assertThat(isServingWith(KnownProxy.Standing.SERVING)).isTrue();
    assertThat(isServingWith(KnownProxy.Standing.GONE)).isFalse();
  }

  private static boolean isServingWith(KnownProxy.Standing standing) throws IOException {
    return reportOf(List.of(), standing).serving();
  }

  /** Of a cluster with one proxy, and no partition. */
  static StatusReport reportOf(List<NodeInfo> nodes, KnownProxy.Standing standing)
      throws IOException {
    List<KnownProxy> proxies = List.of(new KnownProxy(Address.loopback(7687), standing, 1));
    ClusterImage image =
        new ClusterImage(
            1,
            1,
            nodes,
            List.of(),
            Catalog.EMPTY,
            proxies,
            List.of(),
            OwnerRecord.NONE,
            Level.NEWEST,
            0);
    ClusterStatus status =
        new ClusterStatus(
            0,
            0,
            List.of(),
            Mark.NONE,
            0,
            image,
            true,
            true,
            0,
            0,
            0,
            List.of(),
            List.of(),
            LevelSupport.of(Level.NEWEST, 0, List.of()),
            SettingsStatus.NONE,
            List.of());
    return StatusReport.of(status, null, null);
  }
}
