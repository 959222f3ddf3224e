package keystone.proxy.outliers;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.model.catalog.CommonValue;
import keystone.wire.directory.Outliers;
import org.junit.jupiter.api.Test;

class IndexOutliersTest {
  private static final CommonValue FALSE = new CommonValue(false);

  private final IndexOutliers outliers = new IndexOutliers();
  private final OutlierFilter filter = new OutlierFilter(FALSE, 100);

  @Test
  void aFilterAnswersOnlyForItsValueAndFromItsVersionOn() {
    filter.markBuilt(10);
    outliers.setFilters(filter, null);

    assertThat(outliers.filterFor(FALSE, 9)).isNull();
    assertThat(outliers.filterFor(FALSE, 10)).isSameAs(filter);
    assertThat(outliers.filterFor(new CommonValue(null), 10)).isNull();
  }

  @Test
  void aFilterThatIsBeingBuiltTakesOutliersAndIsSpoiltByUnlistedOnes() {
    outliers.setFilters(null, filter);
    outliers.add(new Outliers(1, new long[] {7}));
    assertThat(filter.mayContain(7)).isTrue();

    outliers.add(Outliers.unlisted(1));
    filter.markBuilt(10);
    outliers.setFilters(filter, null);
    assertThat(outliers.filterFor(FALSE, 10)).isNull();
  }
}
