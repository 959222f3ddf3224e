package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A term of a MATCH fails if, and only if, the rest of that MATCH has a row in which it does. */
final class FailingTermsTest {
  private static final int GRAPHS = 40;
  private static final int STATEMENTS_PER_GRAPH = 50;
  private static final String FAILS = "ARITHMETIC";

  private final MemoryDatabase database = new MemoryDatabase(1);
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"", "CYPHER disable=all "})
  void randomPatterns(String options) {
    database.run("CREATE CONSTRAINT FOR (v:K) REQUIRE v.id IS UNIQUE");
    int failed = 0;
    for (int graph = 0; graph < GRAPHS; graph++) {
      loadGraph();
      for (int i = 0; i < STATEMENTS_PER_GRAPH; i++) {
        String match = match();
        String divisor = of("d", "d", "$zero", "a.n", "b.n");
        String term = of("b.id = ", "c.id = ", "c.n = ", "b.n < ", "e.n = ", "e.n < ", "0 < ");
        String count = " RETURN count(*)";
        boolean fails = !outcome(match.replace("#", divisor + " = 0") + count).equals("[[0]]");
        String safe = term + "CASE WHEN %s <> 0 THEN 2 / %1$s END".formatted(divisor);
        String statement = options + match.replace("#", term + "2 / " + divisor) + count;

        assertThat(outcome(statement))
            .as(statement)
            .isEqualTo(fails ? FAILS : outcome(match.replace("#", safe) + count));
        failed += fails ? 1 : 0;
      }
    }
    assertThat(failed).isBetween(100, GRAPHS * STATEMENTS_PER_GRAPH - 100);
  }

  @Test
  void badRowsThatMatchNothingShareTheirRounds() {
    database.run("CREATE CONSTRAINT FOR (v:K) REQUIRE v.id IS UNIQUE");
    database.run("UNWIND range(1, 1000) AS i CREATE (:K {id: i})");

    MemoryDatabase.Outcome outcome =
        database.run(
            """
            UNWIND range(1, 2000) AS i WITH toString(i) AS k, CASE WHEN i <= 1000 THEN '0007' ELSE 'n/a' END AS d
            MATCH (a:K {id: toInteger(k)}) MATCH (y:K {id: date(d).year}) RETURN count(*)
            """);

    assertThat(outcome.rows()).containsExactly(List.of(1000L));
    assertThat(outcome.graph().rounds()).isLessThan(10);
    assertThat(outcome.graph().rowsRead()).isLessThan(3000);
  }

  private void loadGraph() {
    database.run("MATCH (v) DETACH DELETE v");
    for (int id = 0; id < 5; id++) {
      database.run(
          "CREATE (:%s {id: %d, n: %d})".formatted(of("K", "K", "P"), id, random.nextInt(3)));
    }
    for (int edge = 0; edge < 6; edge++) {
      database.run(
          "MATCH (a {id: %d}), (b {id: %d}) CREATE (a)-[:R {n: %d}]->(b)"
              .formatted(random.nextInt(5), random.nextInt(5), random.nextInt(3)));
    }
  }

  /** Binds a, b, c and e, and has a # for one term. */
  private String match() {
    List<String> parts =
        new ArrayList<>(
            List.of(
                "(a%s)".formatted(of("", ":K {id: k}", ":K {id: k + 0}", " {id: k}", ":P {n: k}")),
                of("(b%s)-[e]->(c)", "(a)-[e]->(b%s), (c:K)", "(c)<-[e]-(a), (b%s)")
                    .formatted(of("", ":K", ":P"))));
    Collections.shuffle(parts, random);
    return "UNWIND [[%d, 1], [%d, 0]] AS r WITH r[0] AS k, r[1] AS d MATCH %s WHERE %s"
        .formatted(
            random.nextInt(5),
            random.nextInt(7),
            String.join(of(", ", " MATCH "), parts),
            of("#", "#", "# AND c.n + 0 > 0", "a.n <> b.n AND #", "# AND b.id = k"));
  }

  private String of(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String outcome(String statement) {
    try {
      return database.run(statement, Map.of("zero", 0L)).rows().toString();
    } catch (KeystoneException e) {
      return e.code().name();
    }
  }
}
