package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.neo4j.driver.Value;

/**
 * What stored clusters hold beside {@link StoredGraph} from version 2 of the formats on: a unique
 * constraint, second labels, cutoffs, a team, and a staged delete that was under way. Version 3
 * adds a key's declared type, a key that was used again, the secret of hashed ids, and whole floats
 * that expire. Later ones have no staged delete, whose logs take 4 MB.
 */
record StoredFeatures(StoredGraph graph, StoredFiles version) {
  static final int PEOPLE = 200;
  private static final String VISITS = "MATCH (:Person)-[v:VISITED]->() RETURN count(v)";

  void write() {
    run("CALL keystone.setUser('analyst', {password: $password, team: 'fraud'})");
    run("CALL keystone.setTeam('fraud', {share: 300})");
    run("CREATE CONSTRAINT person_key FOR (p:Person) REQUIRE p.id IS UNIQUE");
    run("CREATE CONSTRAINT shop_key FOR (s:Shop) REQUIRE s.id IS KEY");
    run("CREATE CONSTRAINT emails FOR (p:Person) REQUIRE p.email IS UNIQUE");
    run("UNWIND range(1, %d) AS id CREATE (:Person {id: id, email: 'p' + id})".formatted(PEOPLE));
    run("MATCH (p:Person {id: 9}) DELETE p CREATE (:Person {id: 9, email: 'again'})");
    run("MATCH (p:Person) WHERE p.id % 50 = 0 SET p:Mule");
    run("MATCH (p:Person) CREATE (p)-[:ORDERED {batch: p.id}]->(p)");
    run("MATCH (p:Person {id: 8}) DETACH DELETE p");
    run("CREATE (p:Person {id: 'eight'}) SET p.firstId = id(p)");
    run("CALL keystone.expireBefore('ORDERED', 'batch', 101)");
    run(
        """
        MATCH (p:Person {id: 1})
        UNWIND [['old', 1000], ['old date', datetime('2000-01-01')], ['old float', 1000.0],
          ['new', 9000000000], ['new date', datetime('2200-01-01')]] AS login
        CREATE (p)-[:LOGIN {name: login[0], at: login[1]}]->(p)
        """);
    run("CALL keystone.setRetention('LOGIN', 'at', duration({days: 365}))");
  }

  /** Waits for the staged delete, if there is one, to end. */
  void assertWhole() throws InterruptedException {
    while (count("MATCH (s:Shop) RETURN count(s)") > 0) {
      Thread.sleep(100);
    }
    assertThat(count(VISITS)).isZero();
    assertThat(count("CALL keystone.teams() YIELD team, share WHERE team = 'fraud' RETURN share"))
        .isEqualTo(300);
    assertThat(count("MATCH (p:Person {email: 'p7'}) RETURN p.id")).isEqualTo(7);
    assertThatThrownBy(() -> run("CREATE (:Person {id: 0, email: 'p7'})"))
        .hasMessageContaining("already exists");
    assertThat(ask("MATCH (m:Mule) RETURN m.id ORDER BY m.id"))
        .map(Value::asLong)
        .containsExactly(50L, 100L, 150L, 200L);
    assertThat(ask("MATCH ()-[o:ORDERED]->() RETURN o.batch ORDER BY o.batch"))
        .map(Value::asLong)
        .isEqualTo(LongStream.rangeClosed(101, PEOPLE).boxed().toList());
    boolean third = version.isAtLeast(StoredFiles.VERSION_3);
    assertThat(ask("MATCH ()-[l:LOGIN]->() RETURN l.name ORDER BY l.name"))
        .map(Value::asString)
        .isEqualTo(third ? List.of("new", "new date") : List.of("new", "new date", "old float"));
    if (third) {
      assertVersion3();
    }
  }

  private void assertVersion3() {
    assertThat(ask("SHOW CONSTRAINTS YIELD name, type WHERE type CONTAINS 'KEY' RETURN name"))
        .map(Value::asString)
        .containsExactly("shop_key");
    assertThat(ask("MATCH (p:Person {id: 9}) RETURN properties(p)").getFirst().asMap())
        .isEqualTo(Map.of("id", 9L, "email", "again"));
    assertThat(count("MATCH (p:Person {id: 'eight'}) RETURN id(p) - p.firstId")).isZero();
  }

  private long count(String cypher) {
    return ask(cypher).getFirst().asLong();
  }

  private void run(String cypher) {
    var _ = ask(cypher);
  }

  private List<Value> ask(String cypher) {
    return graph.ask(cypher, 0);
  }
}
