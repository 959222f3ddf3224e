package keystone.proxy.transaction;

import keystone.proxy.attempt.Attempt;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.read.SpeculativeRead;
import keystone.proxy.retry.RetryPolicy;

/**
 * Where a transaction stands. Each phase holds what exists in it, and nothing else. What the
 * transaction holds against rivals can outlast an attempt, so that is its {@link Stake}.
 *
 * <pre>
 * From                 To             When
 * Idle, Retrying       Asking         a statement or a commit needs a version
 * Idle, Retrying       Running        it has opened its checkpoint
 * Retrying, Running    Running        its group runs it, or runs it again (W40)
 * Asking               Running        the version has come
 * Asking               ReadingEarly   the first statement reads without waiting for it (T7)
 * Asking               WritingEarly   the first statement writes without waiting for it (W11)
 * ReadingEarly         Running        a second statement or a commit has validated it
 * WritingEarly         Asking         it is unconfirmed, or a second statement follows
 * any with an attempt  Idle           the attempt has failed
 * Idle                 Retrying       the pause after that failure is over
 * any with an attempt  Released       the transaction has committed, or been terminated
 * any                  Closed         its client is done with it
 * </pre>
 */
sealed interface Phase {
  /** Lets go of what it holds. It never blocks, but other fibers may run inside it. */
  default void letGo() {}

  /** The phase that follows {@link #letGo}. */
  default Phase released() {
    return Idle.INSTANCE;
  }

  /** It has no version, and has asked for none. */
  record Idle() implements Phase {
    static final Idle INSTANCE = new Idle();
  }

  /** The same, with the policy that knows why its attempts have failed. */
  record Retrying(RetryPolicy retries) implements Phase {}

  /** Its next attempt will run at the version that this request brings. */
  record Asking(DirectoryAccess.Request request) implements Phase {
    @Override
    public void letGo() {
      request.cancel();
    }
  }

  /** The phases that have an attempt. */
  sealed interface Begun extends Phase {
    Attempt attempt();

    @Override
    default void letGo() {
      attempt().release();
    }

    @Override
    default Phase released() {
      return new Released(attempt());
    }

    /** The phase that follows if only the attempt is released. */
    default Phase withoutAttempt() {
      return Idle.INSTANCE;
    }
  }

  /** Any statement, and the commit, may build on its attempt. */
  record Running(Attempt attempt) implements Begun {}

  /** Nothing may build on its attempt until the read, which has the request, is validated. */
  record ReadingEarly(Attempt attempt, SpeculativeRead read) implements Begun {}

  /** Only the commit may build on its attempt. Any other needs the version that is on request. */
  record WritingEarly(Attempt attempt, DirectoryAccess.Request request) implements Begun {
    @Override
    public void letGo() {
      request.cancel();
      attempt.release();
    }

    @Override
    public Phase withoutAttempt() {
      return new Asking(request);
    }
  }

  /** Nothing may build on its attempt, which a fiber that has yet to notice may still charge. */
  record Released(Attempt attempt) implements Begun {}

  record Closed() implements Phase {
    static final Closed INSTANCE = new Closed();

    @Override
    public Phase released() {
      return this;
    }
  }
}
