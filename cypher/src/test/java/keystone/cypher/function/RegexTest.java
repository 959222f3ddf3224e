package keystone.cypher.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.cypher.Evaluation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The probes change no match, and leave no search uncounted. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RegexTest {
  private static final List<String> PARTS =
      List.of(
          "a", "b", "a", "b", "1", ".", "|", "*", "+", "?", "{2}", "{0,1}", "(", "(", ")", ")", ")",
          "(?:", "(?=", "(?<!", "(?>", "(?<n>", "(?i)", "(?x)", "(?-x)", "(?x:", "[", "]", "[^",
          "[a|]", "&&", "-", "^", "$", " ", "#", "\n", "\\", "\\Q", "\\E", "\\1", "\\k<n>", "\\b",
          "\\w", "\\p{L}", "\\pL", "\\x{61}", "\\c", "😀");
  private static final List<String> TEXTS =
      List.of(
          "", "a", "b", "A", "aa", "ab", "ba", "aab", "abab", "a b", " ", "1", "a1", "|", "*", "]",
          "(", "=", "?", ")", "#", "\n", "😀", "😀😀");

  private final Environment environment = new Evaluation();

  @Test
  void generatedPatternsMatchWhatJavaMatches() {
    Random random = new Random(1);
    int valid = 0;
    // A higher -Dregex.cases finds rarer bugs, by how much was not measured. It is low to keep the
    // suite short; raise it after a change to regular expressions. See journal/large-writes.md.
    for (int i = 0; i < Integer.getInteger("regex.cases", 100_000); i++) {
      String regex =
          random
              .ints(1 + random.nextInt(9), 0, PARTS.size())
              .mapToObj(PARTS::get)
              .collect(Collectors.joining());
      Pattern plain;
      try {
        plain = Pattern.compile(regex);
      } catch (PatternSyntaxException _) {
        assertThatThrownBy(() -> Regex.matches("", regex, environment), "%s", regex)
            .hasMessageContaining("Invalid Regex");
        continue;
      }
      valid++;
      for (String text : TEXTS) {
        assertThat(Regex.matches(text, regex, environment))
            .as("'%s' =~ '%s'", text, regex)
            .isEqualTo(plain.matcher(text).matches());
      }
    }
    assertThat(valid).isGreaterThan(10_000);
  }

  static Stream<String> searchesThatReadNothing() {
    return Stream.of(
        "(\\s*|\\w*)".repeat(40) + "@",
        "(|)".repeat(60) + "(?!)",
        "^?".repeat(60) + "@",
        "()" + "\\1?".repeat(60) + "@",
        "(?x)" + "( # )\n | )".repeat(60) + "@",
        "(((\\G){2000}){2000}){2000}",
        "(^{2000000000}){2000000000}",
        "(?:" + "\\G".repeat(1000) + "){2000000000}");
  }

  @ParameterizedTest
  @MethodSource("searchesThatReadNothing")
  void aSearchThatReadsNothingEnds(String regex) {
    assertThatThrownBy(() -> Regex.matches("", regex, environment))
        .hasMessageContaining("too many steps");
  }
}
