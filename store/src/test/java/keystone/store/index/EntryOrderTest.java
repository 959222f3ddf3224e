package keystone.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.model.value.ByteLists;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EntryOrderTest {
  private static final List<String> PIECES =
      List.of("", "\0", "a", "b", "user-0000", "~", "\177", "é", "ж", "\uffff", "😀", "😁");

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 20_000})
  void stringsComeAsAStableSortByComparisonLeavesThem(int count) {
    SplittableRandom random = new SplittableRandom(count);
    Object[][] columns = new Object[2][count];
    Arrays.setAll(
        columns[0],
        _ ->
            "shared"
                + random
                    .ints(random.nextInt(9), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining()));
    Arrays.setAll(columns[1], _ -> random.nextLong(3));

    Comparator<Integer> byValues =
        Comparator.comparing(
            row -> List.of(columns[0][row], columns[1][row]), ByteLists::storedOrder);
    assertThat(EntryOrder.of(columns))
        .isEqualTo(
            IntStream.range(0, count).boxed().sorted(byValues).mapToInt(row -> row).toArray());
  }
}
