package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A batch is planned anew if the catalog has changed, and the profile knows only the first plan.
 */
@Tag("known-issue")
final class ReplannedProfileTest {
  private static final Pattern ROWS = Pattern.compile("rows=(\\d+)");

  @Test
  void everyBatchIsCounted() {
    List<Long> undisturbed = rowCounts("RETURN 1");
    List<Long> replanned = rowCounts("CREATE (:Later)");

    assertThat(Collections.max(undisturbed)).isGreaterThanOrEqualTo(40);
    boolean counted = replanned.equals(undisturbed);
    if (!counted) {
      assertThat(4 * Collections.max(replanned)).isEqualTo(Collections.max(undisturbed));
    }
    assumeTrue(counted, "Known issue: PROFILE leaves out the batches after a change of catalog");
  }

  /** Of each step of a statement with four batches of ten rows. */
  private static List<Long> rowCounts(String beforeSecondBatch) {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE (:Note)");
    database.beforeEachBatch(number -> {
      if (number == 2) {
        database.run(beforeSecondBatch);
      }
    });
    MemoryDatabase.Outcome outcome =
        database.run(
            """
            PROFILE UNWIND range(1, 4) AS i
            CALL () { UNWIND range(1, 10) AS j CREATE (:Note) } IN TRANSACTIONS OF 1 ROW
            """);
    assertThat(database.run("MATCH (n:Note) RETURN count(n)").rows()).containsExactly(List.of(41L));
    return ROWS.matcher(String.valueOf(outcome.summary().profile()))
        .results()
        .map(found -> Long.valueOf(found.group(1)))
        .toList();
  }
}
