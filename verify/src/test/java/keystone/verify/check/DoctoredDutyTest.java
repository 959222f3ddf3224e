package keystone.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.verify.record.Duty;
import keystone.verify.record.Event;
import keystone.verify.record.Promise;
import org.junit.jupiter.api.Test;

class DoctoredDutyTest {
  /** Duty 1 joins rota 0, and has found rota 1 empty. */
  private static final List<Long> FIRST = List.of(1L, 0L, 1L);

  private final Script script = new Script();

  @Test
  void oneThatHasListedTheOtherIsSound() {
    inspect(List.of(FIRST));
    inspect(List.of(FIRST, List.of(2L, 1L, 0L, 1L)));
    assertThat(script.broken()).isEmpty();
  }

  @Test
  void twoThatHaveMissedEachOtherAreAWriteSkew() {
    inspect(List.of(FIRST, List.of(2L, 1L, 0L)));
    assertThat(script.broken()).containsExactly(Promise.SERIALIZABLE);
  }

  @Test
  void aReaderMustNotSeeTheLaterOneAlone() {
    List<Long> later = List.of(2L, 1L, 2L);
    inspect(List.of(later));
    assertThat(script.broken()).isEmpty();
    inspect(List.of(FIRST, later));
    assertThat(script.broken()).containsExactly(Promise.SERIALIZABLE);
  }

  private void inspect(List<List<Long>> rows) {
    script.exchange(new Duty.InspectShift(0), Event.Outcome.DONE, "", Map.of(Event.Step.SAW, rows));
  }
}
