package keystone.verify.check;

import static keystone.verify.record.Event.Calm.ANSWER_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.verify.record.Event;
import keystone.verify.record.Operation;
import keystone.verify.record.Promise;
import org.junit.jupiter.api.Test;

/** What a cluster with no fault in force may do to a request. */
class DoctoredCalmTest {
  private static final String UNAVAILABLE = "Neo.TransientError.General.DatabaseUnavailable: no";
  private static final String CONFLICT = "Neo.TransientError.Transaction.Outdated: lost";
  private static final Operation READ =
      new Operation.Read(List.of(0), Operation.Read.Form.AUTO_COMMIT);

  private final Script script = new Script();

  @Test
  void aRetryableErrorIsAnOutage() {
    calmFor(1);
    fail(script.send(new Operation.Turn(0)), CONFLICT);
    assertThat(script.broken()).isEmpty();
    fail(script.send(READ), UNAVAILABLE);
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

  private void calmFor(int marks) {
    for (int i = 0; i < marks; i++) {
      script.checker.accept(new Event.Calm());
    }
  }

  private void fail(long id, String error) {
    script.checker.accept(Event.Reply.notApplied(id, error));
  }
}
