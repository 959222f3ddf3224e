package keystone.bench.load;

import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Where to send load and how. Connections are spread evenly over the addresses.
 *
 * @param inTurn use every connection equally, as separate clients would, and not the warmest
 * @param leastBusy send to the server that owes the fewest answers, and not to each in turn
 * @param maxWait a request that has waited this long for a connection is dropped, as a miss
 */
public record Endpoint(
    List<InetSocketAddress> addresses,
    Supplier<Codec> codecs,
    boolean inTurn,
    boolean leastBusy,
    Duration maxWait) {
  public Endpoint(List<InetSocketAddress> addresses, Supplier<Codec> codecs) {
    this(addresses, codecs, false, false, Duration.ofSeconds(5));
  }

  public Endpoint usedInTurn() {
    return new Endpoint(addresses, codecs, true, leastBusy, maxWait);
  }

  public Endpoint toLeastBusy() {
    return new Endpoint(addresses, codecs, inTurn, true, maxWait);
  }

  /** The same, with each connection's bytes passed through a transport such as TLS. */
  public Endpoint through(UnaryOperator<Codec> transport) {
    return new Endpoint(addresses, () -> transport.apply(codecs.get()), inTurn, leastBusy, maxWait);
  }

  public Endpoint waitingAtMost(Duration limit) {
    return new Endpoint(addresses, codecs, inTurn, leastBusy, limit);
  }

  /** Reads {@code HOST:PORT}. */
  public static InetSocketAddress address(String text) {
    URI uri = URI.create("//" + text);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("expected HOST:PORT, not '" + text + "'");
    }
    InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("unknown host " + uri.getHost());
    }
    return address;
  }
}
