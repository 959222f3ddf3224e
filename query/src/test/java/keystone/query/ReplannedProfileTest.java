package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;

/** A batch is planned anew if the catalog has changed, and the profile counts it all the same. */
final class ReplannedProfileTest {
  private static final Pattern ROWS = Pattern.compile("rows=(\\d+)");

  @Test
  void everyBatchAndTheClausesAfterThemAreCounted() {
    String profile = profile("CREATE (:Note)", "CREATE (:Later)");

    assertThat(profile).isEqualTo(profile("CREATE (:Note)", "RETURN 1"));
    assertThat(rowCounts(profile)).contains(2 * 40L, 41L);
  }

  @Test
  void aPlanWithOtherStepsIsShownBesideTheFirst() {
    String profile =
        profile(
            "WITH j WHERE i > 1 MERGE (:Card {id: j}) CREATE (:Note)",
            "CREATE CONSTRAINT FOR (c:Card) REQUIRE c.id IS UNIQUE");

    assertThat(rowCounts(profile)).contains(2 * 10L, 2 * 30L, 31L).doesNotContain(2 * 40L);
  }

  /** Of a statement with four batches of ten rows. This database runs each batch twice. */
  private static String profile(String eachRow, String beforeSecondBatch) {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE (:Note)");
    database.beforeEachBatch(number -> {
      if (number == 2) {
        database.run(beforeSecondBatch);
      }
    });
    String statement =
        """
        PROFILE UNWIND range(1, 4) AS i
        CALL (i) { UNWIND range(1, 10) AS j # } IN TRANSACTIONS OF 1 ROW
        WITH count(*) AS batches MATCH (n:Note) RETURN n
        """;
    return String.valueOf(database.run(statement.replace("#", eachRow)).summary().profile());
  }

  private static List<Long> rowCounts(String profile) {
    return ROWS.matcher(profile).results().map(found -> Long.valueOf(found.group(1))).toList();
  }
}
