package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.TreeMap;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.LogRun;

/**
 * Puts the positions of the nodes' logs in the directory's, so that an old folder is known for one
 * (P7). A log that stands still costs nothing.
 */
final class LogNotes {
  /** A folder that is older than its log by less than this and a heartbeat may pass for whole. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(150);

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private Map<Integer, Long> unnoted = new TreeMap<>();
  private long notedAtNanos;

  LogNotes(Loop loop, DirectoryState state, Rounds rounds) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    notedAtNanos = loop.nowNanos();
  }

  void heard(Heartbeat heartbeat) {
    for (LogRun run : heartbeat.runs()) {
      if (run.incarnation() == heartbeat.incarnation()
          && run.end() > state.logPositions().of(run.incarnation())) {
        unnoted.merge(run.incarnation(), run.end(), Math::max);
      }
    }
  }

  void check() {
    if (!unnoted.isEmpty() && loop.nowNanos() - notedAtNanos >= GAP_NANOS) {
      notedAtNanos = loop.nowNanos();
      rounds.propose(new Command.NoteLogPositions(unnoted));
      unnoted = new TreeMap<>();
    }
  }
}
