package keystone.store;

import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.TIME;
import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.catalog.TimeProperty;
import keystone.model.read.ReadSpec;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** Checks of existence are answered from key pages, which stay in memory. */
final class ColdKeysTest {
  @Test
  void afterAFewChecksOfExistenceNoneIsCold() {
    TestStore test = loaded(300_000);
    ReadSpec exists = ReadSpec.Fetch.EXISTENCE;
    for (long key = 100; key < VERTICES; key += 250) {
      assertThat(count(test.read(exists, vertices(key, key + 1)))).isEqualTo(1);
    }
    assertThat(count(test.read(exists, vertices(VERTICES - 1, VERTICES)))).isEqualTo(1);
    long coldReads = test.store.status().coldReads();

    assertThat(count(test.read(exists, vertices(-VERTICES, 2 * VERTICES)))).isEqualTo(VERTICES);

    assertThat(test.store.status().coldReads()).isEqualTo(coldReads).isLessThan(VERTICES / 400);
  }

  @Test
  void aWindowThatDoesNotFitAnswersChecksOfExistenceFromItsKeys() {
    TestStore test = loaded(300_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 9)), List.of());
    test.mergeWhileDue();
    maintain(test);
    long coldReads = test.store.status().coldReads();

    for (long key = 0; key < VERTICES; key += 10) {
      assertThat(count(test.read(ReadSpec.Fetch.EXISTENCE, vertices(key, key + 1)))).isEqualTo(1);
    }

    assertThat(test.store.status().coldReads() - coldReads).isBetween(1L, VERTICES / 400L);
  }

  @Test
  void keyPagesOutlastListsThatAreReadOnce() {
    TestStore test = loaded(300_000);
    test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, 1));
    maintain(test);
    test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, VERTICES));
    for (int from = 0; from < VERTICES; from += 500) {
      test.read(ALL_EDGES, vertices(from, from + 500));
      test.store.maintain();
    }

    int rounds = test.fetchRounds;
    assertThat(count(test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, 2 * VERTICES))))
        .isEqualTo(VERTICES);
    assertThat(test.fetchRounds).isEqualTo(rounds);
  }
}
