package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.neo4j.driver.Value;

/**
 * What stored clusters hold from version 6 of the formats on: a released key, an edge's id that
 * names its vertex, a type that refuses late edges, and a serializable team.
 */
record StoredReleases(StoredGraph graph) {
  static final int CARDS = 20;

  void write() {
    run("CREATE CONSTRAINT card_key FOR (c:Card) REQUIRE c.number IS UNIQUE");
    run("UNWIND range(1, %d) AS n CREATE (:Card {number: n, first: n})".formatted(CARDS - 1));
    run("CALL keystone.releaseKey('card_key')");
    run("MATCH (c:Card {number: 1}) SET c.number = 101");
    run("CREATE (:Card {number: 1, first: 0})");
    run("MATCH (c:Card {number: 2}) CREATE (c)-[r:REPLACES]->(c) SET c.edge = elementId(r)");
    run("CALL keystone.setUser('cashier', {password: $password, team: 'payments'})");
    run("CALL keystone.setTeam('payments', {isolation: 'serializable'})");
  }

  void assertWhole() {
    assertThat(ask("UNWIND [1, 2, 101] AS n MATCH (c:Card {number: n}) RETURN c.first ORDER BY n"))
        .map(Value::asLong)
        .containsExactly(0L, 2L, 1L);
    assertThatThrownBy(() -> run("CREATE (:Card {number: 101})"))
        .hasMessageContaining("already exists");
    assertThat(
            ask(
                """
                MATCH (c:Card {number: 2}) WITH c.edge AS id
                MATCH ()-[r]->() WHERE elementId(r) = id RETURN type(r)
                """))
        .map(Value::asString)
        .containsExactly("REPLACES");
    assertThatThrownBy(() -> run("MATCH (p:Person {id: 1}) CREATE (p)-[:ORDERED {batch: 1}]->(p)"))
        .hasMessageContaining("cutoff");
    assertThat(
            ask(
                "CALL keystone.teams() YIELD team, isolation WHERE team = 'payments' RETURN isolation"))
        .map(Value::asString)
        .containsExactly("serializable");
  }

  private void run(String cypher) {
    var _ = ask(cypher);
  }

  private List<Value> ask(String cypher) {
    return graph.ask(cypher, 0);
  }
}
