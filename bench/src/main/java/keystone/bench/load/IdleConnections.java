package keystone.bench.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * A pool's idle connections. Servers take requests in turn. With one stack for all, chance would
 * decide their shares.
 */
final class IdleConnections {
  private final List<ArrayDeque<Connection>> byServer;
  private int size;
  private int turn;

  IdleConnections(int servers) {
    byServer = Stream.generate(ArrayDeque<Connection>::new).limit(servers).toList();
  }

  int size() {
    return size;
  }

  boolean has(int server) {
    return !byServer.get(server).isEmpty();
  }

  void add(Connection connection) {
    byServer.get(connection.server).addLast(connection);
    size++;
  }

  void remove(Connection connection) {
    size -= byServer.get(connection.server).remove(connection) ? 1 : 0;
  }

  /**
   * There must be one. Of the servers that have one and the least load, the next in turn gives it.
   */
  Connection take(boolean longestIdle, IntUnaryOperator loadOfServer) {
    int first = turn + 1;
    int least = Integer.MAX_VALUE;
    for (int i = 0; i < byServer.size() && least > 0; i++) {
      int server = (first + i) % byServer.size();
      int load = loadOfServer.applyAsInt(server);
      if (load < least && !byServer.get(server).isEmpty()) {
        least = load;
        turn = server;
      }
    }
    size--;
    return longestIdle ? byServer.get(turn).removeFirst() : byServer.get(turn).removeLast();
  }
}
