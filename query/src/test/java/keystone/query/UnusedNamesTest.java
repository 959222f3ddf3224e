package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryGraph;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rival may be the first to use a name. So a write that counts on nobody having used it must hold
 * its vertices exclusively, just as it does once the name is in use.
 */
final class UnusedNamesTest {
  private static final String ACCOUNT = "MATCH (a:Account {id: 1}) ";
  private static final String RIVAL =
      "MATCH (a:Account {id: 2}) SET a.reason = 'fraud', a:Frozen CREATE (a)-[:HOLD {reason: 1}]->(:Court {id: 1})";

  private final MemoryDatabase database = accounts();
  private final Map<String, @Nullable Object> parameters = parameters();

  @ParameterizedTest
  @ValueSource(
      strings = {
        ACCOUNT + "SET a += $changes",
        ACCOUNT + "SET a += $removal, a.state = 'open'",
        ACCOUNT + "SET a += {state: 'open', reason: null}",
        ACCOUNT + "SET a += apoc.map.merge({state: 'open'}, $removal)",
        ACCOUNT + "SET a += apoc.map.fromPairs([['state', 'open'], [$name, null]])",
        ACCOUNT + "WITH a, $changes AS given SET a += given {.*}",
        ACCOUNT + "SET a = $whole",
        ACCOUNT + "SET a.state = 'open', a.reason = $removal.reason",
        ACCOUNT + "SET a.state = 'open', a.other = a.reason",
        ACCOUNT + "SET a.state = 'open', a += $removal",
        ACCOUNT + "SET a:Account:Other, a.n = 1",
        ACCOUNT + "SET a.n = 1 REMOVE a:Frozen:Other",
        ACCOUNT + "SET a.n = 1 RETURN a.reason",
        ACCOUNT + "SET a.n = 1 RETURN a:Frozen",
        ACCOUNT + "SET a.n = 1 RETURN a {.reason}",
        ACCOUNT + "OPTIONAL MATCH (a)-[:HOLD]->(c) SET a.n = c IS NULL",
        "MATCH (c:Court) WITH count(c) AS n " + ACCOUNT + "SET a.n = n",
        "MATCH ()-[h:HOLD]->() WITH count(h) AS n " + ACCOUNT + "SET a.n = n",
        "OPTIONAL MATCH (c:$($label)) WITH count(c) AS n " + ACCOUNT + "SET a.n = n",
        "MERGE (a:Account {id: 1}) ON CREATE SET a.n = 1 ON MATCH SET a += $changes",
        ACCOUNT
            + "CALL (a) { WITH a WHERE a.reason IS NULL RETURN 1 AS k UNION RETURN 2 AS k } SET a.n = k",
        ACCOUNT + "SET a[$name] = null, a.state = 'open'",
        ACCOUNT + "SET a.state = 'open' REMOVE a[$name]",
        ACCOUNT + "SET a.state = 'open' REMOVE a.reason",
        ACCOUNT + "SET a.state = 'open' REMOVE a:Frozen",
        ACCOUNT + "SET a.state = 'open' REMOVE a:$(toString($label))",
        ACCOUNT + "FOREACH (each IN [$changes] | SET a += each)",
        ACCOUNT + "CALL (a) { SET a += $changes }",
        "UNWIND [1, 2] AS id MATCH (a:Account {id: id}) SET a += $changes",
        "UNWIND [{id: 1, to: $changes}] AS row MERGE (a:Account {id: row.id}) SET a += row.to",
        "MERGE (a:Account {id: 1}) ON MATCH SET a += $changes",
        "MERGE (a:$(toString('Account')) {id: 1}) ON MATCH SET a += $changes",
        "CALL apoc.merge.node(['Account'], {id: 1}, {}, $changes) YIELD node RETURN 1",
        ACCOUNT + "MATCH (b:Account {id: 2}) MERGE (a)-[r:PAID]->(b) SET r += $changes, a.n = 1"
      })
  void aRemovalIsNotBlind(String statement) {
    assertBlindness(statement, false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.reason IS NULL",
        "COUNT { (a)-[:HOLD]->() } = 0",
        "size([(a)-[:HOLD]->(c) | c]) = 0",
        "COUNT { (:Court) } = 0",
        "COUNT { ()-[:HOLD]->() } = 0",
        "COUNT { (:Frozen) } = 0",
        "COUNT { (:Frozen {id: 1}) } = 0",
        "NOT EXISTS { (:Account {id: 1, reason: 'x'}) }",
        "NOT EXISTS { (:Account:Frozen {id: 1}) }",
        "NOT EXISTS { (c:Account {id: 1}) WHERE c.reason > '' }",
        "NOT EXISTS { (c:Account {id: 1}) WHERE c.reason IN ['a'] }",
        "EXISTS { (c:Account {id: 1}) WHERE c.reason IS NULL }",
        "EXISTS { (:Account&!Frozen {id: 1}) }",
        "NOT EXISTS { (:Account {reason: 'x'}) }",
        "NOT EXISTS { (a)-[:HOLD]->(:Account {id: 1}) }",
        "NOT EXISTS { (a)-[:HOLD]->(a) }",
        "NOT EXISTS { (a)-->(:Court) }",
        "NOT EXISTS { (a)-->(:Court {id: 1}) }",
        "NOT EXISTS { (a)-[{reason: 1}]->() }",
        "NOT EXISTS { (a) (()-[:HOLD]->()){1,2} () }",
        "COUNT { (a)-[:HOLD*0..2]->() } = 1",
        "NOT EXISTS { (:%&!Account) }",
        "NOT EXISTS { (:Court|Frozen) }",
        "a.reason IS :: NULL",
        "coalesce(a.reason, 1) = 1",
        "CASE WHEN a:Frozen THEN false ELSE true END",
        "all(v IN [a] WHERE v.reason IS NULL)",
        "all(v IN [a] WHERE NOT v:Frozen)",
        "properties(a).reason IS NULL",
        "a {.*}.reason IS NULL",
        "{v: a}.v.reason IS NULL",
        "[a][0][$name] IS NULL",
        "NOT 'Frozen' IN labels(a)",
        "NOT 'Frozen' IN labels([a][0])",
        "gds.util.asNode($courtId) IS NULL",
        "NOT EXISTS { MATCH (c) WHERE elementId(c) IN [$courtElementId] }",
        "NOT EXISTS { MATCH (c:Court) WHERE elementId(c) = $courtElementId }",
        "NOT EXISTS { MATCH (c:!Account) WHERE id(c) = $courtId }",
        "COLLECT { MATCH (c:Account {id: 1}) RETURN count(c.reason) } = [0]",
        "NOT a:Frozen|Court",
        "a:!Frozen",
        "NOT EXISTS { MATCH (c:!Account) WHERE elementId(c) = $courtElementId }",
        "NOT EXISTS { (:!Account {id: 1}) }",
        "a[$name] IS NULL",
        "[a][0].reason IS NULL",
        "a {.reason}.reason IS NULL",
        "NOT $name IN keys(a)",
        "NOT a:Frozen",
        "NOT a:$($label)",
        "NOT a:$(toString($label))",
        "NOT a:$any([toString($label)])",
        "size(labels(a)) > 0",
        "apoc.convert.toJson(a) <> ''",
        "NOT EXISTS { (:Court) }",
        "NOT EXISTS { (:Court {id: 1}) }",
        "NOT EXISTS { (:$(toString($label))) }",
        "NOT EXISTS { (:!Account) }",
        "NOT EXISTS { ({reason: 1}) }",
        "NOT EXISTS { (a)--() }",
        "NOT EXISTS { ()-->() }",
        "NOT EXISTS { ()-[:HOLD]->() }",
        "NOT EXISTS { ()-[h]->() WHERE id(h) = $courtId }",
        "NOT EXISTS { (a)-[:HOLD*1..3]->() }",
        "NOT EXISTS { (a)-[:!PAID]->() }",
        "NOT EXISTS { (a)-[:$(toString('HOLD'))]->() }",
        "NOT EXISTS { MATCH ANY SHORTEST (a)-[:HOLD]->+() }",
        "NOT EXISTS { MATCH (c) WHERE elementId(c) = $courtElementId }",
        "NOT EXISTS { MATCH (c) WHERE id(c) = $courtId }"
      })
  void aGuardIsNotBlind(String guard) {
    assertBlindness(ACCOUNT + "WITH a WHERE " + guard + " SET a.state = 'open'", false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ACCOUNT + "SET a.state = 'open'",
        ACCOUNT + "SET a.brandNew = 1",
        ACCOUNT + "SET a += $news",
        ACCOUNT + "SET a[$name] = 1",
        ACCOUNT + "WHERE a:Account SET a.state = coalesce($changes.reason, 'open')",
        "UNWIND [{who: 1, what: 2}] AS row MATCH (a:Account {id: row.who}) SET a.n = row.what",
        "MERGE (a:Account {id: 1}) MERGE (b:Account {id: 9}) SET a.n = 1, b.n = 1",
        ACCOUNT + "MATCH (b:Account {id: 2}) CREATE (a)-[:PAID $changes]->(b) SET a.n = 1",
        ACCOUNT + "CREATE (a)-[:LOGGED]->(:Note $changes) SET a.n = 1"
      })
  void aWriteThatLearnsNothingStaysBlind(String statement) {
    assertBlindness(statement, true);
  }

  private void assertBlindness(String statement, boolean expected) {
    assertThat(isBlind(statement)).as("with unused names").isEqualTo(expected);
    assertThat(isBlind(statement)).as("from its cached plan").isEqualTo(expected);
    database.run(RIVAL);
    assertThat(isBlind(statement)).as("after the rival").isEqualTo(expected);
  }

  private boolean isBlind(String statement) {
    MemoryGraph transaction = database.begin();
    database.run(transaction, statement, parameters);
    return transaction.writes().isBlind();
  }

  private static MemoryDatabase accounts() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    database.run("UNWIND [1, 2] AS id CREATE (:Account {id: id, state: 'review'})");
    return database;
  }

  private static Map<String, @Nullable Object> parameters() {
    MemoryDatabase twin = accounts();
    twin.run(RIVAL);
    List<@Nullable Object> row =
        twin.run(
                """
                MATCH (c:Court) RETURN id(c), elementId(c), {state: 'open', reason: null},
                {reason: null}, {id: 1, reason: null}, {reason: 'new'}, 'reason', 'Frozen'
                """)
            .rows()
            .getFirst();
    Map<String, @Nullable Object> named = new HashMap<>();
    for (String name :
        List.of(
            "courtId", "courtElementId", "changes", "removal", "whole", "news", "name", "label")) {
      named.put(name, row.get(named.size()));
    }
    return named;
  }
}
