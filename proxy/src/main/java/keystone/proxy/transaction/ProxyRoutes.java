package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;

/**
 * Which proxies Python's driver is sent to. One that has ended is left out until every driver has
 * had a table without it, however soon it returns: only that makes this driver drop its dead
 * connections. Thread-safe.
 */
final class ProxyRoutes {
  /** By then every driver that is in use has fetched a new table. */
  static final long TABLES_EXPIRE_NANOS = SECONDS.toNanos(Database.ROUTE_TTL_SECONDS + 2);

  private final Map<Address, Long> endedAtNanos = new HashMap<>();
  private Map<Address, Standing> lastSeen = Map.of();

  /** Takes the directory's list, and returns it with those that are held back as gone. */
  synchronized List<KnownProxy> settled(List<KnownProxy> known, long nowNanos) {
    Map<Address, Standing> seen = new HashMap<>();
    known.forEach(proxy -> seen.put(proxy.address(), proxy.standing()));
    lastSeen.forEach((address, before) -> {
      Standing now = seen.getOrDefault(address, Standing.GONE);
      if (before != Standing.GONE && now != before && now != Standing.LEAVING) {
        endedAtNanos.put(address, nowNanos);
      }
    });
    lastSeen = seen;
    endedAtNanos.values().removeIf(ended -> nowNanos - ended > TABLES_EXPIRE_NANOS);
    return known.stream()
        .map(proxy ->
            proxy.standing() == Standing.SERVING && endedAtNanos.containsKey(proxy.address())
                ? new KnownProxy(proxy.address(), Standing.GONE)
                : proxy)
        .toList();
  }

  /** The same, but it holds none back if no other serves. */
  List<KnownProxy> forDrivers(List<KnownProxy> known, long nowNanos) {
    List<KnownProxy> settled = settled(known, nowNanos);
    return KnownProxy.addresses(settled, Standing.SERVING).isEmpty() ? known : settled;
  }
}
