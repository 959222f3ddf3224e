package keystone.directory.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import keystone.directory.client.KnownDecisions;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.EntryFormat;
import keystone.model.TransactionId;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.DecisionUpdate;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionWork;
import org.junit.jupiter.api.Test;

/** What the leader sends of the decisions, and what a proxy then holds (R5). */
final class RecentDecisionsTest {
  private static final int SESSIONS = 5;

  /** A proxy's knowledge, as its ticks describe it. */
  private record Known(long version, KnownDecisions decisions) {
    static final Known NOTHING = new Known(0, KnownDecisions.NONE);
  }

  private final DirectoryState state = new DirectoryState();
  private final List<TransactionId> unfinished = new ArrayList<>();
  private RecentDecisions leader = new RecentDecisions(state);
  private long lastSequence;

  RecentDecisionsTest() {
    IntStream.range(0, SESSIONS)
        .forEach(nonce -> apply(new Command.OpenSession(nonce, null, Levels.OF_THIS_BUILD)));
  }

  @Test
  void aProxyHoldsEveryUnfinishedDecisionHoweverLateItAsks() {
    SplittableRandom random = new SplittableRandom(1);
    Known asked = Known.NOTHING;
    Known known = Known.NOTHING;
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(unfinished.size() + 4) < 6) {
        commit(1 + random.nextInt(SESSIONS));
      } else {
        // The oldest is often stuck.
        finish(unfinished.get(Math.max(random.nextInt(unfinished.size()), random.nextInt(2))));
      }
      leader = random.nextInt(200) == 0 ? new RecentDecisions(state) : leader;
      if (random.nextInt(step % 1_000 < 500 ? 2 : 40) == 0) {
        known = new Known(state.version(), known.decisions.with(update(asked)));
        // The other lane's tick may have left before this reply came.
        asked = random.nextBoolean() ? known : asked;
        for (TransactionId id : unfinished) {
          assertThat(known.decisions.commitVersion(id)).isEqualTo(state.sessions().fate(id));
        }
      }
    }
  }

  @Test
  void proxiesAreSentTheSameBytesAndOnlyWhatIsNew() {
    commit(1);
    Known earlier = follow(Known.NOTHING);
    commit(2);
    Known later = follow(earlier);
    commit(3);

    assertThat(update(earlier).runs()).hasSize(2);
    assertThat(update(later).runs()).singleElement().isSameAs(update(earlier).runs().getLast());
  }

  @Test
  void aProxyForgetsWhatIsOlderThanEveryUnfinishedDecision() {
    TransactionId first = commit(1);
    TransactionId second = commit(2);
    Known before = follow(Known.NOTHING);
    finish(first);

    assertThat(update(before).runs()).isEmpty();
    assertThat(follow(before).decisions.commitVersion(first)).isZero();
    assertThat(follow(before).decisions.commitVersion(second)).isPositive();
    assertThat(before.decisions.commitVersion(first)).as("for a running query").isPositive();
  }

  @Test
  void aStuckDecisionDoesNotKeepThoseThatFollowIt() {
    TransactionId stuck = commit(1);
    Known known = Known.NOTHING;
    for (int i = 0; i < 100; i++) {
      TransactionId id = commit(2);
      known = follow(known);
      finish(id);

      assertThat(known.decisions.commitVersion(stuck)).isPositive();
      assertThat(known.decisions.batches()).hasSizeLessThan(12);
    }
    assertThat(update(Known.NOTHING).runs()).hasSize(1);
  }

  private DecisionUpdate update(Known known) {
    return leader.since(known.version, known.decisions.batches().size());
  }

  private Known follow(Known known) {
    return new Known(state.version(), known.decisions.with(update(known)));
  }

  private TransactionId commit(long session) {
    TransactionId id = new TransactionId(session, ++lastSequence);
    unfinished.add(id);
    work(session, List.of(new SessionWork.Commits(0, SequenceSet.of(id.sequence()))));
    return id;
  }

  private void finish(TransactionId id) {
    unfinished.remove(id);
    work(id.session(), List.of(), id.sequence());
  }

  private void work(long session, List<SessionWork.Commits> commits, long... finished) {
    apply(
        new Command.Work(
            session, new SessionWork(commits, SequenceSet.of(finished), 0, List.of())));
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(command)));
    leader.advance();
  }
}
