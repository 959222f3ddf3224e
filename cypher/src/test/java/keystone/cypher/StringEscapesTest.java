package keystone.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import keystone.cypher.ast.Query;
import keystone.cypher.parse.Redaction;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in Neo4j, Unicode escapes are replaced first and everywhere, and the others after them. */
class StringEscapesTest {
  @Test
  void aBackslashThatIsSpeltAsAnEscapeStartsAnother() {
    assertThat(Evaluation.of("'\\u005Cn'")).isEqualTo("\n");
    assertThat(Evaluation.of("'\\u005C\\u006E'")).isEqualTo("\n");
    assertThat(Evaluation.of("'\\u005C\\u005C'")).isEqualTo("\\");
    assertThat(Evaluation.of("'\\u005C\\n'")).isEqualTo("\\n");
    assertThat(Evaluation.of("'\\u005C\\\\n'")).isEqualTo("\\\n");
    assertThat(Evaluation.of("'a\\u005C\\u0027b'")).isEqualTo("a'b");
  }

  @Test
  void anEscapedBackslashStartsNoUnicodeEscape() {
    assertThat(Evaluation.of("'\\u005Cu0041'")).isEqualTo("\\u0041");
    assertThat(Evaluation.of("'\\\\u0041'")).isEqualTo("\\u0041");
    assertThat(Evaluation.of("'\\\\\\u0041'")).isEqualTo("\\A");
  }

  @Test
  void anEscapeMeansWhatItsCharacterMeansAnywhere() {
    assertThat(Evaluation.of("1 \\u002B 1")).isEqualTo(2L);
    assertThat(Evaluation.of("\\u0061bs(-1) // \\u000A + 1")).isEqualTo(2L);
    assertThat(Evaluation.of("\\u0027a\\u0027 + 'b\\u0027")).isEqualTo("ab");
    assertThat(Evaluation.of("{\\u0060a b\\u0060: 1}.`a b`")).isEqualTo(1L);
  }

  @Test
  void aColumnIsNamedAsItWasWritten() {
    Query query =
        (Query) Cypher.compile("RETURN '\\uD83D\\uDE00\uD83D\uDE00', 1 \\u002B 1, 2").statement();

    assertThat(query.columns()).containsExactly("'\\uD83D\\uDE00\uD83D\uDE00'", "1 \\u002B 1", "2");
  }

  @Test
  void anErrorIsPlacedInTheTextAsItWasWritten() {
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> Cypher.compile("RETURN '\\u0041' \\u002B\\u000A x"))
        .withMessageContaining("line 1, column 30 (offset: 29)");
  }

  @Test
  void aLogHidesAStringWhoseQuotesAreEscapes() {
    assertThat(Redaction.withoutLiterals("RETURN \\u0027secret\\u0027, \\u0031", 100))
        .isEqualTo("RETURN ?, ?");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'a\\u005C'",
        "'\\u004'",
        "'\\u00zz'",
        "'a\\u0027b'",
        "1 // c:\\users",
        "'\\uD83D'",
        "'\\uDE00'"
      })
  void anUnfinishedEscapeIsRefused(String literal) {
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> Evaluation.of(literal))
        .matches(failure -> failure.code() == ErrorCode.SYNTAX);
  }
}
