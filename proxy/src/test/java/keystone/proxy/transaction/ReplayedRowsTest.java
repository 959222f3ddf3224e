package keystone.proxy.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class ReplayedRowsTest {
  @Test
  void aRowMustComeAsOftenAsItWasSeen() {
    ReplayedRows rows = seen(false, "a", "a", "b");
    rows.row(row("b"));
    rows.tiedRow(row("a"));
    rows.tiedRow(row("b"));

    assertThat(rows.areAllGiven()).isFalse();
  }

  @Test
  void aResultThatWasCutShortIsReadUntilItsRowsHaveCome() {
    ReplayedRows rows = seen(true, "a", "b");
    rows.row(row("b"));
    rows.tiedRow(row("c"));
    rows.tiedRow(row("d"));

    assertThatThrownBy(() -> rows.tiedRow(row("a"))).isNotInstanceOf(KeystoneException.class);
    assertThat(rows.areAllGiven()).isTrue();
  }

  @Test
  void butNotPastTheirRank() {
    ReplayedRows rows = seen(true, "a");
    rows.row(row("b"));

    assertThatThrownBy(() -> rows.row(row("a"))).isInstanceOf(KeystoneException.class);
  }

  private static ReplayedRows seen(boolean isCutShort, String... values) {
    return new ReplayedRows(
        Arrays.stream(values).<@Nullable Object[]>map(ReplayedRowsTest::row).toList(), isCutShort);
  }

  private static @Nullable Object[] row(String value) {
    return new @Nullable Object[] {value};
  }
}
