package keystone.proxy.core;

import java.util.ArrayList;
import java.util.List;
import keystone.model.KeystoneException;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.DirectoryHub;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;

/** The cluster's proxies, as one loop knows them. */
record ProxyList(DirectoryHub hub, DirectoryAccess directory, Watchdog watchdog) {
  private static final long ROUTE_WAIT_MILLIS = 500;

  /** As drivers see them, without waiting. */
  List<KnownProxy> lastKnown() {
    return KnownProxy.firstAtEachAddress(directory.latestImage().knownProxies());
  }

  /** Empty if there has only ever been this one. It blocks the calling fiber. */
  List<KnownProxy> fresh() {
    // An idle proxy's image may lack a proxy that has just started.
    Lifeline lifeline = watchdog.watch(ROUTE_WAIT_MILLIS, () -> {});
    List<Long> slow = new ArrayList<>();
    try {
      Snapshot snapshot = directory.awaitSnapshot(lifeline);
      slow.addAll(snapshot.slowProxies());
      snapshot.release();
    } catch (KeystoneException _) {
      // Cut off from the directory: the old list still leads the driver to the other proxies.
    } finally {
      watchdog.forget(lifeline);
    }
    return hub.hasHadPeers() ? relieving(slow, lastKnown()) : List.of();
  }

  /** Drivers treat a slow proxy as one that is leaving, unless no other serves (P17). */
  private static List<KnownProxy> relieving(List<Long> slow, List<KnownProxy> all) {
    List<KnownProxy> table =
        all.stream()
            .map(proxy ->
                proxy.standing() == Standing.SERVING && slow.contains(proxy.session())
                    ? new KnownProxy(proxy.address(), Standing.LEAVING, proxy.session())
                    : proxy)
            .toList();
    return KnownProxy.addresses(table, Standing.SERVING).isEmpty() ? all : table;
  }
}
