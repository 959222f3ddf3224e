package keystone.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases of {@code known-answers.txt}, with every optimisation and with none. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class KnownAnswersTest {
  private static final String ANSWER = "=> ";
  private static final String SETUP = "setup ";

  static List<String> cases() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(KnownAnswersTest.class.getResourceAsStream("known-answers.txt"))) {
      return Stream.of(new String(in.readAllBytes(), UTF_8).split("\n\n"))
          .filter(text -> text.contains(ANSWER))
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void optimised(String text) {
    check(text, "");
  }

  @ParameterizedTest
  @MethodSource("cases")
  void unoptimised(String text) {
    check(text, "CYPHER disable=all ");
  }

  private static void check(String text, String options) {
    MemoryDatabase database = new MemoryDatabase(1);
    database.limitMemory(32 << 20);
    database.run("CREATE CONSTRAINT FOR (n:K) REQUIRE n.id IS UNIQUE");
    for (String line : text.lines().filter(line -> !line.startsWith("#")).toList()) {
      String statement = line.startsWith(SETUP) ? line.substring(SETUP.length()) : options + line;
      int split = statement.indexOf(ANSWER);
      if (split < 0) {
        database.run(statement);
        continue;
      }
      String query = statement.substring(0, split);
      String answer = statement.substring(split + ANSWER.length());
      if (answer.startsWith("[")) {
        List<?> expected =
            (List<?>)
                Objects.requireNonNull(
                    database.run("RETURN " + answer).rows().getFirst().getFirst());
        assertThat(new ArrayList<Object>(database.run(query).rows()))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(expected);
      } else {
        assertThatExceptionOfType(KeystoneException.class)
            .as(query)
            .isThrownBy(() -> database.run(query))
            .matches(failure -> failure.code() == ErrorCode.valueOf(answer));
      }
    }
  }
}
