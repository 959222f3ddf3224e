package keystone.proxy.bolt;

import java.util.List;
import java.util.Map;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.jspecify.annotations.Nullable;

/**
 * Makes Python's driver drop its connections to a proxy that has restarted. It does not watch idle
 * sockets, and closes them only for a table that lacks their address. So one table on each older
 * connection lacks that proxy. Other drivers need no such table, and may close a busy connection
 * for it.
 */
final class DeadConnections {
  private List<KnownProxy> seen;
  private boolean hasHadTable;

  /**
   * @param known the proxies when the connection was made
   */
  DeadConnections(List<KnownProxy> known) {
    seen = known;
  }

  /** A program can set its {@code user_agent}, but not this. */
  static boolean areKeptBy(Map<String, @Nullable Object> hello) {
    return hello.get("bolt_agent") instanceof Map<?, ?> agent
        && agent.get("product") instanceof String product
        && product.startsWith("neo4j-python/");
  }

  /**
   * Returns the proxies to name in the connection's next table. A driver keeps that table until its
   * next request, so it must still know two that serve, in case one of them crashes meanwhile.
   *
   * @param asked the address in the driver's URI, which it turns to when no router answers. Any
   *     other spelling may be of the one that remains, and so counts for nothing
   */
  List<KnownProxy> toName(List<KnownProxy> proxies, @Nullable Object asked) {
    List<KnownProxy> others = proxies.stream().filter(proxy -> !hasRestarted(proxy)).toList();
    seen = proxies;
    hasHadTable = true;
    List<Address> named = KnownProxy.addresses(others, Standing.SERVING);
    long stillKnown =
        KnownProxy.addresses(proxies, Standing.SERVING).stream()
            .filter(address -> named.contains(address) || address.toString().equals(asked))
            .count();
    return stillKnown >= 2 ? others : proxies;
  }

  /** If the last table lacked a proxy, the driver dropped its connections then. */
  private boolean hasRestarted(KnownProxy proxy) {
    return proxy.standing() == Standing.SERVING
        && !seen.contains(proxy)
        && !seen.contains(new KnownProxy(proxy.address(), Standing.LEAVING, proxy.session()))
        && (!hasHadTable || seen.stream().anyMatch(earlier -> wasNamedAs(earlier, proxy)));
  }

  private static boolean wasNamedAs(KnownProxy earlier, KnownProxy proxy) {
    return earlier.isLive() && earlier.address().equals(proxy.address());
  }
}
