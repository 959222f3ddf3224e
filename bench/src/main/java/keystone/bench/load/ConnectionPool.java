package keystone.bench.load;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One load thread's connections. Lost ones are replaced in the background, trying the addresses in
 * turn, so that load moves to the servers that are left.
 */
final class ConnectionPool implements AutoCloseable {
  /** Told when a request ends, with its fate in the connection's reply. */
  interface Listener {
    void ended(Connection connection);
  }

  private static final long REDIAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int DIALS_AT_ONCE = 16;
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(60);

  private final Endpoint endpoint;
  private final int size;
  private final Listener listener;
  private final Selector selector = Selector.open();
  private final Consumer<SelectionKey> onReady = this::advance;
  private final List<Connection> open = new ArrayList<>();
  private final IdleConnections idle;
  private final Routes routes;
  private final int[] owedByServer;
  private final IntUnaryOperator loadOfServer;
  private int dialled;
  private long lastDialNanos = System.nanoTime();
  private @Nullable IOException lastFailure;

  ConnectionPool(Endpoint endpoint, int size, Listener listener) throws IOException {
    this.endpoint = endpoint;
    this.size = size;
    this.idle = new IdleConnections(endpoint.addresses().size());
    this.listener = listener;
    this.owedByServer = new int[endpoint.addresses().size()];
    this.routes = new Routes(endpoint.addresses());
    this.loadOfServer =
        server -> routes.avoids(server) ? size : endpoint.leastBusy() ? owedByServer[server] : 0;
  }

  /** Opens the missing connections, a few at a time so as not to overflow an accept queue. */
  void fill() throws IOException {
    selector.selectNow(onReady);
    long deadlineNanos = System.nanoTime() + OPEN_TIMEOUT.toNanos();
    int failedInARow = 0;
    while (idle.size() < size) {
      InetSocketAddress address = nextAddress();
      int idleBefore = idle.size();
      int dials = Math.min(DIALS_AT_ONCE, size - open.size());
      lastFailure = null;
      for (int i = 0; i < dials; i++) {
        dial();
      }
      while (idle.size() < open.size() && System.nanoTime() < deadlineNanos) {
        selector.select(onReady, 100);
      }
      if (idle.size() < open.size()) {
        throw new IOException(
            "cannot connect to " + address + ": no greeting in " + OPEN_TIMEOUT.toSeconds() + " s");
      }
      failedInARow = idle.size() > idleBefore ? 0 : failedInARow + dials;
      if (lastFailure != null && failedInARow >= endpoint.addresses().size()) {
        throw new IOException(
            "cannot connect to " + address + ": " + lastFailure.getMessage(), lastFailure);
      }
    }
  }

  /** A request waits for a server of the routing table, unless none of them owes an answer. */
  boolean hasIdle() {
    boolean owed = false;
    for (int server = 0; server < owedByServer.length; server++) {
      if (!routes.avoids(server)) {
        if (idle.has(server)) {
          return true;
        }
        owed |= owedByServer[server] > 0;
      }
    }
    return !owed && idle.size() > 0;
  }

  /** The connection that was used last is the likeliest to be warm at the server. */
  void send(int request, int statement, long[] arguments) {
    Connection connection = idle.take(endpoint.inTurn(), loadOfServer);
    owedByServer[connection.server]++;
    connection.request = request;
    try {
      connection.send(statement, arguments);
    } catch (IOException e) {
      lose(connection, "connection lost", e);
    }
  }

  /** Handles what has arrived, waiting up to the given time, and says whether there was any. */
  boolean poll(long timeoutMillis) throws IOException {
    if (open.size() < size && System.nanoTime() - lastDialNanos > REDIAL_NANOS) {
      dial();
    }
    if (endpoint.leastBusy()
        && owedByServer.length > 1
        && idle.size() > 0
        && routes.takeTurnToAsk()) {
      askForRoutes(idle.take(true, loadOfServer));
    }
    return (timeoutMillis > 0
            ? selector.select(onReady, timeoutMillis)
            : selector.selectNow(onReady))
        > 0;
  }

  private void askForRoutes(Connection connection) {
    try {
      connection.send(BoltCodec.ROUTING_TABLE, new long[0]);
    } catch (IOException e) {
      lose(connection, "connection lost", e);
    }
  }

  private InetSocketAddress nextAddress() {
    return endpoint.addresses().get(dialled % endpoint.addresses().size());
  }

  private void dial() {
    lastDialNanos = System.nanoTime();
    try {
      Connection connection = new Connection(nextAddress(), endpoint.codecs().get(), selector);
      connection.server = dialled % endpoint.addresses().size();
      open.add(connection);
    } catch (IOException e) {
      lastFailure = e;
    }
    dialled++;
  }

  private void advance(SelectionKey key) {
    Connection connection = (Connection) key.attachment();
    try {
      if (connection.advance()) {
        if (!connection.reply.routingTable.isEmpty()) {
          routes.hear(connection.reply.routingTable);
        }
        end(connection);
        idle.add(connection);
      }
    } catch (IOException e) {
      lose(connection, "connection lost", e);
    }
  }

  private void lose(Connection connection, String code, IOException cause) {
    lastFailure = cause;
    connection.close();
    open.remove(connection);
    idle.remove(connection);
    if (!connection.reply.failed()) {
      connection.reply.fail(false, code, String.valueOf(cause.getMessage()));
    }
    end(connection);
  }

  private void end(Connection connection) {
    if (connection.request != Connection.NO_REQUEST) {
      owedByServer[connection.server]--;
      listener.ended(connection);
      connection.request = Connection.NO_REQUEST;
    }
  }

  /** Requests still in flight end with an unknown outcome. */
  void abandonRequests() {
    for (Connection connection : List.copyOf(open)) {
      if (connection.request != Connection.NO_REQUEST) {
        lose(connection, "no reply", new IOException("the run ended first"));
      }
    }
  }

  @Override
  public void close() throws IOException {
    open.forEach(Connection::close);
    selector.close();
  }
}
