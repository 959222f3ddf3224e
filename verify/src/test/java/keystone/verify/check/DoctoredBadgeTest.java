package keystone.verify.check;

import static keystone.verify.check.Script.row;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.verify.record.Badge;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Promise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The constraint is in force, and serial 0 holds badge 0. */
class DoctoredBadgeTest {
  private static final List<Long> SOUND = row(1, 0, 0);
  private static final List<List<Long>> HOLDER = List.of(row(0, 0));

  private final Script script = new Script();

  @BeforeEach
  void constrain() {
    script.exchange(new Badge.ConstrainBadges(0, true), Outcome.DONE, "", Map.of());
    issue(0);
  }

  @Test
  void aRivalIsRefusedUntilTheConstraintIsDropped() {
    refuse(1);
    inspect(HOLDER, HOLDER, SOUND);
    script.exchange(new Badge.ConstrainBadges(0, false), Outcome.UNKNOWN, "", Map.of());
    issue(2);
    assertThat(script.broken()).isEmpty();
  }

  @Test
  void twoWinners() {
    breaks(() -> issue(1));
  }

  @Test
  void aFreeValueIsRefused() {
    breaks(() -> refuse(Badge.RIVALS));
  }

  @Test
  void aLookupFindsMoreThanAScan() {
    breaks(() -> inspect(List.of(row(0, 0), row(1, 0)), HOLDER, SOUND));
  }

  @Test
  void aHolderIsLost() {
    breaks(() -> inspect(List.of(), List.of(), SOUND));
  }

  @Test
  void anUnknownOutcomeHasMadeADuplicate() {
    script.exchange(new Badge.IssueBadge(1, 0), Outcome.UNKNOWN, "", Map.of());
    List<List<Long>> both = List.of(row(0, 0), row(0, 1));
    breaks(() -> inspect(both, both, SOUND));
  }

  @Test
  void anEntryIsMissing() {
    breaks(() -> inspect(HOLDER, HOLDER, row(1, 1, 0)));
  }

  @Test
  void anEntryIsStray() {
    breaks(() -> inspect(HOLDER, HOLDER, row(1, 0, 1)));
  }

  @Test
  void itsCreationWasAcknowledgedTooSoon() {
    breaks(() -> inspect(HOLDER, HOLDER, row(0, 0, 0)));
  }

  private void breaks(Runnable exchange) {
    exchange.run();
    assertThat(script.broken()).containsExactly(Promise.UNIQUE);
  }

  private void issue(int serial) {
    script.exchange(
        new Badge.IssueBadge(serial, 0), Outcome.DONE, "", Map.of(Step.SAW, List.of(row(serial))));
  }

  private void refuse(int serial) {
    script.exchange(
        new Badge.IssueBadge(serial, 0),
        Outcome.NOT_APPLIED,
        Badge.VIOLATED + ": exists",
        Map.of());
  }

  private void inspect(List<List<Long>> sought, List<List<Long>> scanned, List<Long> entries) {
    script.exchange(
        new Badge.InspectBadges(0, 5, false),
        Outcome.DONE,
        "",
        Map.of(Step.SOUGHT, sought, Step.SCANNED, scanned, Step.ENTRIES, List.of(entries)));
  }
}
