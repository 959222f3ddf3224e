package keystone.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Operation;
import keystone.verify.record.Promise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leases 0 to 3 exist. A cutoff of 1 has been acknowledged, and one of 3 may have been made. */
class DoctoredLeaseTest {
  private final Script script = new Script();

  @BeforeEach
  void lease() {
    for (int serial = 0; serial < 4; serial++) {
      script.exchange(new Operation.Lease(serial), Outcome.DONE, "", Map.of());
    }
    script.exchange(new Operation.Expire(1), Outcome.DONE, "", Map.of());
    script.exchange(new Operation.Expire(3), Outcome.UNKNOWN, "", Map.of());
    script.exchange(new Operation.Expire(4), Outcome.NOT_APPLIED, "", Map.of());
  }

  @Test
  void eitherCutoffMayShow() {
    read(rows(1, 2, 3));
    read(rows(3));
    assertThat(script.broken()).isEmpty();
  }

  @Test
  void late() {
    breaks(rows(0, 1, 2, 3));
  }

  @Test
  void early() {
    breaks(rows());
  }

  @Test
  void twoCutoffsAtOnce() {
    breaks(rows(1, 3));
  }

  @Test
  void oneHalfOutlivesTheOther() {
    List<List<Long>> rows = rows(3);
    rows.add(Script.row(1, 2));
    breaks(rows);
  }

  @Test
  void aDegreeCountsWhatHasExpired() {
    List<List<Long>> rows = rows(3);
    rows.set(rows.size() - 1, Script.row(3, 4));
    breaks(rows);
  }

  private void breaks(List<List<Long>> rows) {
    read(rows);
    assertThat(script.broken()).containsExactly(Promise.EXPIRY);
  }

  private void read(List<List<Long>> rows) {
    script.exchange(new Operation.ListLeases(), Outcome.DONE, "", Map.of(Step.LEASES, rows));
  }

  private static List<List<Long>> rows(long... serials) {
    List<List<Long>> rows = new ArrayList<>();
    for (long serial : serials) {
      for (int way = 0; way < 3; way++) {
        rows.add(Script.row(way, serial));
      }
    }
    rows.add(Script.row(3, serials.length));
    return rows;
  }
}
