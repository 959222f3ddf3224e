package keystone.store.read;

import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.PLENTY_BYTES;
import static keystone.store.testing.ColdGraph.TIME;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.ids;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keystone.model.catalog.Expiry;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.ReadSpec;
import keystone.store.testing.TestStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A hop's own filter may spare it the test for expiry, but never shows an expired edge. */
final class ExpiryBesideFilterTest {
  private static final long CUTOFF = 20;

  // Its one vertex has edges whose ids are their times.
  private final TestStore test = loaded(PLENTY_BYTES, 1);

  @ParameterizedTest
  @EnumSource(names = {"EQUAL", "LESS", "LESS_OR_EQUAL", "GREATER", "GREATER_OR_EQUAL"})
  void aBoundNearTheCutoffGivesOnlyLiveEdges(Comparison comparison) {
    for (long bound : List.of(CUTOFF - 2, CUTOFF - 1, CUTOFF, CUTOFF + 1)) {
      ReadSpec spec =
          new ReadSpec.Expand(
              true,
              false,
              new int[] {0},
              0,
              List.of(new Filter(TIME, comparison, bound)),
              null,
              null,
              Limit.NONE,
              IDS,
              List.of(new Expiry(0, TIME, CUTOFF, Expiry.NEVER)));

      assertThat(ids(test.read(spec, vertices(0, 1))))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(CUTOFF, DEGREE)
                  .filter(time -> comparison.test(time, bound))
                  .boxed()
                  .toList());
    }
  }
}
