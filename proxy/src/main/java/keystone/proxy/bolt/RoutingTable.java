package keystone.proxy.bolt;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;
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
   * <p>A driver gives up on a silent proxy only on a connection that it has already greeted, and
   * all its work waits while it asks for a table. So each router is named in another spelling.
   * Drivers pool connections by spelling, and so keep one that no statement can take.
   *
   * @param asked the address in the driver's URI. It stands in where no proxy is known, so that a
   *     lone one works through a tunnel
   * @param encrypted whether the driver uses TLS, and so compares hosts with a certificate
   */
  static List<Map<String, Object>> servers(
      List<KnownProxy> proxies, @Nullable Object asked, boolean encrypted) {
    List<String> serving = named(proxies, Standing.SERVING);
    if (serving.isEmpty() && asked instanceof String address) {
      serving = List.of(address);
    }
    List<Address> servers = KnownProxy.addresses(proxies, Standing.SERVING);
    // A host without IPv6 cannot dial the other spelling of an IPv4 address, so that stays too.
    Stream<String> usual =
        servers.isEmpty()
            ? serving.stream()
            : servers.stream()
                .filter(proxy -> NetUtil.isValidIpV4Address(proxy.host()))
                .map(Address::toString);
    List<String> routers =
        Stream.of(
                servers.stream()
                    .map(proxy -> respell(proxy.host(), encrypted) + ":" + proxy.port()),
                usual,
                named(proxies, Standing.LEAVING).stream())
            .flatMap(addresses -> addresses)
            .distinct()
            .toList();
    return List.of(
        Map.of("role", "ROUTE", "addresses", routers),
        Map.of("role", "READ", "addresses", serving),
        Map.of("role", "WRITE", "addresses", serving));
  }

  /** The same host in other letters, where there is a form that every driver takes. */
  private static String respell(String host, boolean encrypted) {
    if (NetUtil.isValidIpV6Address(host)) {
      return host;
    }
    if (NetUtil.isValidIpV4Address(host)) {
      return encrypted ? host : "[::ffff:" + host + "]";
    }
    String upper = host.toUpperCase(Locale.ROOT);
    return upper.equals(host) ? host.toLowerCase(Locale.ROOT) : upper;
  }

  private static List<String> named(List<KnownProxy> proxies, Standing standing) {
    return KnownProxy.addresses(proxies, standing).stream().map(Address::toString).toList();
  }
}
