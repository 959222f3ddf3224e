package keystone.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Gauges;
import keystone.verify.record.Gauges.Dial;
import keystone.verify.record.Operation;
import keystone.verify.record.Operation.Audit;
import keystone.verify.record.Promise;
import keystone.verify.record.Write.Kind;
import org.junit.jupiter.api.Test;

class DoctoredGaugeTest {
  private final Script script = new Script();

  @Test
  void anUnknownTurnMayAppearLate() {
    turn(Outcome.DONE, 1);
    turn(Outcome.UNKNOWN, 2);
    read(rows(1, Dial.values()));
    read(rows(2, Dial.values()));
    assertThat(script.broken()).isEmpty();
  }

  @Test
  void aStaleBank() {
    turn(Outcome.DONE, 1);
    read(rows(0, Dial.values()));
    assertThat(script.broken()).containsExactly(Promise.VALUES);
  }

  @Test
  void oneStaleProperty() {
    turn(Outcome.DONE, 1);
    List<List<Long>> rows = rows(1, Dial.INTEGER, Dial.FLOAT, Dial.SOMETIMES);
    rows.addAll(rows(0, Dial.BOOLEAN));
    read(rows);
    assertThat(script.broken()).containsExactly(Promise.VALUES);
  }

  @Test
  void aRefusedTurnIsSeen() {
    turn(Outcome.NOT_APPLIED, 1);
    read(rows(1, Dial.values()));
    assertThat(script.broken()).containsExactly(Promise.VALUES);
  }

  @Test
  void aLostTurn() {
    turn(Outcome.DONE, 1);
    turn(Outcome.DONE, 1);
    assertThat(script.broken()).containsExactly(Promise.NO_LOST_UPDATE);
  }

  @Test
  void aLongReadMovesOn() {
    script.exchange(
        new Audit(Audit.Way.HELD, List.of(), List.of(0), 20),
        Outcome.DONE,
        "",
        Map.of(Step.GAUGES, rows(0, Dial.values()), Step.GAUGES_AFTER, rows(1, Dial.values())));
    assertThat(script.broken()).containsExactly(Promise.LONG_READ);
  }

  @Test
  void aBackupLacksAnAcknowledgedWrite() {
    script.done(Kind.STAMP, 0, 1, 0, 0);
    script.exchange(
        new Audit(Audit.Way.RESTORED, List.of(0), List.of(), 0),
        Outcome.DONE,
        "",
        Map.of(Step.VIEW, script.view(0)));
    assertThat(script.broken()).containsExactly(Promise.DURABLE);
  }

  private void turn(Outcome outcome, long turn) {
    script.exchange(
        new Operation.Turn(0), outcome, "", Map.of(Step.GAUGES, rows(turn, Dial.INTEGER)));
  }

  private void read(List<List<Long>> rows) {
    Audit audit = new Audit(Audit.Way.AT_ONCE, List.of(), List.of(0), 0);
    script.exchange(audit, Outcome.DONE, "", Map.of(Step.GAUGES, rows));
  }

  private static List<List<Long>> rows(long turn, Dial... dials) {
    List<List<Long>> rows = new ArrayList<>();
    for (Dial dial : dials) {
      Gauges.keys(List.of(0)).forEach(key -> rows.addAll(GaugeCheck.rowsOf(dial, key, turn)));
    }
    return rows;
  }
}
