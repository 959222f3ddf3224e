package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of a surrogate pair would be stored as another text than the one that was compared. */
final class HalfCharactersTest {
  private static final String EMOJI = Character.toString(0x1F600);
  private static final String HALF = EMOJI.substring(0, 1);

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void declareAKey() {
    database.run("CREATE CONSTRAINT FOR (p:Post) REQUIRE p.id IS UNIQUE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (a)-[:`T%s`]->(a)",
        "CREATE (:`L%s`)",
        "WITH {`note%s`: 1} AS map CREATE (a) SET a += map"
      })
  void aStatementWithOneIsRefused(String text) {
    database.run(text.formatted(EMOJI));
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(text.formatted(HALF)))
        .matches(failure -> failure.code() == ErrorCode.SYNTAX);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE (:Post {id: $text})", "CREATE (a) SET a[$text] = 1"})
  void itBecomesNeitherAKeyNorAName(String text) {
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(text, Map.of("text", "x" + HALF)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"date", "datetime", "duration"})
  void anErrorOfAParserCutsNoCharacter(String function) {
    Map<String, String> parameters = Map.of("text", "x".repeat(99) + EMOJI);
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run("RETURN " + function + "($text)", parameters))
        .withMessageContaining("xxx")
        .withMessageNotContaining(HALF);
  }

  @Test
  void aStatusIsWellFormedWhateverItsMessageWas() {
    database.beforeEachBatch(_ -> {
      throw new KeystoneException(ErrorCode.ARGUMENT, "x" + HALF);
    });
    String text =
        "CALL () { CREATE () } IN TRANSACTIONS ON ERROR CONTINUE REPORT STATUS AS s RETURN s.errorMessage";
    assertThat(database.run(text).rows()).containsExactly(List.of("x?"));
  }

  @Test
  void aReportedErrorCutsNoCharacter() {
    database.run("CREATE CONSTRAINT FOR (p:Post) REQUIRE p.text IS UNIQUE");
    String text =
        """
        UNWIND [1, 2] AS id CALL (id) { CREATE (:Post {id: id, text: $text}) }
        IN TRANSACTIONS OF 1 ROW ON ERROR CONTINUE REPORT STATUS AS status
        RETURN max(status.errorMessage)
        """;
    Object message =
        database.run(text, Map.of("text", "x".repeat(199) + EMOJI)).rows().getFirst().getFirst();
    assertThat(message).asString().contains("xxx").doesNotContain(HALF);
  }
}
