package keystone.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.verify.record.Claim;
import keystone.verify.record.Event;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Promise;
import org.junit.jupiter.api.Test;

class DoctoredClaimTest {
  private final Script script = new Script();
  private long serials;

  @Test
  void claimsMayBeAcknowledgedOutOfOrderAndAnUnknownOneMayCount() {
    long first = send();
    long second = send();
    end(second, Outcome.DONE, 1);
    end(first, Outcome.DONE, 0);
    end(send(), Outcome.UNKNOWN, 2);
    end(send(), Outcome.DONE, 3);
    assertThat(script.broken()).isEmpty();
  }

  @Test
  void twoClaimsSawTheSameCount() {
    long first = send();
    end(send(), Outcome.DONE, 0);
    end(first, Outcome.DONE, 0);
    assertThat(script.broken()).containsExactly(Promise.NO_LOST_UPDATE);
  }

  @Test
  void aClaimCountedARefusedOne() {
    end(send(), Outcome.NOT_APPLIED, 0);
    end(send(), Outcome.DONE, 1);
    assertThat(script.broken()).containsExactly(Promise.WHOLE);
  }

  private long send() {
    return script.send(
        new Claim(serials++, Claim.Count.SCAN, Claim.Lock.REMOVE, Claim.Order.COUNT_FIRST));
  }

  private void end(long request, Outcome outcome, long saw) {
    script.checker.accept(
        new Event.Reply(request, outcome, "", Map.of(Step.SAW, List.of(List.of(saw)))));
  }
}
