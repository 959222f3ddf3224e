package keystone.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class IndexedListTest {
  private static final List<@Nullable Object> SCALARS =
      Arrays.asList(
          null,
          0L,
          -0.0,
          1L,
          1.0,
          1.5,
          Double.NaN,
          0x1p63,
          Long.MAX_VALUE,
          "1",
          "",
          true,
          LocalDate.EPOCH);

  @Test
  void answersAsWalkingTheListDoes() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      List<@Nullable Object> list = new ArrayList<>();
      while (list.size() < 8 + i % 8) {
        list.add(value(random));
      }
      List<?> indexed = (List<?>) Objects.requireNonNull(IndexedList.of(list));
      assertThat((Object) indexed).isInstanceOf(IndexedList.class).isEqualTo(list);
      for (int j = 0; j < 20; j++) {
        Object value = value(random);
        assertThat(IndexedList.isIn(value, indexed))
            .as("%s IN %s", value, list)
            .isEqualTo(IndexedList.isIn(value, list));
      }
    }
  }

  private static @Nullable Object value(Random random) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> Collections.singletonList(value(random));
      case 2 -> Collections.singletonMap("k", value(random));
      default -> SCALARS.get(random.nextInt(SCALARS.size()));
    };
  }
}
