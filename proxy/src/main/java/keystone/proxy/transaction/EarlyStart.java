package keystone.proxy.transaction;

import java.util.function.BiFunction;
import java.util.function.Function;
import keystone.model.KeystoneException;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.Unconfirmed;
import keystone.query.PreparedStatement.Kind;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Runs a first statement that is expected to be its transaction's only one without waiting for its
 * version: as an early read (T7), or a short write (W11). Any other runs at a confirmed version.
 */
final class EarlyStart {

  private static final int NO_HABIT = -1;

  private final Lane lane;
  private final AttemptSeries attempts;
  // The first statement's entry among the lane's habits.
  private int habit = NO_HABIT;
  private int statementCount;
  private boolean startsEarly;

  EarlyStart(Lane lane, AttemptSeries attempts) {
    this.lane = lane;
    this.attempts = attempts;
  }

  /** Returns whether the statement is expected to be the transaction's only one. */
  boolean beginStatement(String text, Kind kind, boolean autoCommit) {
    attempts.outdate();
    if (++statementCount > 1 || kind == Kind.SCHEMA || kind == Kind.ADMINISTRATIVE) {
      if (habit != NO_HABIT) {
        lane.habits.noteAlone(habit, false);
      }
      return false;
    }
    habit = StatementHabits.entryOf(text);
    boolean alone = autoCommit || lane.habits.comesAlone(habit);
    startsEarly =
        alone
            && (kind == Kind.READ
                ? !attempts.hasIdempotencyKey()
                : lane.habits.takeShortWay(habit));
    return alone;
  }

  void noteCommit() {
    if (habit != NO_HABIT && statementCount == 1) {
      lane.habits.noteAlone(habit, true);
    }
  }

  /** Runs a statement that writes no data. If it starts early, its rows wait to be confirmed. */
  Summary read(BiFunction<Attempt, RowSink, Summary> body, RowSink sink) {
    Snapshot known = start();
    if (known == null || attempts.requestSnapshot().hasArrived()) {
      return body.apply(attempts.current(), sink);
    }
    Attempt early = attempts.beginEarlyRead(known);
    HeldRows rows = new HeldRows(sink, early, false);
    try {
      Summary summary = body.apply(early, rows);
      confirm(early, rows);
      return summary;
    } catch (RuntimeException e) {
      // It may only come of data or rights that are out of date.
      if (!(e instanceof KeystoneException failure && failure.code().isTransient())) {
        confirm(early, rows);
      }
      throw e;
    }
  }

  /** Runs a statement that writes. If it is short, it is then prepared, and confirmed. */
  <T> T write(Function<Attempt, T> body) {
    Snapshot known = start();
    if (known == null) {
      return body.apply(attempts.current());
    }
    DirectoryAccess.Request confirmation = attempts.requestSnapshot();
    boolean confirmed = false;
    try {
      Attempt early = attempts.beginShortWrite(known);
      T result = body.apply(early);
      confirmed = attempts.prepareWrites(early) && early.suitsCatalogOf(confirmation.await());
      if (!confirmed) {
        throw new Unconfirmed();
      }
      attempts.confirmedAt(confirmation.await().version());
      return result;
    } catch (KeystoneException e) {
      // It may only come of a wrong guess, or of data or rights that are out of date.
      throw e.code().isTransient() ? e : new Unconfirmed();
    } finally {
      lane.habits.noteShortWay(habit, confirmed);
    }
  }

  /**
   * Asks for the version, and returns the newest known one if the statement should start without
   * waiting for it. That is tried once.
   */
  private @Nullable Snapshot start() {
    if (!startsEarly) {
      return null;
    }
    startsEarly = false;
    attempts.requestSnapshot();
    attempts.meter.start();
    Snapshot known = lane.directory.newestKnown();
    if (known == null) {
      attempts.meter.stop();
    }
    return known;
  }

  private void confirm(Attempt early, HeldRows rows) {
    early.view().confirm();
    attempts.confirmedAt(early.view().oldestVersion());
    rows.deliver();
  }
}
