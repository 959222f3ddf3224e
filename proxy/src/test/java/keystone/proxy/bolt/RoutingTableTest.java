package keystone.proxy.bolt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutingTableTest {
  @Test
  void aLeavingProxyIsOnlyARouterAndOneThatIsGoneIsNothing() {
    List<KnownProxy> proxies =
        List.of(
            new KnownProxy(new Address("leaving", 1), Standing.LEAVING),
            new KnownProxy(new Address("serving", 1), Standing.SERVING),
            new KnownProxy(new Address("gone", 1), Standing.GONE));

    assertThat(RoutingTable.servers(proxies, "gone:1", false))
        .containsExactly(
            Map.of("role", "ROUTE", "addresses", List.of("SERVING:1", "leaving:1")),
            Map.of("role", "READ", "addresses", List.of("serving:1")),
            Map.of("role", "WRITE", "addresses", List.of("serving:1")));
  }

  @ParameterizedTest
  @CsvSource({
    "db1.example, true, DB1.EXAMPLE:1",
    "DB1, false, db1:1",
    "10.0.0.7, false, [::ffff:10.0.0.7]:1 10.0.0.7:1",
    "10.0.0.7, true, 10.0.0.7:1",
    "[fd00::a], false, [fd00::a]:1"
  })
  void aRouterIsFirstNamedInASpellingThatStatementsDoNotUse(
      String host, boolean encrypted, String routers) {
    List<KnownProxy> proxies = List.of(new KnownProxy(new Address(host, 1), Standing.SERVING));
    assertThat(RoutingTable.servers(proxies, null, encrypted))
        .extracting(role -> role.get("addresses"))
        .containsExactly(List.of(routers.split(" ")), List.of(host + ":1"), List.of(host + ":1"));
  }

  @Test
  void aLoneProxyGoesByTheAddressThatTheDriverKnows() {
    assertThat(RoutingTable.servers(List.of(), "tunnel:9", false))
        .extracting(role -> role.get("addresses"))
        .containsExactly(List.of("tunnel:9"), List.of("tunnel:9"), List.of("tunnel:9"));
  }
}
