package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FenceHistoryTest {
  /** Each rise is about a label of its own, and a proxy hears of only some of the catalogs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50, 200})
  void aJoinedHistoryLacksNoRiseSinceAnyVersionThatItCovers(int mostInOneEntry) {
    Random random = new Random(mostInOneEntry);
    FenceHistory catalogs = FenceHistory.NONE;
    FenceHistory heard = FenceHistory.NONE;
    List<Long> entryOfLabel = new ArrayList<>();
    for (long entry = 1; entryOfLabel.size() < 1_000; entry++) {
      for (int i = 0, rises = 1 + random.nextInt(mostInOneEntry); i < rises; i++) {
        catalogs =
            catalogs.with(
                new FenceHistory.Rise(
                    i == 0 ? entry - 1 : entry, scope(entryOfLabel.size()), List.of()));
        entryOfLabel.add(entry);
      }
      if (random.nextBoolean()) {
        heard = heard.followedBy(catalogs);
        assertThat(heard.rises())
            .doesNotHaveDuplicates()
            .hasSizeGreaterThanOrEqualTo(catalogs.rises().size());
        for (int label = Math.max(0, entryOfLabel.size() - 300);
            label < entryOfLabel.size();
            label++) {
          assertThat(heard.letsPass(entryOfLabel.get(label) - 1, scope(label), _ -> false))
              .isFalse();
        }
      }
    }
  }

  private static WriteScope scope(int label) {
    return new WriteScope(Set.of(label), Set.of(), false);
  }
}
