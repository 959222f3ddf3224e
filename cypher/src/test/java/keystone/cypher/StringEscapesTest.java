package keystone.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in Neo4j, Unicode escapes are replaced first, and the others after them. */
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

  @ParameterizedTest
  @ValueSource(strings = {"'a\\u005C'", "'\\u004'", "'\\u00zz'"})
  void anUnfinishedEscapeIsRefused(String literal) {
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> Evaluation.of(literal))
        .matches(failure -> failure.code() == ErrorCode.SYNTAX);
  }
}
