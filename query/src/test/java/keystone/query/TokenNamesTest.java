package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in Neo4j, nothing is written under a name that is empty or holds a null character. */
final class TokenNamesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (n $map)",
        "CREATE ()-[:R $map]->()",
        "CREATE (n) SET n = $map",
        "CREATE (n) SET n += $map",
        "CREATE (n) SET n[$name] = 1",
        "CREATE ()-[e:R]->() SET e[$name] = 1",
        "MERGE (n:A) ON CREATE SET n += $map",
        "CREATE (:$($name))",
        "CREATE ()-[:$($name)]->()",
        "CREATE (n) SET n:$($name)",
        "MATCH (n:$($name)) RETURN n"
      })
  void aNameThatIsAValueIsRefused(String statement) {
    for (String name : List.of("", "a\0b")) {
      assertRefused(statement, name, ErrorCode.TOKEN_NAME);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (n) SET n = {``: 1}",
        "CREATE (n) SET n += {a: 1, ``: 1}",
        "CREATE INDEX FOR (n:A) ON (n.``)",
        "CREATE INDEX FOR ()-[e:``]-() ON (e.a)",
        "CREATE CONSTRAINT FOR (n:A) REQUIRE n.`` IS UNIQUE"
      })
  void soIsOneInAMapOrTheSchema(String statement) {
    assertRefused(statement, "", ErrorCode.TOKEN_NAME);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE ({``: 1})", "MERGE ({``: 1})", "MATCH (n) SET n[''] = 1", "CREATE (:``)"})
  void oneThatIsWrittenOutIsASyntaxError(String statement) {
    assertRefused(statement, "", ErrorCode.SYNTAX);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"REMOVE n['']", "SET n[$name] = null", "SET n += {``: null}", "SET n = {a: 2}"})
  void aStoredOneCanBeReadAndRemoved(String removal) {
    storeAsAnEarlierReleaseDid();
    assertRefused("MATCH (n) SET n += $map", "", ErrorCode.TOKEN_NAME);
    assertThat(database.run("MATCH (n {``: 7}) SET n.a = 2 RETURN n.``, n['']").rows())
        .containsExactly(List.of(7L, 7L));

    database.run("MATCH (n) " + removal, Map.of("name", ""));

    assertThat(database.run("MATCH (n) RETURN properties(n)").rows())
        .containsExactly(List.of(Map.of("a", 2L)));
  }

  @Test
  void onErrorSkipsTheBatchThatHasOne() {
    String statement =
        "UNWIND [{``: 1}, {a: 1}] AS m CALL (m) { CREATE (n) SET n = m } IN TRANSACTIONS OF 1 ROW"
            + " ON ERROR CONTINUE REPORT STATUS AS s RETURN s.committed";

    assertThat(database.run(statement).rows()).containsExactly(List.of(false), List.of(true));
  }

  private void storeAsAnEarlierReleaseDid() {
    MemoryGraph transaction = database.begin();
    transaction.createTokens(List.of(), List.of(), List.of(""));
    PropertyMap row = PropertyMap.EMPTY.with(transaction.catalog().properties().token(""), 7L);
    transaction.writes().putVertex(VertexId.of(Catalog.UNLABELLED, transaction.newId()), row);
    database.commit(transaction);
  }

  private void assertRefused(String statement, String name, ErrorCode code) {
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(statement, Map.of("name", name, "map", Map.of(name, 1L))))
        .extracting(KeystoneException::code)
        .isEqualTo(code);
  }
}
