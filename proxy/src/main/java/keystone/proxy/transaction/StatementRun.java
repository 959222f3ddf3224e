package keystone.proxy.transaction;

import java.util.Map;
import java.util.function.Supplier;
import keystone.model.KeystoneException;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.SpeculativeWrite;
import keystone.proxy.read.Speculation;
import keystone.proxy.retry.Conflict;
import keystone.query.PreparedStatement;
import keystone.query.PreparedStatement.Kind;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** One statement on its way through a transaction's attempts. Each {@link #get} is one try. */
final class StatementRun implements Supplier<Summary> {
  private final AttemptSeries attempts;
  private final Forecast forecast;
  private final PreparedStatement statement;
  private final Map<String, @Nullable Object> parameters;
  private final long startMillis;
  private final ResultBuffer rows;
  private final @Nullable TransactionCommit commit;
  private final boolean writes;

  /** Only the first try does. */
  private boolean speculates;

  /** In its latest whole run. */
  private boolean hasReadOnlyRows;

  /** Null until it has lost a conflict. */
  private @Nullable CombinedRun combined;

  /** Takes the commit that is part of each try, for an auto-commit statement that writes. */
  StatementRun(
      AttemptSeries attempts,
      Forecast forecast,
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      ResultBuffer rows,
      @Nullable TransactionCommit commit) {
    this.attempts = attempts;
    this.forecast = forecast;
    this.statement = statement;
    this.parameters = parameters;
    this.startMillis = startMillis;
    this.rows = rows;
    this.commit = commit;
    this.writes = writes(statement);
    this.speculates =
        writes
            ? forecast.trySpeculativeWrite()
            : forecast.isAlone() && !statement.runsInBatches() && !attempts.key.isGiven();
  }

  /** Whether it may leave its transaction something to commit. */
  static boolean writes(PreparedStatement statement) {
    return statement.kind() != Kind.READ && !statement.runsInBatches();
  }

  @Override
  public Summary get() {
    if (commit == null) {
      return run();
    }
    if (combined != null) {
      if (combined.isDue()) {
        return combined.runAndCommit();
      }
      combined.escalateIfLeft();
    }
    try {
      Summary summary = run();
      commit.publish();
      return summary;
    } catch (KeystoneException e) {
      throw commit.deletes().blame(e);
    }
  }

  /** Whether its next try, after this loss, shares a commit with the others that wait (W40). */
  boolean tryToCombine(Conflict conflict, long ranNanos) {
    if (commit == null || statement.isCommand() || !hasReadOnlyRows) {
      return false;
    }
    combined = combined == null ? new CombinedRun(attempts, this::runOn) : combined;
    return combined.tryToJoin(conflict, ranNanos);
  }

  private Summary run() {
    Speculation speculation = speculates ? attempts.speculate(writes) : null;
    speculates = false;
    return speculation == null ? runOn(attempts.current()) : runSpeculatively(speculation);
  }

  private Summary runSpeculatively(Speculation speculation) {
    try {
      Summary summary = runOn(attempts.earlyAttempt());
      validate(speculation);
      return summary;
    } catch (RuntimeException e) {
      // It may only come of a wrong guess, or of data or rights that are out of date.
      if (!(e instanceof KeystoneException failure && failure.code().isTransient())) {
        validate(speculation);
      }
      throw e;
    } finally {
      if (writes) {
        forecast.noteSpeculativeWrite(speculation.state() == Speculation.State.VALID_ALONE);
      }
    }
  }

  private void validate(Speculation speculation) {
    attempts.noteVersion(speculation.validateAlone());
    if (!writes) {
      rows.deliver();
    }
  }

  private Summary runOn(Attempt attempt) {
    rows.restart(attempt);
    long locksBefore = attempt.writes().lockCount();
    attempts.meter.start();
    Summary summary = attempt.run(statement, parameters, startMillis, rows);
    hasReadOnlyRows = attempt.reads().hasReadOnlyRows();
    if (attempt.speculation() instanceof SpeculativeWrite write) {
      if (attempts.prepareWrites(attempt)) {
        write.notePrepared(attempt.writes());
      }
    } else if (writes
        && commit == null
        && (forecast.isAlone() || attempt.writes().lockCount() > locksBefore)
        && attempts.mayPrepareEarly()) {
      // Before the client is answered, so that a conflict costs a wait and not an error (W12).
      attempts.prepareWrites(attempt);
    }
    return summary;
  }
}
