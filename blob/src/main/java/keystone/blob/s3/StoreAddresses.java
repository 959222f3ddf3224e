package keystone.blob.s3;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Spreads new connections over all the addresses of a store's name, and passes over those that have
 * lately failed. Thread-safe.
 */
final class StoreAddresses {
  private final Resolver resolver;
  private final Map<InetSocketAddress, Long> failedAtNanos = new HashMap<>();
  private final Map<String, Integer> turns = new HashMap<>();

  interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  private final Set<URI> reached = ConcurrentHashMap.newKeySet();
  private volatile boolean awaitsRestarts;

  StoreAddresses() {
    this(InetAddress::getAllByName);
  }

  StoreAddresses(Resolver resolver) {
    this.resolver = resolver;
  }

  /** All of them, in the order in which one new connection should try them. It blocks. */
  List<InetSocketAddress> lookUp(String host, int port) throws UnknownHostException {
    List<InetSocketAddress> all = new ArrayList<>();
    for (InetAddress address : resolver.resolve(host)) {
      all.add(new InetSocketAddress(address, port));
    }
    synchronized (this) {
      failedAtNanos.values().removeIf(at -> System.nanoTime() - at > Route.DETOUR_NANOS);
      Collections.rotate(all, 1 - turns.merge(host, 1, Integer::sum));
      all.sort(Comparator.comparing(failedAtNanos::get, Comparator.nullsFirst(Long::compare)));
    }
    return all;
  }

  void awaitRestarts() {
    awaitsRestarts = true;
  }

  void reached(URI endpoint) {
    reached.add(endpoint);
  }

  /** One that has never answered is more likely mistyped than restarting. */
  boolean isAwaited(URI endpoint) {
    return awaitsRestarts && reached.contains(endpoint);
  }

  synchronized void failed(InetSocketAddress address) {
    failedAtNanos.put(address, System.nanoTime());
  }
}
