package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.EndsByIncarnation;
import keystone.runtime.Loop;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.LogPosition;

/**
 * Puts the positions of the nodes' logs in the directory's, so that an old folder is known for one
 * (P7). A round has at most one note, with each log that has grown. A log that stands still costs
 * nothing.
 */
final class LogNotes {
  /** Between notes on which no entry relies. They show a folder that lacks a manifest. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(150);

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;

  /** What has been heard since the last note, and is past what the log had then. */
  private final EndsByIncarnation unnoted = new EndsByIncarnation();

  private long notedAtNanos;

  LogNotes(Loop loop, DirectoryState state, Rounds rounds) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    notedAtNanos = loop.nowNanos();
  }

  /** Call it before taking the heartbeat's requests. */
  void heard(Heartbeat heartbeat) {
    for (LogPosition run : heartbeat.runs()) {
      if (run.incarnation() == heartbeat.incarnation()) {
        add(run.incarnation(), run.end());
      }
    }
    // The first goes before any set can name the process.
    if (!heartbeat.requests().isEmpty() || state.logPositions().of(heartbeat.incarnation()) == 0) {
      heartbeat.peers().forEach(peer -> add(peer.incarnation(), peer.end()));
      logUnnoted();
    }
  }

  /** Whatever is proposed after this call is logged with these, or later. */
  void logNow(LogEnds positions) {
    for (int i = 0; i < positions.size(); i++) {
      add(positions.incarnation(i), positions.end(i));
    }
    if (positions.size() > 0) {
      logUnnoted();
    }
  }

  void check() {
    if (loop.nowNanos() - notedAtNanos >= GAP_NANOS) {
      logUnnoted();
    }
  }

  private void logUnnoted() {
    if (unnoted.size() > 0) {
      rounds.openWith(this::takeNote);
    }
  }

  private Command takeNote() {
    notedAtNanos = loop.nowNanos();
    LogEnds.Builder risen = new LogEnds.Builder(unnoted.size());
    unnoted.incarnations().forEach(each -> risen.add(each, unnoted.get(each)));
    unnoted.clear();
    return new Command.NoteLogPositions(risen.build());
  }

  /** An entry on its way may fail, so only what has been applied counts as noted. */
  private void add(int incarnation, long end) {
    if (incarnation > 0
        && incarnation <= state.nodes().lastIncarnation()
        && end > state.logPositions().of(incarnation)) {
      unnoted.raise(incarnation, end);
    }
  }
}
