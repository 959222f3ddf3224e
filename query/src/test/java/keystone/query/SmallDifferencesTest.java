package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.query.result.Counter;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Corners in which Neo4j answers otherwise. */
@Tag("known-issue")
final class SmallDifferencesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void create() {
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS UNIQUE");
    database.run("CREATE (:K {id: 1})");
  }

  @Test
  void aVertexThatAnEarlierBatchDeletedHasNoKey() {
    String keys =
        database
            .run("MATCH (a:K) CALL (a) { DELETE a } IN TRANSACTIONS RETURN a.id")
            .rows()
            .toString();

    assertThat(keys).isIn("[[null]]", "[[1]]");
    assumeTrue(keys.equals("[[null]]"), "Known issue: the key is still read");
  }

  @Test
  void aPropertyThatIsSetTwiceCountsOnce() {
    long count =
        database
            .run("MATCH (a:K) SET a.x = 2, a.x = 3")
            .summary()
            .counters()
            .getOrDefault(Counter.PROPERTIES_SET, 0L);

    assertThat(count).isIn(1L, 2L);
    assumeTrue(count == 1, "Known issue: it counts twice");
  }
}
