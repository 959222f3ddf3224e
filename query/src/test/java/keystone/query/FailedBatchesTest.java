package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Team;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** ON ERROR skips a batch only if its own rows made it fail. */
final class FailedBatchesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @ParameterizedTest
  @EnumSource(
      names = {
        "OVERLOADED",
        "UNAVAILABLE",
        "CONFLICT",
        "FORBIDDEN",
        "SIGN_IN_EXPIRED",
        "TIMED_OUT",
        "TERMINATED",
        "LIMIT_EXCEEDED",
        "OUTCOME_UNKNOWN",
        "INTERNAL"
      })
  void aFailureWithAnotherCauseEndsTheStatement(ErrorCode code) {
    KeystoneException refusal = new KeystoneException(code, "refused");
    database.beforeEachBatch(number -> {
      if (number == 2) {
        throw refusal;
      }
    });
    for (String onError : List.of("CONTINUE", "BREAK")) {
      String text =
          "UNWIND [1, 2, 3] AS i CALL () { CREATE () } IN TRANSACTIONS OF 1 ROW ON ERROR ";
      assertThatThrownBy(() -> database.run(text + onError)).isSameAs(refusal);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "[1, 9223372036854775807, 2]; UNWIND [x, 1] AS y WITH sum(y) AS v",
        "[1, 0, 2]; WITH 1 / x AS v",
        "[1, {}, 2]; WITH x AS v",
        "['2020-01-01', 'never', '2020-01-02']; WITH date(x) AS v",
        "[1, 20000000, 2]; WITH [i IN range(1, 2) | i] + range(1, x) AS v"
      })
  void aBadRowCostsOnlyItsBatch(String values, String clauses) {
    String text =
        """
        UNWIND %s AS x CALL (x) { %s CREATE ({v: v}) }
        IN TRANSACTIONS OF 1 ROW ON ERROR CONTINUE REPORT STATUS AS s RETURN s.committed
        """
            .formatted(values, clauses);
    assertThat(database.run(text).rows())
        .containsExactly(List.of(true), List.of(false), List.of(true));
  }

  @ParameterizedTest
  @CsvSource({
    "CONFLICT, 30, RETRY, 3",
    "UNAVAILABLE, 31, RETRY, 1",
    "OVERLOADED, 2, RETRY FOR 1.5 SECONDS THEN BREAK, 3",
    "OVERLOADED, 3, RETRY 2 SEC THEN CONTINUE, 1",
    "CONFLICT, 1, RETRY FOR 0 SECONDS, 1",
    "OUTCOME_UNKNOWN, 1, RETRY THEN CONTINUE, 1",
    "FORBIDDEN, 1, RETRY THEN FAIL, 1"
  })
  void onlyTransientFailuresAreRetriedAndOnlyForTheirTime(
      ErrorCode code, int failures, String option, long created) {
    KeystoneException refusal = new KeystoneException(code, "refused");
    database.beforeEachBatch(number -> {
      if (number >= 2 && number < 2 + failures) {
        throw refusal;
      }
    });
    String text = "UNWIND [1, 2, 3] AS i CALL () { CREATE () } IN TRANSACTIONS OF 1 ROW ON ERROR ";
    assertThat(catchThrowableOfType(KeystoneException.class, () -> database.run(text + option)))
        .isSameAs(created == 3 ? null : refusal);
    assertThat(database.run("MATCH (n) RETURN count(n)").rows()).containsExactly(List.of(created));
  }

  @Test
  void aFailureOfAnEarlierClauseIsNoBatchs() {
    String text =
        "WITH 1 / $zero AS x CALL (x) { CREATE ({x: x}) } IN TRANSACTIONS ON ERROR CONTINUE";
    assertThatThrownBy(() -> database.run(text, Map.of("zero", 0L))).hasMessageContaining("zero");
  }

  @Test
  void aNameThatIsTooLongIsItsRowsFaultButAQuotaIsNot() {
    List<String> tooLong = List.of("x".repeat(NameLimits.MAX_CHARS + 1));
    assertThat(refusalOf(tooLong).isFaultOfData()).isTrue();
    List<String> tooMany = IntStream.range(0, NameLimits.MAX_NAMES).mapToObj(i -> "p" + i).toList();
    assertThat(refusalOf(tooMany).isFaultOfData()).isFalse();
  }

  private static KeystoneException refusalOf(List<String> keys) {
    return catchThrowableOfType(
        KeystoneException.class,
        () -> NameLimits.admit(Catalog.EMPTY, Team.NOBODY, List.of(), List.of(), keys, true));
  }
}
