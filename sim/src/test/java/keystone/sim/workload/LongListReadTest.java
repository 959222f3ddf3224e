package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node decodes a read in one turn of its loop, so a long list in it would delay all other reads.
 * Computing takes no simulated time, so this counts the items and not the delay.
 */
final class LongListReadTest {
  private static final long ITEMS = 500_000;
  private static final long ITEMS_PER_TURN = 100_000;

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(256 << 20));

  @Test
  void noNodeDecodesALongListInOneTurn() {
    cluster.run(0, "CREATE (:K {a: 1}), (:K {a: 0})");
    cluster.messages.clear();

    assertThat(cluster.run(0, "MATCH (n:K) WHERE n.a IN range(1, " + ITEMS + ") RETURN count(n)"))
        .isEqualTo("[1]");

    long longest =
        cluster.messages.stream()
            .mapToLong(message -> message instanceof Read read ? read.spec().comparedItems() : 0)
            .max()
            .orElseThrow();
    assertThat(longest).isLessThanOrEqualTo(ITEMS_PER_TURN);
  }

  @Test
  void aListOfMoreBytesThanANodeTakesIsAnswered() {
    CalmCluster small = new CalmCluster(2, NodeSettings.withMemory(32 << 20));
    String with = "WITH '" + "x".repeat(20_000) + "' AS s ";
    String list = IntStream.range(0, 1000).mapToObj(i -> "s + " + i).toList().toString();
    small.run(0, with + "CREATE (:K {a: s + 7}), (:K {a: 'y'}), (:K)");

    assertThat(small.run(0, with + "MATCH (n:K) WHERE n.a IN " + list + " RETURN count(n)"))
        .isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:K) WHERE n.a IN %s RETURN count(*)",
        "MATCH (n:K) WHERE n.a IN %s AND n.b > 2 RETURN n.a, n.b ORDER BY n.a",
        "MATCH (n:K) WHERE n.a IN %1$s AND n.b IN %1$s RETURN properties(n) ORDER BY n.a",
        "MATCH (n:K) WHERE n.a IN %s RETURN n.b ORDER BY n.b DESC LIMIT 2",
        "MATCH (n:K) WHERE n.id IN %s AND n.a > 0 RETURN n.id ORDER BY n.id",
        "MATCH (n:K) WHERE n.id > %1$s OR n.missing IN %1$s RETURN count(*)",
        "MATCH (n:K) WHERE n.missing IN %s RETURN count(*)",
        "MATCH (n:K) WHERE n.list < %s RETURN n.id ORDER BY n.id",
        "MATCH (:K {id: 0})-[:T]->(m) WHERE m.a IN %s RETURN m.id ORDER BY m.id",
        "MATCH (:K {id: 0})-[t:T]->() WHERE t.w IN %s RETURN count(*)",
        "MATCH (:K {id: 0})-[t:T]-() WHERE t.w IN %s RETURN count(*)",
        "MATCH (:K {id: 0})-[t:T]->(m) WHERE t.w IN %s RETURN m.id ORDER BY t.w DESC LIMIT 1",
        "MATCH (n:K) WHERE EXISTS { (n)-[t:T]->() WHERE t.w IN %s } RETURN n.id",
        "MATCH (a)-[t:T]->(b) WHERE t.w IN %s RETURN a.id, b.id, t.w ORDER BY t.w",
        "CREATE (:K {id: 99, a: 9}) WITH 1 AS one MATCH (n:K) WHERE n.a IN %s WITH collect(n) AS found"
            + " FOREACH (n IN [n IN found WHERE n.id = 99] | DELETE n) RETURN size(found)"
      })
  void aLongListAnswersAsAShortOneDoes(String statement) {
    cluster.run(0, "CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS UNIQUE");
    cluster.run(
        0,
        "CREATE (z:K {id: 0}) WITH z UNWIND range(1, 20) AS i"
            + " CREATE (z)-[:T {w: i}]->(:K {id: i, a: i, b: i % 7, list: [i]})");
    String expected = cluster.run(0, statement.formatted("range(3, 21, 3)"));
    cluster.messages.clear();

    assertThat(cluster.run(0, statement.formatted("range(3, 600000, 3)"))).isEqualTo(expected);
    assertThat(cluster.messages)
        .noneMatch(
            sent -> sent instanceof Read read && read.spec().comparedItems() > ITEMS_PER_TURN);
  }
}
