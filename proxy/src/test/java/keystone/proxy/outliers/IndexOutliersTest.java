package keystone.proxy.outliers;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.model.catalog.CommonValue;
import keystone.wire.directory.Listing;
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
    outliers.add(new Listing(1, new long[] {7}));
    assertThat(filter.mayContain(7)).isTrue();

    outliers.add(Listing.unlisted(1));
    filter.markBuilt(10);
    outliers.setFilters(filter, null);
    assertThat(outliers.filterFor(FALSE, 10)).isNull();
  }

  /**
   * A speculative read picks its filter, waits for its version, and then asks whether it is valid.
   */
  @Test
  void aFilterThatIsReplacedWhileAReadWaitsNoLongerAnswers() {
    OutlierFilter rebuilt = new OutlierFilter(FALSE, 100);
    filter.markBuilt(1);
    outliers.setFilters(filter, null);
    outliers.setFilters(filter, rebuilt);
    assertThat(outliers.filterFor(FALSE, 5)).isSameAs(filter);

    rebuilt.markBuilt(4);
    outliers.setFilters(rebuilt, null);
    outliers.add(new Listing(1, new long[] {42}));

    assertThat(filter.mayContain(42)).isFalse();
    assertThat(filter.isValid()).isFalse();
    assertThat(outliers.filterFor(FALSE, 5)).isSameAs(rebuilt);
    assertThat(rebuilt.mayContain(42)).isTrue();
  }
}
