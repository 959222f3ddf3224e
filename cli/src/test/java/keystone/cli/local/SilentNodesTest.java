package keystone.cli.local;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.Test;

/** The verdict of {@code status} is not good for want of answers. */
final class SilentNodesTest {
  @Test
  void aClusterWhoseNodesCannotBeAskedIsNotSaidToServe() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = Address.loopback(silent.getLocalPort());
      NodeProfile profile = new NodeProfile("a", "", address, address);
      NodeInfo node =
          new NodeInfo(
              0, 0, profile, 1, 0, true, false, Slowness.NONE, Levels.OF_THIS_BUILD, false);

      StatusReport report = NoProxyTest.reportOf(List.of(node), KnownProxy.Standing.SERVING);

      assertThat(requireNonNull(report.cluster()).nodes())
          .singleElement()
          .matches(each -> each.alive() && each.detail() == null);
      assertThat(report.serving()).isFalse();
      assertThat(report.troubles()).singleElement().asString().startsWith("a did not answer at");
    }
  }
}
