package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionWork;
import org.junit.jupiter.api.Test;

/** Primaries may already have been told that an expired session's transactions are dead (T3). */
final class ExpiredSessionTest {
  private static final long SESSION = 1;

  private final DirectoryState state = new DirectoryState();

  @Test
  void aCommitThatIsLoggedAfterTheExpiryIsIgnored() {
    apply(new Command.OpenSession(7, null, Levels.OF_THIS_BUILD));
    assertThat(commit(1)).isEqualTo(state.version());

    apply(new Command.ExpireSession(SESSION));
    assertThat(commit(2)).isZero();
  }

  /** Returns the commit version, or 0. */
  private long commit(long sequence) {
    SessionWork.Commits commits = new SessionWork.Commits(0, SequenceSet.of(new long[] {sequence}));
    apply(
        new Command.Work(
            SESSION, new SessionWork(List.of(commits), SequenceSet.EMPTY, 0, List.of())));
    return state.sessions().decisions().commitVersion(new TransactionId(SESSION, sequence));
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(command)));
  }
}
