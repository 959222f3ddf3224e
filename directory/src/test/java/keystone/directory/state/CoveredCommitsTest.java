package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.TransactionId;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A version that is found must be that of a commit which has finished, wherever the log starts. */
final class CoveredCommitsTest {
  private static final long SESSION = 1;
  private static final int[] LABEL = {1};

  private final DirectoryState state = new DirectoryState();
  private final TreeMap<Long, byte[]> log = new TreeMap<>();
  private long session = SESSION;
  private long lastCommit;

  @BeforeEach
  void commitOne() {
    apply(new Command.OpenSession(7, null, Levels.OF_THIS_BUILD));
    lastCommit = commit(1, 0);
    finish(1);
  }

  @AfterEach
  void noShorterLogShowsALaterOne() {
    assertThat(lastFinishedIn(log)).isEqualTo(lastCommit);
    for (long first : log.keySet()) {
      assertThat(lastFinishedIn(log.tailMap(first))).isLessThanOrEqualTo(lastCommit);
    }
  }

  @Test
  void aRepeatedRequestKeepsItsFirstVersion() {
    lastCommit = commit(2, 0);
    commit(2, 0);
    finish(2);
    commit(2, 0);
    finish(2);
  }

  @Test
  void oneThatHasNotFinishedDoesNotCount() {
    commit(2, 0);
  }

  @Test
  void norOneThatAFenceRefused() {
    closeFence();
    commit(2, 0);
    finish(2);
  }

  @Test
  void oneBehindAFenceCountsThoughTheFenceHasGone() {
    lastCommit = commit(2, closeFence());
    finish(2);
    apply(new Command.ExpireSession(SESSION));
  }

  @Test
  void soDoesANewSessionsBeforeAFence() {
    long restart = apply(new Command.ExpireSession(SESSION));
    session = SESSION + 1;
    apply(new Command.OpenSession(8, null, Levels.OF_THIS_BUILD));
    lastCommit = commit(1, 0);
    finish(1);
    closeFence();

    assertThat(lastFinishedIn(log.tailMap(restart))).isEqualTo(lastCommit);
  }

  @Test
  void oneAfterItsSessionExpiredDoesNot() {
    commit(2, 0);
    apply(new Command.ExpireSession(SESSION));
    finish(2);
  }

  @Test
  void norOneThatAPrimaryHadAborted() {
    apply(
        new Command.Change(
            new PartitionRequest.Inquire(0, 1, new TransactionId(SESSION, 2), true)));
    commit(2, 0);
    finish(2);
  }

  @Test
  void allAreFoundHoweverManyFollow() {
    for (long sequence = 2; sequence <= 300; sequence++) {
      lastCommit = commit(sequence, 0);
      finish(sequence);
    }
    assertThat(CoveredCommits.in(log, state).finishedVersions()).hasSize(300);
  }

  /** So once its log is gone, an earlier release's directory cannot show that a write was lost. */
  @Test
  void theRestOfASnapshotIsTheSameAfterACommitAsAfterAnAbort() {
    DirectoryState aborted = DirectoryState.restore(state.snapshot());
    lastCommit = commit(2, 0);
    finish(2);
    aborted.apply(lastCommit, EntryFormat.encode(Level.NEWEST, List.of()));
    aborted.apply(log.lastKey(), log.lastEntry().getValue());

    aborted.recentCommits().forgetThrough(log.lastKey());
    state.recentCommits().forgetThrough(log.lastKey());
    assertThat(aborted.snapshot()).isEqualTo(state.snapshot());
  }

  private long closeFence() {
    return work(List.of(), SequenceSet.EMPTY, List.of(new SessionCommand.CloseFence(LABEL, LABEL)));
  }

  private long commit(long sequence, long fenceVersion) {
    return work(
        List.of(new SessionWork.Commits(fenceVersion, SequenceSet.of(sequence))),
        SequenceSet.EMPTY,
        List.of());
  }

  private void finish(long sequence) {
    work(List.of(), SequenceSet.of(sequence), List.of());
  }

  private long work(
      List<SessionWork.Commits> commits, SequenceSet finished, List<SessionCommand> commands) {
    return apply(new Command.Work(session, new SessionWork(commits, finished, 0, commands)));
  }

  private long apply(Command command) {
    byte[] entry = EntryFormat.encode(Level.NEWEST, List.of(command));
    state.apply(state.version() + 1, entry);
    log.put(state.version(), entry);
    return state.version();
  }

  private long lastFinishedIn(SortedMap<Long, byte[]> covered) {
    return CoveredCommits.in(covered, state).finishedVersions().stream().findFirst().orElse(0L);
  }
}
