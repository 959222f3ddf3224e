package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short statements whose values would take for ever to compare, search or return. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunawayValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH reduce(x = {}, i IN range(1, 100) | {a: x, b: x}) AS x RETURN x = x",
        "RETURN reduce(x = [], i IN range(1, 100) | [x, 0, 0, x, 0])",
        "WITH reduce(x = [], i IN range(1, 100) | [j IN [1, 2] | x]) AS x RETURN x = x",
        "WITH reduce(x = 'a', i IN range(1, 22) | x + x) AS s RETURN s CONTAINS left(s, 2000000) + 'b'"
      })
  void endInALimit(String statement) {
    assertThatThrownBy(() -> new MemoryDatabase(1).run(statement))
        .isInstanceOfSatisfying(
            KeystoneException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  /** Each has too few rows to reach so many checkpoints unless there are some within its work. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN $text CONTAINS left($text, 1000) + 'b'",
        "RETURN replace($text, left($text, 1000) + 'b', '')",
        "RETURN split($text, [left($text, 1000) + 'b'])",
        "RETURN trim($text, replace(left($text, 1000), 'a', 'b') + 'a')",
        "RETURN toUpper(replace($text, 'a', 'ß'))",
        "RETURN toLower(replace($text, 'a', 'Σ'))",
        "RETURN $text =~ '.*a.*a.*a.*b'",
        "UNWIND range(1, 1000) AS i RETURN i ORDER BY $text",
        "UNWIND range(1, 1000) AS i RETURN size(max($text))",
        "UNWIND range(1, 1000) AS i CREATE ({text: $text})"
      })
  void longWorkCanBeTimedOut(String statement) {
    MemoryDatabase database = new MemoryDatabase(1);
    database.limitCheckpoints(500);
    assertThatThrownBy(() -> database.run(statement, Map.of("text", "a".repeat(1_000_000))))
        .isInstanceOfSatisfying(
            KeystoneException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TIMED_OUT));
  }

  /**
   * Each would compare every pair of its 300,000 values, and so outlast the test, if it were not
   * hashed.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH range(1, 300000) AS l UNWIND l AS i WITH * WHERE (null IN l) IS NULL AND i * 1.0 IN l RETURN count(*)",
        "UNWIND range(1, 300000) AS i WITH collect([i, 'x']) AS l UNWIND l AS x WITH * WHERE x IN l RETURN count(*)",
        "UNWIND range(1, 300000) AS i RETURN count(DISTINCT [i, -31 * i])"
      })
  void timeGrowsWithTheRows(String statement) {
    assertThat(new MemoryDatabase(1).run(statement).rows()).containsExactly(List.of(300_000L));
  }
}
