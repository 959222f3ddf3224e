package keystone.store.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowOrderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RowOrder order = new RowOrder();

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -20, 0, Long.MAX_VALUE - 100})
  void equalKeysStayInOrderWhetherTheirSpanIsBelowTheirNumberOrNot(long least) {
    for (int count = 0; count < 50; count++) {
      for (int span = 1; span < 100; span++) {
        long[] keys = random.longs(count + 1, least, least + span).toArray();

        assertThat(Arrays.stream(order.sortedBy(keys, count), 0, count).boxed().toList())
            .isEqualTo(
                IntStream.range(0, count)
                    .boxed()
                    .sorted(Comparator.comparingLong(row -> keys[row]))
                    .toList());
      }
    }
  }
}
