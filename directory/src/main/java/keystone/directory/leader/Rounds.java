package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.consensus.Confirmations;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.state.Command;
import keystone.directory.state.EntryFormat;
import keystone.runtime.Loop;

/**
 * Gathers waiting work into quorum rounds. Those that may write an entry run one at a time, and so
 * do those that only confirm the leader, which therefore never wait for a disk.
 */
final class Rounds {
  /** These bound the rate of rounds when many proxies tick out of step. */
  private static final long ENTRY_GAP_NANOS = MICROSECONDS.toNanos(1_000);

  private static final long CONFIRMATION_GAP_NANOS = MICROSECONDS.toNanos(250);

  private final Loop loop;
  private final ReplicatedLog log;
  private final Confirmations confirmer;
  private final Series entries;
  private final Series confirmations;
  private boolean stopped;

  Rounds(Loop loop, ReplicatedLog log, Confirmations confirmer) {
    this.confirmer = confirmer;
    this.loop = loop;
    this.log = log;
    entries = new Series(ENTRY_GAP_NANOS);
    confirmations = new Series(CONFIRMATION_GAP_NANOS);
  }

  void propose(Command command) {
    entries.commands.add(command);
    entries.plan();
  }

  /** Calls back after the next round to begin, which holds every command proposed so far. */
  void afterNext(ReplicatedLog.Completion done) {
    entries.add(done);
  }

  /** Calls back after a round that begins from now on, without waiting for proposed commands. */
  void afterConfirmation(ReplicatedLog.Completion done) {
    confirmations.add(done);
  }

  int absentMembers() {
    return log.absentMembers();
  }

  void stop() {
    stopped = true;
  }

  private final class Series {
    private final long sharedGapNanos;
    private List<Command> commands = new ArrayList<>();
    private List<ReplicatedLog.Completion> waiting = new ArrayList<>();
    private long nextStartNanos = loop.nowNanos();
    private boolean busy;

    Series(long sharedGapNanos) {
      this.sharedGapNanos = sharedGapNanos;
    }

    void add(ReplicatedLog.Completion done) {
      waiting.add(done);
      plan();
    }

    void plan() {
      if (busy || (commands.isEmpty() && waiting.isEmpty())) {
        return;
      }
      busy = true;
      long waitNanos = nextStartNanos - loop.nowNanos();
      if (waitNanos > 0) {
        loop.schedule(waitNanos, this::start);
      } else {
        loop.atEndOfTurn(this::start);
      }
    }

    private void start() {
      if (stopped) {
        return;
      }
      List<Command> proposed = commands;
      List<ReplicatedLog.Completion> served = waiting;
      commands = new ArrayList<>();
      waiting = new ArrayList<>();
      nextStartNanos = loop.nowNanos() + (served.size() > 1 ? sharedGapNanos : 0);
      ReplicatedLog.Completion finish =
          succeeded -> {
            busy = false;
            if (!stopped) {
              served.forEach(done -> done.complete(succeeded));
              plan();
            }
          };
      if (proposed.isEmpty()) {
        confirmer.confirm(finish);
      } else {
        log.append(EntryFormat.encode(proposed), finish);
      }
    }
  }
}
