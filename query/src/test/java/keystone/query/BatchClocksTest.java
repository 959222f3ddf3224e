package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;

/** Each batch is a transaction, with a time of its own. */
final class BatchClocksTest {
  @Test
  void aBatchHasItsOwnTimeAndAnImportedTimeStays() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.beforeEachBatch(_ -> database.pass(Duration.ofSeconds(1)));
    String text =
        """
        WITH timestamp() AS start UNWIND [1, 2, 3] AS i
        CALL (start) { CREATE (n {at: timestamp() - start}) RETURN n.at AS at } IN TRANSACTIONS OF 1 ROW
        RETURN at
        """;
    assertThat(database.run(text).rows())
        .containsExactly(List.of(1000L), List.of(2000L), List.of(3000L));
  }

  @Test
  void aTimeIsTheSameInEveryLaterStage() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.beforeEachBatch(_ -> database.pass(Duration.ofSeconds(1)));
    String text =
        """
        WITH timestamp() AS run UNWIND [1, 2, 3] AS i
        CALL (run) { CREATE ({seen: run}) } IN TRANSACTIONS OF 1 ROW
        WITH run, count(*) AS made MATCH (n) WHERE n.seen = run RETURN count(n)
        """;
    assertThat(database.run(text).rows()).containsExactly(List.of(3L));
  }
}
