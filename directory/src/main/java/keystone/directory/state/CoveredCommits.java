package keystone.directory.state;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import keystone.model.catalog.LabelMarks;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;

/**
 * Finds the last commits in the entries that an earlier release's snapshot covers. Such a snapshot
 * does not record them, but a member's newest log file still has those entries (P7).
 *
 * <p>The state that they were applied to is gone, and a version that is too high would keep a sound
 * cluster down. So a request to commit counts only if nothing can have had it ignored.
 */
public final class CoveredCommits {
  private static final int FIRST_FORMAT_WITH_THE_VERSION = 3;

  /** What the entries so far show of one session. */
  private static final class Seen {
    final Map<Long, SequenceSet> unfinishedByVersion = new HashMap<>();

    /** A later request for one of these is a repeat, or comes too late. */
    SequenceSet known = SequenceSet.EMPTY;

    /** Until then, a request may repeat one from before the first entry. */
    boolean heardFrom;

    /** Its transactions were planned at this version or later. */
    long openedVersion;

    boolean expired;
  }

  private final DirectoryState after;
  private final Map<Long, Seen> sessions = new HashMap<>();

  /** The catalog's fence version is at most this. */
  private long lastPossibleFence;

  private final RecentCommits found;

  private CoveredCommits(DirectoryState after, long firstVersion) {
    this.after = after;
    this.found = new RecentCommits(firstVersion - 1);
    this.lastPossibleFence = firstVersion - 1;
  }

  /**
   * The snapshot, with the last commits if it lacked them.
   *
   * @param covered by version, all of the entries from some version up to the snapshot's
   */
  public static byte[] addTo(byte[] snapshot, SortedMap<Long, byte[]> covered) {
    if (covered.isEmpty() || snapshot.length == 0 || snapshot[0] >= FIRST_FORMAT_WITH_THE_VERSION) {
      return snapshot;
    }
    DirectoryState state = DirectoryState.restore(snapshot);
    state.setRecentCommits(in(covered, state));
    return state.snapshot();
  }

  static RecentCommits in(SortedMap<Long, byte[]> covered, DirectoryState after) {
    CoveredCommits commits = new CoveredCommits(after, covered.firstKey());
    covered.forEach((version, entry) ->
        EntryFormat.decode(entry).forEach(command -> commits.see(command, version)));
    return commits.found;
  }

  private void see(Command command, long version) {
    switch (command) {
      case Command.Work(long session, SessionWork work) -> see(seen(session), work, version);
      case Command.OpenSession open -> {
        Session opened = after.sessions().withNonce(open.nonce());
        if (opened != null && !seen(opened.id()).heardFrom) {
          seen(opened.id()).heardFrom = true;
          seen(opened.id()).openedVersion = version;
        }
      }
      case Command.ExpireSession(long session) -> {
        seen(session).expired = true;
        lastPossibleFence = version;
      }
      case Command.Change(PartitionRequest.Inquire abort) -> {
        Seen session = seen(abort.transaction().session());
        session.known = session.known.union(SequenceSet.of(abort.transaction().sequence()));
      }
      default -> {}
    }
  }

  private void see(Seen session, SessionWork work, long version) {
    if (session.expired) {
      return;
    }
    session.known = session.known.union(work.finished());
    session
        .unfinishedByVersion
        .entrySet()
        .removeIf(batch -> {
          boolean finished = !batch.getValue().minus(work.finished()).equals(batch.getValue());
          found.noteFinished(finished ? batch.getKey() : 0);
          return finished;
        });
    for (SessionWork.Commits commits : work.commits()) {
      found.noteRequest(version);
      if (session.heardFrom && wasCurrent(commits.fenceVersion(), session)) {
        session.unfinishedByVersion.merge(
            version, commits.sequences().minus(session.known), SequenceSet::union);
      }
      session.known = session.known.union(commits.sequences());
    }
    session.heardFrom = true;
    if (work.commands().stream().anyMatch(CoveredCommits::mayFence)) {
      lastPossibleFence = version;
    }
  }

  private boolean wasCurrent(long fenceVersion, Seen session) {
    return Math.max(fenceVersion, session.openedVersion) >= lastPossibleFence
        || fenceVersion == after.image().catalog().fenceVersion();
  }

  private static boolean mayFence(SessionCommand command) {
    return switch (command) {
      case SessionCommand.LeaseIds _, SessionCommand.MakeTokensInFormat1 _ -> false;
      case SessionCommand.MakeTokens names ->
          names.properties().stream().anyMatch(LabelMarks::isMark);
      default -> true;
    };
  }

  private Seen seen(long session) {
    return sessions.computeIfAbsent(session, _ -> new Seen());
  }
}
