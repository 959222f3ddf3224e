package keystone.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.model.Direction;
import keystone.store.segment.ListMask;
import keystone.store.segment.ListTag;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ListHeatTest {
  private static final int OUT = ListTag.of(0, Direction.OUT);
  private static final int IN = ListTag.of(0, Direction.IN);

  private final ListHeat heat = new ListHeat();

  @BeforeEach
  void loadASegment() {
    heat.noteSegment(1000);
    heat.noteList(ListTag.ROW, 200);
    heat.noteList(OUT, 400);
    heat.noteList(IN, 400);
  }

  @Test
  void nothingIsLeftOutBeforeAnyReadOrWhileBothDirectionsAreRead() {
    assertThat(afterRound(0, 0, 0)).isEqualTo(Omission.NONE);
    assertThat(afterRound(85, 15, 0)).isEqualTo(Omission.NONE);
  }

  @Test
  void aColdListStaysOutThroughIdleTimesAndUntilItIsTwiceAsHot() {
    Omission incoming = new Omission(ListMask.of(IN), 0.4);
    assertThat(afterRound(95, 5, 0)).isEqualTo(incoming);
    assertThat(afterRound(0, 0, 0)).isEqualTo(incoming);
    assertThat(afterRound(8_500, 1_500, 0)).isEqualTo(incoming);
    assertThat(afterRound(750_000, 250_000, 0)).isEqualTo(Omission.NONE);
  }

  @Test
  void segmentsStayWholeForAWorkloadThatReadsTheirPages() {
    assertThat(afterRound(100, 0, 50)).isEqualTo(Omission.NONE);
  }

  private Omission afterRound(int outgoing, int incoming, int pages) {
    heat.sample(ListMask.of(OUT), outgoing, pages);
    heat.sample(ListMask.of(IN), incoming, 0);
    heat.endRound(1000);
    return heat.omission();
  }
}
