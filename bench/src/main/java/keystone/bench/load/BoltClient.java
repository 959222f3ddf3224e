package keystone.bench.load;

import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import keystone.bench.workload.Statement;

/** Runs single Cypher statements outside the load, each on a connection of its own. */
public record BoltClient(InetSocketAddress address, Login login, UnaryOperator<Codec> transport) {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Without sign-in or TLS. */
  public BoltClient(InetSocketAddress address) {
    this(address, Login.NONE, UnaryOperator.identity());
  }

  public BoltClient as(Login other) {
    return new BoltClient(address, other, transport);
  }

  /** Returns the rows' integers, one row after another. */
  public LongList run(String cypher) throws IOException {
    try (Selector selector = Selector.open();
        Connection connection = connect(cypher, selector)) {
      return ask(cypher, 0, selector, connection);
    }
  }

  /** Runs a statement in so many transactions, which stay open until the result is closed. */
  public Closeable leaveOpen(String cypher, int count) throws IOException {
    List<Connection> connections = new ArrayList<>();
    try (Selector selector = Selector.open()) {
      while (connections.size() < count) {
        connections.add(connect(cypher, selector));
        ask(cypher, BoltCodec.LEFT_OPEN, selector, connections.getLast());
      }
    }
    return () -> {
      for (Connection connection : connections) {
        connection.close();
      }
    };
  }

  private Connection connect(String cypher, Selector selector) throws IOException {
    Statement statement = new Statement(cypher, List.of(), true);
    Codec codec =
        transport.apply(BoltCodec.factory(List.of(statement), Map.of(), List.of(login)).get());
    return new Connection(address, codec, selector);
  }

  private LongList ask(String cypher, int statement, Selector selector, Connection connection)
      throws IOException {
    await(selector, connection);
    connection.send(statement, new long[0]);
    await(selector, connection);
    Reply reply = connection.reply;
    if (reply.failed()) {
      throw new IOException(cypher + " failed with " + reply.code + ": " + reply.message);
    }
    return reply.values;
  }

  private void await(Selector selector, Connection connection) throws IOException {
    do {
      selector.selectedKeys().clear();
      if (selector.select(TIMEOUT.toMillis()) == 0) {
        throw new SocketTimeoutException(address + " did not answer");
      }
    } while (!connection.advance());
  }
}
