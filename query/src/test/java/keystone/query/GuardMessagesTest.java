package keystone.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GuardMessagesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "%s owes %d, %.2f; ['ana', 3, 2.0]; ana owes 3, 2.00",
        "100% sure; []; 100% sure",
        "%d; ['no number']; %d",
        "%0999999999d; [1]; %0999999999d",
        "%s; [{a: [1, null]}]; {a=[1, null]}"
      },
      quoteCharacter = '"')
  void theValuesAreWrittenIntoTheMessage(String message, String values, String expected) {
    assertThatThrownBy(() ->
            new MemoryDatabase(1)
                .run("CALL apoc.util.validate(true, '" + message + "', " + values + ")"))
        .hasMessageEndingWith("Caused by: java.lang.RuntimeException: " + expected);
  }

  @Test
  void anElementShowsOnlyItsId() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS KEY");
    assertThatThrownBy(() ->
            database.run(
                "CREATE p = (:K {id: 'secret'})-[:R {s: 'secret'}]->() RETURN apoc.util.validatePredicate(true, '%s', [p])"))
        .hasMessageContaining("Relationship[")
        .hasMessageNotContaining("secret");
  }
}
