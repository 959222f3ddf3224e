package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CommonValueTest {
  /** The catalog is beyond the reach of erasure. */
  @Test
  void noTextOfAUserGoesIntoTheCatalog() {
    assertThat(CommonValue.canBe("Oncology")).isFalse();
    assertThat(CommonValue.canBe(false)).isTrue();
    assertThat(CommonValue.canBe(null)).isTrue();
  }
}
