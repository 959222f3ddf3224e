package keystone.proxy.bolt;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.jspecify.annotations.Nullable;

/** The servers in an answer to ROUTE. */
final class RoutingTable {
  private RoutingTable() {}

  /**
   * Lists the proxies by role. One that is leaving stays a router, since a driver may close its
   * connections to a server that is in no role, even under a transaction.
   *
   * @param asked the address in the driver's URI. It stands in where no proxy is known, so that a
   *     lone one works through a tunnel
   */
  static List<Map<String, Object>> servers(List<KnownProxy> proxies, @Nullable Object asked) {
    List<String> serving = named(proxies, Standing.SERVING);
    if (serving.isEmpty() && asked instanceof String address) {
      serving = List.of(address);
    }
    List<String> routers =
        Stream.concat(serving.stream(), named(proxies, Standing.LEAVING).stream())
            .distinct()
            .toList();
    return List.of(
        Map.of("role", "ROUTE", "addresses", routers),
        Map.of("role", "READ", "addresses", serving),
        Map.of("role", "WRITE", "addresses", serving));
  }

  private static List<String> named(List<KnownProxy> proxies, Standing standing) {
    return KnownProxy.addresses(proxies, standing).stream().map(Address::toString).toList();
  }
}
