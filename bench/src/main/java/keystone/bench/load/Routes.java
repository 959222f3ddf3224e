package keystone.bench.load;

import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import keystone.wire.Address;

/**
 * What a pool has learnt from routing tables. As a driver does, it asks again when a table expires,
 * and avoids a server that is named only as a router.
 */
final class Routes {
  private final List<InetSocketAddress> addresses;
  private BitSet avoided = new BitSet();
  private long askedAtNanos = System.nanoTime();
  private long lifeSeconds = 1;

  Routes(List<InetSocketAddress> addresses) {
    this.addresses = addresses;
  }

  /** Says whether to ask for a table now, and takes it that the caller does. */
  boolean takeTurnToAsk() {
    long nowNanos = System.nanoTime();
    boolean due = nowNanos - askedAtNanos >= TimeUnit.SECONDS.toNanos(lifeSeconds);
    askedAtNanos = due ? nowNanos : askedAtNanos;
    return due;
  }

  void hear(Map<?, ?> table) {
    lifeSeconds = table.get("ttl") instanceof Long seconds ? Math.max(1, seconds) : 1;
    avoided = named(table, "ROUTE");
    avoided.andNot(named(table, "WRITE"));
  }

  boolean avoids(int server) {
    return avoided.get(server);
  }

  private BitSet named(Map<?, ?> table, String role) {
    BitSet servers = new BitSet();
    for (Object entry : table.get("servers") instanceof List<?> all ? all : List.of()) {
      if (entry instanceof Map<?, ?> group
          && role.equals(group.get("role"))
          && group.get("addresses") instanceof List<?> texts) {
        for (int server = 0; server < addresses.size(); server++) {
          InetSocketAddress at = addresses.get(server);
          servers.set(
              server,
              Stream.of(at.getHostString(), at.getAddress().getHostAddress())
                  .anyMatch(host -> texts.contains(new Address(host, at.getPort()).toString())));
        }
      }
    }
    return servers;
  }
}
