package keystone.verify.check;

import static keystone.verify.record.Event.Calm.ANSWER_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.verify.record.Claim;
import keystone.verify.record.Event;
import keystone.verify.record.Operation;
import keystone.verify.record.Promise;
import org.junit.jupiter.api.Test;

/** What a cluster with no fault in force may do to a request. */
class DoctoredCalmTest {
  private static final String UNAVAILABLE = "Neo.TransientError.General.DatabaseUnavailable: no";
  private static final String CONFLICT = "Neo.TransientError.Transaction.Outdated: lost";
  private static final String NOT_IMPORTED = "NotImported: Nothing was loaded.";
  private static final Operation READ =
      new Operation.Read(List.of(0), Operation.Read.Form.AUTO_COMMIT);

  private final Script script = new Script();

  @Test
  void aRetryableErrorIsAnOutage() {
    calmFor(1);
    fail(script.send(READ), UNAVAILABLE);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  @Test
  void onlyARivalMayMakeATransactionLose() {
    calmFor(1);
    long loser = script.send(claim(0, Claim.Order.COUNT_FIRST));
    long lone = script.send(claim(Claim.PER_BOOK, Claim.Order.COUNT_FIRST));
    script.send(claim(1, Claim.Order.ONE_STATEMENT));
    fail(loser, CONFLICT);
    assertThat(script.broken()).isEmpty();
    fail(lone, CONFLICT);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  @Test
  void aPlannedRestartAllowsAConflictButNoOtherRefusal() {
    script.checker.accept(new Event.OnlyPlanned());
    script.send(claim(0, Claim.Order.ONE_STATEMENT));
    fail(script.send(claim(1, Claim.Order.COUNT_FIRST)), CONFLICT);
    assertThat(script.broken()).isEmpty();
    fail(script.send(new Operation.Turn(0)), UNAVAILABLE);
    assertThat(script.broken()).containsExactly(Promise.SEAMLESS);
  }

  @Test
  void aLoneStatementMustBeReplayed() {
    calmFor(1);
    script.send(claim(0, Claim.Order.COUNT_FIRST));
    fail(script.send(claim(1, Claim.Order.ONE_STATEMENT)), CONFLICT);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  @Test
  void anImportMayFailOnlyIfItIsKilledOrItsLotIsDropped() {
    calmFor(1);
    fail(script.send(new Operation.Import(0, 500)), NOT_IMPORTED);
    long robbed = script.send(new Operation.Import(1, 0));
    script.exchange(new Operation.DropLot(1), Event.Outcome.DONE, "", Map.of());
    fail(robbed, NOT_IMPORTED);
    assertThat(script.broken()).isEmpty();
    fail(script.send(new Operation.Import(2, 0)), NOT_IMPORTED);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  @Test
  void aScanMayNotHang() {
    script.send(new Operation.Census());
    calmFor(ANSWER_SECONDS + 1);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  @Test
  void aRequestThatMeetsAFaultMayFail() {
    long before = script.send(READ);
    calmFor(1);
    fail(before, UNAVAILABLE);
    long after = script.send(READ);
    calmFor(ANSWER_SECONDS);
    script.checker.accept(new Event.CalmEnded());
    calmFor(ANSWER_SECONDS);
    fail(after, UNAVAILABLE);
    assertThat(script.broken()).isEmpty();
  }

  @Test
  void aRequestMayNotHangThoughItWasSentDuringAFault() {
    script.send(READ);
    calmFor(ANSWER_SECONDS);
    assertThat(script.broken()).isEmpty();
    calmFor(1);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  @Test
  void aLongReadIsAlsoAllowedItsOwnWait() {
    script.send(new Operation.Audit(Operation.Audit.Way.HELD, List.of(0), List.of(0), 30));
    calmFor(ANSWER_SECONDS + 30);
    assertThat(script.broken()).isEmpty();
    calmFor(1);
    assertThat(script.broken()).containsExactly(Promise.AVAILABLE);
  }

  private static Claim claim(long serial, Claim.Order order) {
    return new Claim(serial, Claim.Count.SCAN, Claim.Lock.SET, order);
  }

  private void calmFor(int marks) {
    for (int i = 0; i < marks; i++) {
      script.checker.accept(new Event.Calm());
    }
  }

  private void fail(long id, String error) {
    script.checker.accept(Event.Reply.notApplied(id, error));
  }
}
