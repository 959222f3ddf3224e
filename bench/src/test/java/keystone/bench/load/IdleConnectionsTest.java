package keystone.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.Selector;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import keystone.bench.system.Product;
import org.junit.jupiter.api.Test;

class IdleConnectionsTest {
  @Test
  void serversWithEqualLoadsTakeTurns() throws Exception {
    assertThat(servers(_ -> 0)).containsExactly(1, 2, 0, 1, 2, 0);
  }

  @Test
  void aBusierServerIsUsedLast() throws Exception {
    assertThat(servers(server -> server == 1 ? 5 : 2)).containsExactly(2, 0, 2, 0, 1, 1);
  }

  /** The order in which three servers give out two connections each. */
  private static List<Integer> servers(IntUnaryOperator load) throws Exception {
    IdleConnections idle = new IdleConnections(3);
    try (ScriptedBoltServer server = new ScriptedBoltServer();
        Selector selector = Selector.open()) {
      Endpoint endpoint = Product.KEYSTONE.endpoint(List.of(server.address()), List.of());
      for (int i = 0; i < 6; i++) {
        Connection connection = new Connection(server.address(), endpoint.codecs().get(), selector);
        connection.server = i % 3;
        connection.close();
        idle.add(connection);
      }
    }
    return Stream.generate(() -> idle.take(false, load).server).limit(6).toList();
  }
}
