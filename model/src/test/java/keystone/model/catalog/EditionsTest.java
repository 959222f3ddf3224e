package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EditionsTest {

  private final Editions answers = Editions.withCutoffs();
  private final Editions plans = Editions.withoutCutoffs();

  @Test
  void anIndexCountsWhenItIsMadeAndWhenItIsReadyButNotBetween() {
    List<Catalog> catalogs =
        List.of(Catalog.EMPTY, building(1, 0), building(2, 40), building(3, 99), building(4, 100));

    assertThat(catalogs.stream().map(answers::of)).containsExactly(0L, 1L, 1L, 1L, 4L);
    assertThat(catalogs.stream().map(plans::of)).containsExactly(0L, 1L, 1L, 1L, 4L);
  }

  @Test
  void aCutoffChangesAnswersButNotPlans() {
    List<Catalog> catalogs = List.of(expiring(1, 100), expiring(2, 200));

    assertThat(catalogs.stream().map(answers::of)).containsExactly(1L, 2L);
    assertThat(catalogs.stream().map(plans::of)).containsExactly(1L, 1L);
  }

  @Test
  void anOldCatalogIsNeverTakenForALaterOne() {
    List<Catalog> catalogs =
        List.of(expiring(3, 300), expiring(1, 100), expiring(2, 200), expiring(3, 300));

    assertThat(catalogs.stream().map(answers::of)).containsExactly(3L, 1L, 2L, 3L);
  }

  @Test
  void aMemoThatIsNotAskedAgainLetsGoOfItsCatalog() {
    List<Long> derived = new ArrayList<>();
    Editions.Memo<Boolean> memo = plans.memo(catalog -> derived.add(catalog.version()));
    memo.under(building(1, 0));
    plans.of(building(2, 40));
    memo.under(building(1, 0));
    assertThat(derived).containsExactly(1L);

    plans.of(building(3, 100));
    memo.under(building(1, 0));
    assertThat(derived).containsExactly(1L, 1L);
  }

  private static Catalog building(long version, int percent) {
    Index index = new Index(1, "risk", false, 0, List.of(0), percent);
    return Catalog.EMPTY.with(version, List.of(), List.of(index), List.of());
  }

  private static Catalog expiring(long version, long before) {
    Cutoffs cutoffs = Cutoffs.NONE.raisedTo(new Expiry(0, 0, before, Expiry.NEVER), version);
    List<TimeProperty> times =
        List.of(new TimeProperty(0, 0).with(null, cutoffs), new TimeProperty(1, 0));
    return Catalog.EMPTY.with(
        version, version == 2 ? times.reversed() : times, List.of(), List.of());
  }
}
