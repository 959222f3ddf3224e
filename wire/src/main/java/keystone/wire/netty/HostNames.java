package keystone.wire.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Looks host names up away from the event loops, since the system's resolver blocks. Each name has
 * at most one lookup under way, on a thread of its own, so a slow name delays no other.
 * Thread-safe.
 */
public final class HostNames {
  static final HostNames SYSTEM = new HostNames(InetAddress::getByName);

  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

  private final Resolver resolver;
  private final Map<String, CompletableFuture<InetAddress>> underWay = new ConcurrentHashMap<>();

  /** A lookup that may block. */
  interface Resolver {
    InetAddress resolve(String host) throws UnknownHostException;
  }

  HostNames(Resolver resolver) {
    this.resolver = resolver;
  }

  /**
   * The JVM keeps an address for 30 s, and the lack of one for 10 s, so a process that returned at
   * a new address would be out of reach for as long. One second still spares the name server fifty
   * lookups of each peer that is down. Call it before the process's first lookup.
   */
  public static void shortenCaching() {
    java.security.Security.setProperty("networkaddress.cache.ttl", "1");
    java.security.Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** The result is already complete for an IP address. */
  CompletableFuture<InetAddress> lookUp(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
    CompletableFuture<InetAddress> earlier = underWay.putIfAbsent(host, lookup);
    if (earlier != null) {
      return earlier;
    }
    THREADS.execute(() -> {
      try {
        InetAddress found = resolver.resolve(host);
        underWay.remove(host);
        lookup.complete(found);
      } catch (UnknownHostException e) {
        underWay.remove(host);
        lookup.completeExceptionally(e);
      }
    });
    return lookup;
  }
}
