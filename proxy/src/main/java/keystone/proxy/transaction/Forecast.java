package keystone.proxy.transaction;

import keystone.query.PreparedStatement.Kind;

/**
 * Guesses whether a transaction's first statement will be its only one. If so, it is worth running
 * as a {@link Speculation}, or preparing before the client asks to commit.
 */
final class Forecast {
  private static final int NO_HABIT = -1;

  private final StatementHabits habits;

  // The first statement's entry among the habits.
  private int habit = NO_HABIT;
  private int statementCount;
  private boolean alone;

  Forecast(StatementHabits habits) {
    this.habits = habits;
  }

  void beginStatement(String text, Kind kind, boolean autoCommit) {
    if (++statementCount > 1 || kind == Kind.SCHEMA || kind == Kind.ADMINISTRATIVE) {
      alone = false;
      if (habit != NO_HABIT) {
        habits.noteAlone(habit, false);
      }
    } else {
      habit = StatementHabits.entryOf(text);
      alone = autoCommit || habits.comesAlone(habit);
    }
  }

  /** Whether the current statement is expected to be the only one. */
  boolean isAlone() {
    return alone;
  }

  /** Ask once for each statement that writes. */
  boolean trySpeculativeWrite() {
    return alone && habits.trySpeculativeWrite(habit);
  }

  void noteSpeculativeWrite(boolean worked) {
    habits.noteSpeculativeWrite(habit, worked);
  }

  void noteCommit() {
    if (habit != NO_HABIT && statementCount == 1) {
      habits.noteAlone(habit, true);
    }
  }
}
