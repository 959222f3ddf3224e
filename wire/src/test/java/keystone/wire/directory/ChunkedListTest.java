package keystone.wire.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ChunkedListTest {
  private record Item(int index, int round) {}

  @Test
  void eachListHasItsChangesAndEarlierOnesStayAsTheyWere() {
    SplittableRandom random = new SplittableRandom(1);
    List<List<Item>> lists = new ArrayList<>(List.of(List.of(new Item(0, 0))));
    List<List<Item>> expected = new ArrayList<>(lists);
    for (int round = 1; round < 100; round++) {
      int base = random.nextInt(round / 2, round);
      List<Item> model = new ArrayList<>(expected.get(base));
      List<Item> changes = new ArrayList<>();
      for (int count = random.nextInt(200); count > 0; count--) {
        Item item =
            new Item(random.nextBoolean() ? model.size() : random.nextInt(model.size()), round);
        changes.add(item);
        if (item.index == model.size()) {
          model.add(item);
        } else {
          model.set(item.index, item);
        }
      }
      lists.add(ChunkedList.overlay(lists.get(base), changes, Item::index));
      expected.add(model);
    }
    assertThat(lists).isEqualTo(expected);
  }

  @Test
  void aChangeThatLeavesAGapIsRefused() {
    assertThatThrownBy(() -> ChunkedList.overlay(List.of(), List.of(new Item(1, 0)), Item::index))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
