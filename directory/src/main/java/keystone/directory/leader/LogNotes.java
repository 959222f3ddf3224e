package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.LogPosition;

/**
 * Puts the positions of the nodes' logs in the directory's, so that an old folder is known for one
 * (P7). A log that stands still costs nothing.
 */
final class LogNotes {
  /** Between notes on which no entry relies. They show a folder that lacks a manifest. */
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

  /** Call it before taking the heartbeat's requests. */
  void heard(Heartbeat heartbeat) {
    for (LogPosition run : heartbeat.runs()) {
      if (run.incarnation() == heartbeat.incarnation()) {
        add(new LogPosition(run.incarnation(), run.end()));
      }
    }
    // The first goes before any set can name the process.
    if (!heartbeat.requests().isEmpty() || state.logPositions().of(heartbeat.incarnation()) == 0) {
      logNow(heartbeat.peers());
    }
  }

  /** Whatever is proposed after this call is logged with these, or later. */
  void logNow(List<LogPosition> positions) {
    positions.forEach(this::add);
    if (!unnoted.isEmpty()) {
      notedAtNanos = loop.nowNanos();
      rounds.propose(new Command.NoteLogPositions(unnoted));
      unnoted = new TreeMap<>();
    }
  }

  void check() {
    if (loop.nowNanos() - notedAtNanos >= GAP_NANOS) {
      logNow(List.of());
    }
  }

  private void add(LogPosition position) {
    if (position.end() > state.logPositions().of(position.incarnation())) {
      unnoted.merge(position.incarnation(), position.end(), Math::max);
    }
  }
}
