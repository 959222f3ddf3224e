package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.wire.history.ReadEnds;
import org.junit.jupiter.api.Test;

/** The feed names the far ends of a relabelled vertex by their keys, which may be large. */
final class LargeKeysInFeedTest {
  private static final int ENDS = 48;

  private final CalmCluster cluster =
      new CalmCluster(
          4,
          NodeSettings.withMemory(64 << 20).with(HistorySettings.within(Duration.ofDays(7), null)));

  @Test
  void theyAreReadAFewAtATime() {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'a long password', role: 'admin'})");
    List.of(
            "CALL keystone.setUser('ann', {password: 'a long password', role: 'read'})",
            "CREATE ROLE limited",
            "GRANT ROLE limited TO ann",
            "DENY TRAVERSE ON GRAPH * NODES Sealed TO limited",
            "CREATE CONSTRAINT FOR (b:B) REQUIRE b.id IS KEY",
            "CREATE CONSTRAINT FOR (b:B) REQUIRE b.text IS KEY",
            "CREATE (:A:Sealed)")
        .forEach(this::root);
    for (int id = 10; id < 10 + ENDS; id++) {
      root(
          "MATCH (a:A) CREATE (a)<-[:E]-(:B {id: %d, text: reduce(t = 'x', i IN range(1, 18) | t + t) + %1$d})"
              .formatted(id));
    }
    root("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    List<Integer> sizes = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) ->
            !(sent instanceof ReadEnds.Reply reply) || sizes.add(reply.ends().size()));

    root("MATCH (a:A) REMOVE a:Sealed");
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(
            cluster.run(
                0,
                cluster.identityOf("ann"),
                "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first, [{select: 'r', operation: 'c'}]) YIELD event UNWIND event.start.keys.B AS key RETURN count(DISTINCT key.id), count(DISTINCT right(key.text, 2))"))
        .isEqualTo("[%d, %1$d]".formatted(ENDS));
    assertThat(sizes).isNotEmpty().allMatch(size -> size <= 8);
  }

  private void root(String statement) {
    cluster.run(0, cluster.identityOf("root"), statement);
  }
}
