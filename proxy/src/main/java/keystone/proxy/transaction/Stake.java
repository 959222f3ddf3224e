package keystone.proxy.transaction;

import keystone.proxy.attempt.Attempt;
import keystone.proxy.locks.LockEscalation;

/** What a transaction holds against its rivals, through all of its attempts. */
sealed interface Stake {
  default void beginStatement() {}

  /** Comes before any wait for the client. */
  default void expectClient() {}

  /** Comes before a new attempt's first read. */
  default void guide(Attempt fresh) {}

  /** Gives up its turn and its locks on rows. */
  default void giveWay() {}

  /** A statement or a commit has ended, in whatever way. */
  default void endStep() {}

  default void abortWrites() {}

  default void close() {}

  /** Until it first prepares, commits or loses a conflict. A read never pays for more. */
  record None() implements Stake {
    static final None INSTANCE = new None();
  }

  record Held(LockEscalation locks, Overtaking overtaking) implements Stake {
    @Override
    public void beginStatement() {
      locks.pending().outdate();
    }

    @Override
    public void expectClient() {
      locks.pending().startExpiry();
    }

    @Override
    public void guide(Attempt fresh) {
      overtaking.guide(fresh);
    }

    @Override
    public void giveWay() {
      locks.endStep();
    }

    @Override
    public void endStep() {
      giveWay();
      overtaking.endStep();
    }

    @Override
    public void abortWrites() {
      locks.pending().abort();
    }

    @Override
    public void close() {
      locks.close();
    }
  }
}
