package keystone.proxy.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.Inputs;
import keystone.proxy.management.AdministrativeCalls;
import keystone.proxy.management.AdministrativeCalls.Position;
import keystone.proxy.retry.Replays;
import keystone.query.PreparedStatement;
import keystone.query.graph.Footprint;
import keystone.query.result.Counter;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's statements, with the rows and counters that its client has seen.
 *
 * <p>If they all come out the same at a later snapshot, the client would have sent the same
 * statements had it begun there, so the transaction may commit from there. The rows themselves are
 * compared, not a digest. A transaction that has returned too many is not replayed.
 */
final class History {
  static final long MAX_ROW_BYTES = 256 << 10;

  private record Step(
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      Catalog catalog,
      Inputs.Draws draws,
      List<@Nullable Object[]> rows,
      boolean isCutShort,
      Map<Counter, Long> counters,
      List<?> targets,
      Position callsFrom,
      Position callsTo) {}

  private final AdministrativeCalls calls;
  private final List<Step> steps = new ArrayList<>();
  private List<@Nullable Object[]> unfinishedRows = new ArrayList<>();
  private long rowBytes;
  private int settledEdits;
  private boolean isCutShort;
  private boolean lost;

  History(AdministrativeCalls calls) {
    this.calls = calls;
  }

  /** A statement cannot be resumed, so none may be halfway through its rows. */
  boolean isReplayable() {
    return !lost && unfinishedRows.isEmpty();
  }

  /** The client has seen something that cannot be checked again. */
  void lose() {
    calls.forgetGraphs();
    if (!lost) {
      lost = true;
      steps.clear();
      unfinishedRows.clear();
    }
  }

  /** The client wants no more rows of the current statement, so a replay stops there too. */
  void cutShort() {
    isCutShort = true;
  }

  void addRow(@Nullable Object[] row) {
    if (lost) {
      return;
    }
    unfinishedRows.add(row);
    rowBytes += Footprint.ofRow(row);
    if (rowBytes > MAX_ROW_BYTES) {
      lose();
    }
  }

  void addStatement(
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      Attempt attempt,
      Inputs.Draws draws,
      Summary summary) {
    calls.requireNoneLeftOut();
    if (!lost) {
      List<?> targets = targetsAfter(settledEdits, attempt);
      settledEdits += targets.size();
      steps.add(
          new Step(
              statement,
              parameters,
              startMillis,
              attempt.draftCatalog(),
              draws,
              unfinishedRows,
              isCutShort,
              summary.counters(),
              targets,
              calls.settled(),
              calls.position()));
      unfinishedRows = new ArrayList<>();
    }
    isCutShort = false;
    calls.settle();
  }

  /** Runs every statement again, and throws a retryable error if any comes out differently. */
  void replay(Attempt attempt) {
    Inputs.Draws current = attempt.inputs().draws();
    try {
      replaySteps(attempt);
    } finally {
      attempt.inputs().drawFrom(current);
    }
  }

  private void replaySteps(Attempt attempt) {
    calls.beginReplay();
    int edits = 0;
    for (Step step : steps) {
      ReplayedRows rows = new ReplayedRows(step.rows(), step.isCutShort());
      attempt.inputs().drawFrom(step.draws());
      calls.seek(step.callsFrom(), step.callsTo());
      Summary summary;
      try {
        summary =
            attempt.replay(
                step.statement(), step.parameters(), step.startMillis(), step.catalog(), rows);
      } catch (Transaction.NoMoreRowsWanted _) {
        summary = Summary.EMPTY;
      } catch (KeystoneException e) {
        throw isAboutTheData(e.code()) ? Replays.diverged() : e;
      }
      Replays.requireSame(rows.areAllGiven() && summary.counters().equals(step.counters()));
      Replays.requireSame(targetsAfter(edits, attempt).equals(step.targets()));
      edits += step.targets().size();
      Replays.requireSame(calls.position().equals(step.callsTo()));
    }
    calls.restartStatement();
  }

  /** A replayed schema command must not meet a namesake, or make a constraint in place of a key. */
  private static List<?> targetsAfter(int edits, Attempt attempt) {
    return attempt.changesCatalog() ? attempt.draft().targetsAfter(edits) : List.of();
  }

  /** The statement succeeded before, so such an error only shows that the data has changed. */
  private static boolean isAboutTheData(ErrorCode code) {
    return !code.isTransient()
        && code != ErrorCode.TIMED_OUT
        && code != ErrorCode.TERMINATED
        && code != ErrorCode.INTERNAL;
  }
}
