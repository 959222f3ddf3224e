package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.sim.cluster.Machine;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.PinnedManifests;
import org.junit.jupiter.api.Test;

/** After two losses, a key is used exactly if something of its transaction is left (Q9). */
final class RebuiltTwiceTest extends RebuildFixture {
  private static final int KEYS = 200;

  @Test
  void twoRebuildsMayEachTakeBackAPart() {
    run("MATCH (a:A) SET a.keys = []");
    writeAndLose(
        KEYS, key -> ends(key) + "SET a.keys = a.keys + %d, b.keys = b.keys + %<d".formatted(key));

    List<Object> left = run("MATCH (a:A) UNWIND a.keys AS key RETURN DISTINCT key");
    assertThat(left).hasSizeBetween(1, KEYS - 1);
    assertThat(usedKeys(KEYS)).containsExactlyInAnyOrderElementsOf(left);
  }

  @Test
  void anEdgeThatIsMendedAtEachEndInTurnKeepsItsKey() {
    writeAndLose(KEYS, RebuiltTwiceTest::linkOf);

    List<Object> left = run("MATCH ()-[f:F]->() RETURN f.key");
    assertThat(left).hasSizeBetween(1, KEYS - 1);
    assertThat(usedKeys(KEYS)).containsExactlyInAnyOrderElementsOf(left);
  }

  @Test
  void andThroughAThirdLoss() {
    writeAndLose(KEYS, RebuiltTwiceTest::linkOf);
    simulation.runFor(Duration.ofSeconds(5));
    loseDisks(holdersOf(3));
    rebuild();

    List<Object> left = run("MATCH ()-[f:F]->() RETURN f.key");
    assertThat(usedKeys(KEYS)).containsAll(left);
  }

  @Test
  void aChangeOfTheCatalogKeepsItsKeyThroughBoth() {
    writeAndLose(
        100, "CREATE (:B) WITH 1 AS one CALL keystone.setTimeProperty('T%d', 'ts')"::formatted);

    assertThat(usedKeys(100)).hasSize(100);
  }

  private static String linkOf(int key) {
    return ends(key) + "CREATE (a)-[:F {key: %d}]->(b)".formatted(key);
  }

  private static String ends(int key) {
    return "MATCH (a:A {id: %d}), (b:A {id: %d}) ".formatted(key % 20, 20 + key / 10);
  }

  /** The second loss spares one node that has a rebuilt partition. */
  private void writeAndLose(int keys, IntFunction<String> statement) {
    simulation.runFor(Duration.ofSeconds(5));
    isLost =
        (from, message) ->
            message instanceof PinnedManifests.Request
                || (message instanceof ShardOrder && !from.equals("operator"));
    for (int key = 0; key < keys; key++) {
      assertThat(runKeyed(key, statement.apply(key))).isEqualTo("ok");
    }
    loseDisks(victims);
    rebuild();
    simulation.runFor(Duration.ofSeconds(5));
    Machine spared = holdersOf(3).getFirst();
    loseDisks(cluster.storage().stream().filter(node -> !node.equals(spared)).toList());
    rebuild();
  }

  private List<Object> usedKeys(int keys) {
    return IntStream.range(0, keys)
        .filter(key -> runKeyed(key, "CREATE (:Again)").equals("ALREADY_APPLIED"))
        .<Object>mapToObj(key -> (long) key)
        .toList();
  }
}
