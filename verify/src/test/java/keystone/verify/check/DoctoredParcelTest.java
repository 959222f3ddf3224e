package keystone.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import keystone.verify.record.Event;
import keystone.verify.record.Parcel;
import keystone.verify.record.Promise;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoctoredParcelTest {
  @ParameterizedTest
  @CsvSource({
    "HELD, DONE, 1, true",
    "HELD, DONE, 0, false",
    "MIXED, DONE, 2, false",
    "MIXED, UNKNOWN, 0, true",
    "MIXED, UNKNOWN, 1, true",
    "MIXED, NOT_APPLIED, 1, false",
    "TAKEN_BACK, DONE, 0, true",
    "TAKEN_BACK, DONE, 1, false"
  })
  void aParcelIsFoundAsItsSenderWasTold(
      Parcel.Way way, Event.Outcome outcome, int found, boolean sound) {
    Script script = new Script();
    script.exchange(new Parcel.SendParcel(7, 0, way), outcome, "", Map.of());
    script.exchange(
        new Parcel.TraceParcels(6, 8),
        Event.Outcome.DONE,
        "",
        Map.of(Event.Step.SOUGHT, Collections.nCopies(found, Script.row(7))));
    assertThat(script.broken()).isEqualTo(sound ? Set.of() : Set.of(Promise.CATALOG));
  }
}
