package keystone.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The corners of operators and functions that the TCK leaves out. */
class EvaluationTest {

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          9007199254740993 = 9007199254740992.0                       @ false
          9223372036854775807 < 9223372036854775808.0                 @ true
          '～' < '😀'                                                  @ true
          size('a😀') + size(left('😀b', 1))                           @ 3
          -7 / 2 + -7 % 2                                             @ -4
          round(-2.5) + round(-2.25, 1)                               @ -4.3
          range(9223372036854775806, 9223372036854775807)[-1]         @ 9223372036854775807
          split('a,b;;c', [',', ';'])                                 @ [a, b, , c]
          trim(LEADING 'x' FROM 'xxaxx')                              @ axx
          toInteger('1e3') + toInteger(' 2.9 ')                       @ 1002
          [1, 2, 3][-2..] + 4                                         @ [2, 3, 4]
          date('2024-01-31') + duration('P1M')                        @ 2024-02-29
          datetime('2024-03-30T12:00[Europe/Berlin]') + duration('P1D') @ 2024-03-31T12:00+02:00[Europe/Berlin]
          duration('PT1S') / 3 - duration('PT1M')                     @ PT-59.666666667S
          time({hour: 1, timezone: 'Europe/Berlin'})                  @ 01:00+02:00
          """)
  void gives(String expression, String expected) {
    assertThat(String.valueOf(Evaluation.of(expression))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          9223372036854775807 + 1                                     @ ARITHMETIC
          -9223372036854775808 / -1                                   @ ARITHMETIC
          abs(-9223372036854775808)                                   @ ARITHMETIC
          1 % 0                                                       @ ARITHMETIC
          date('2023-02-29')                                          @ SYNTAX
          date({year: 2024, day: 3})                                  @ ARGUMENT
          range(-9223372036854775808, 9223372036854775807)            @ LIMIT_EXCEEDED
          'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' =~ '(.*a){25}b'  @ LIMIT_EXCEEDED
          'a' =~ '('                                                  @ SEMANTIC
          toUpper([1, 'a'][0])                                        @ TYPE
          """)
  void fails(String expression, ErrorCode code) {
    assertThatThrownBy(() -> Evaluation.of(expression))
        .isInstanceOfSatisfying(KeystoneException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
