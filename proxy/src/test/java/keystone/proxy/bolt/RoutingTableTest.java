package keystone.proxy.bolt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.junit.jupiter.api.Test;

class RoutingTableTest {
  @Test
  void aLeavingProxyIsOnlyARouterAndOneThatIsGoneIsNothing() {
    List<KnownProxy> proxies =
        List.of(
            new KnownProxy(new Address("leaving", 1), Standing.LEAVING, 1),
            new KnownProxy(new Address("serving", 1), Standing.SERVING, 2),
            new KnownProxy(new Address("gone", 1), Standing.GONE, 3));

    assertThat(RoutingTable.servers(proxies, "gone:1"))
        .containsExactly(
            Map.of("role", "ROUTE", "addresses", List.of("serving:1", "leaving:1")),
            Map.of("role", "READ", "addresses", List.of("serving:1")),
            Map.of("role", "WRITE", "addresses", List.of("serving:1")));
  }

  @Test
  void aLoneProxyGoesByTheAddressThatTheDriverKnows() {
    assertThat(RoutingTable.servers(List.of(), "tunnel:9"))
        .extracting(role -> role.get("addresses"))
        .containsExactly(List.of("tunnel:9"), List.of("tunnel:9"), List.of("tunnel:9"));
  }
}
