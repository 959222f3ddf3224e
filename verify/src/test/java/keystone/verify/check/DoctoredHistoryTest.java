package keystone.verify.check;

import static keystone.verify.check.Script.row;
import static keystone.verify.record.Event.Outcome.DONE;
import static keystone.verify.record.Event.Outcome.NOT_APPLIED;
import static keystone.verify.record.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.verify.record.Event;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Layout;
import keystone.verify.record.Operation;
import keystone.verify.record.Promise;
import keystone.verify.record.Write;
import keystone.verify.record.Write.Kind;
import org.junit.jupiter.api.Test;

/** Histories in which each answer looks right alone, but cannot stand beside the others. */
class DoctoredHistoryTest {
  private static final Operation READ =
      new Operation.Read(List.of(0), Operation.Read.Form.AUTO_COMMIT);

  private final Script script = new Script();

  @Test
  void anUnknownOutcomeMayApplyLateOrNever() {
    int late = link(UNKNOWN);
    link(UNKNOWN);
    script.read(script.view(0));
    script.read(script.view(0, late));
    breaks();
  }

  @Test
  void aReadMayMissAWriteThatOverlapsIt() {
    long read = script.send(READ);
    link(DONE);
    answer(read, 0);
    breaks();
  }

  @Test
  void aLostWrite() {
    link(DONE);
    script.read(script.view(0));
    breaks(Promise.DURABLE);
  }

  @Test
  void aWriteThatIsSeenAndThenIsNot() {
    script.read(script.view(0, link(UNKNOWN)));
    script.read(script.view(0));
    breaks(Promise.MONOTONIC);
  }

  @Test
  void aLongFork() {
    long first = script.send(READ);
    long second = script.send(READ);
    int a = link(UNKNOWN);
    int b = link(UNKNOWN);
    answer(first, 0, a);
    answer(second, 0, b);
    breaks(Promise.ONE_ORDER);
  }

  @Test
  void aLaterWriteWithoutAnEarlierOne() {
    long read = script.send(READ);
    link(DONE);
    answer(read, 0, link(DONE));
    breaks(Promise.ONE_ORDER);
  }

  @Test
  void aRefusedWriteThatApplied() {
    script.read(script.view(0, link(NOT_APPLIED)));
    breaks(Promise.REFUSED);
  }

  @Test
  void aDirtyRead() {
    Write write = script.next(Kind.LINK, 0, 1, 0, 0, 0);
    long request = script.send(write);
    script.read(script.view(0, write.number()));
    script.checker.accept(new Event.Reply(request, NOT_APPLIED, "", Map.of()));
    breaks(Promise.REFUSED);
  }

  @Test
  void aKeyedWriteThatAppliesTwice() {
    Write write = script.next(Kind.LINK, 0, 1, 0, 0, 0);
    var saw = Map.of(Step.SAW, List.of(row(0, 0)));
    script.exchange(write, UNKNOWN, "", Map.of());
    script.exchange(new Operation.Repeat(write), DONE, "", saw);
    breaks();
    script.exchange(new Operation.Repeat(write), DONE, "", saw);
    breaks(Promise.IDEMPOTENT);
  }

  @Test
  void aWriteSaidToBeAlreadyAppliedThatIsNot() {
    Write write = script.next(Kind.LINK, 0, 1, 0, 0, 0);
    String error = "Neo.ClientError.Transaction.AlreadyApplied: yes";
    script.exchange(write, UNKNOWN, "", Map.of());
    script.exchange(new Operation.Repeat(write), UNKNOWN, error, Map.of());
    script.read(script.view(0));
    breaks(Promise.DURABLE);
  }

  @Test
  void aLostUpdate() {
    script.done(Kind.APPEND, 0, 0, 0, 1, 1);
    script.done(Kind.APPEND, 0, 0, 0, 1, 1);
    script.read(script.view(0, 1, 2));
    breaks(Promise.NO_LOST_UPDATE);
  }

  @Test
  void anEdgeDeletedWithoutSeeingItsLastChange() {
    int edge = link(DONE);
    script.done(Kind.REVISE, 0, 0, edge, 1);
    script.done(Kind.UNLINK, 0, 0, edge, 0);
    script.read(script.view(0, 1, 2, 3));
    breaks(Promise.NO_LOST_UPDATE);
  }

  @Test
  void aVertexMergedTwice() {
    script.done(Kind.ARRIVE, 4, 4, 0, 1);
    script.done(Kind.ARRIVE, 4, 4, 0, 2);
    script.read(script.view(0, 1, 2));
    breaks(Promise.UNIQUE_MERGE);
  }

  @Test
  void anEdgeMergedTwice() {
    script.done(Kind.PAIR, 2, 3, 0, 1);
    script.done(Kind.PAIR, 2, 3, 0, 2);
    script.read(script.view(0, 1, 2));
    breaks(Promise.UNIQUE_MERGE);
  }

  @Test
  void aTransactionThatMissesItsOwnWrite() {
    Write write = script.next(Kind.LINK, 0, 1, 0, 0, 0);
    var before = script.view(0);
    var saw = List.of(row(0, 0));
    script.exchange(
        write, DONE, "", Map.of(Step.VIEW, before, Step.SAW, saw, Step.VIEW_AFTER, before));
    breaks(Promise.OWN_WRITES);
  }

  @Test
  void aWriteThatFindsNothingWhereAnEdgeIs() {
    Write write = script.next(Kind.UNLINK, 0, 0, link(DONE), 0);
    script.exchange(write, DONE, "", Map.of(Step.SAW, List.of()));
    breaks(Promise.WHOLE);
  }

  @Test
  void aShortCensus() {
    script.exchange(
        new Operation.Census(), DONE, "", Map.of(Step.SOUGHT, List.of(), Step.SCANNED, List.of()));
    breaks(Promise.WHOLE);
  }

  @Test
  void anIndexThatMissesAnEntry() {
    script.exchange(
        new Operation.Lookup(1, false, false),
        DONE,
        "",
        Map.of(Step.SOUGHT, List.of(), Step.SCANNED, List.of(row(0, 0))));
    breaks(Promise.INDEX);
  }

  @Test
  void aFinishedGroupThatChanges() {
    for (int i = 1; i < Layout.WRITES_PER_GROUP; i++) {
      link(NOT_APPLIED);
    }
    script.read(script.view(0));
    script.read(script.view(0));
    breaks();
    script.read(script.view());
    breaks(Promise.AT_REST);
  }

  @Test
  void anErrorThatIsNeitherRetryableNorUnknown() {
    script.exchange(READ, NOT_APPLIED, "Neo.TransientError.General.Busy: later", Map.of());
    breaks();
    script.exchange(READ, UNKNOWN, "Neo.DatabaseError.General.UnknownError: oops", Map.of());
    breaks(Promise.ERRORS);
  }

  @Test
  void aCrashAndAStall() {
    script.checker.accept(new Event.Observation(Promise.NO_CRASH, false, "storage-0"));
    script.checker.accept(new Event.Observation(Promise.PROGRESS, false, "no writes"));
    breaks(Promise.NO_CRASH, Promise.PROGRESS);
  }

  @Test
  void aGroupThatWasNotReadBack() {
    script.read(script.view(0));
    script.checker.accept(new Event.ReadBack());
    script.checker.finish();
    breaks(Promise.COVERAGE);
  }

  private int link(Outcome outcome) {
    return script.write(outcome, Kind.LINK, 0, 1, 0, 0, 0);
  }

  private void answer(long request, int... writes) {
    script.checker.accept(
        new Event.Reply(request, DONE, "", Map.of(Step.VIEW, script.view(writes))));
  }

  private void breaks(Promise... promises) {
    assertThat(script.broken()).containsExactlyInAnyOrder(promises);
  }
}
