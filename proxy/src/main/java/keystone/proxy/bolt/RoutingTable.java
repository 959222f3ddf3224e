package keystone.proxy.bolt;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.proxy.transaction.Database;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.jspecify.annotations.Nullable;

/** The answers to one connection's ROUTE requests. Every proxy does everything. */
final class RoutingTable {
  private @Nullable DeadConnections deadConnections;
  private boolean lacksAProxy;

  void greet(Database database, Request.Hello hello) {
    if (DeadConnections.areKeptBy(hello.extra())) {
      deadConnections = new DeadConnections(database.lastKnownProxies());
    }
  }

  /** A table that lacks a proxy serves one request only, so that the driver soon has them all. */
  Map<String, Object> next(Database database, Request.Route route) {
    Object asked = route.context().get("address");
    String name = Extras.database(route.extra());
    List<KnownProxy> named = database.proxies(all -> choose(all, asked));
    long ttlSeconds = lacksAProxy ? 0 : Database.ROUTE_TTL_SECONDS;
    return Map.of("ttl", ttlSeconds, "db", name, "servers", servers(named, asked));
  }

  private List<KnownProxy> choose(List<KnownProxy> all, @Nullable Object asked) {
    List<KnownProxy> named = deadConnections == null ? all : deadConnections.toName(all, asked);
    lacksAProxy = named.size() < all.size();
    return named;
  }

  /**
   * Lists the proxies by role. One that is leaving stays a router, since a driver may close its
   * connections to a server that is in no role, even under a transaction.
   *
   * @param asked the address in the driver's URI. It stands in where no proxy is known, so that a
   *     lone one works through a tunnel. It cannot for a survivor, since it may be the dead proxy's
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
