package keystone.verify.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import keystone.verify.load.Workload;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;

/** Draws rounds of faults from a seed, and after each demands a whole, serving cluster. */
public final class Nemesis {
  private final LocalCluster cluster;
  private final Workload workload;
  private final Recorder recorder;
  private final Path oldDisks;
  private final Duration patience;
  private boolean flushed;
  private boolean merged;

  public Nemesis(
      LocalCluster cluster,
      Workload workload,
      Recorder recorder,
      Path oldDisks,
      Duration patience) {
    this.cluster = cluster;
    this.workload = workload;
    this.recorder = recorder;
    this.oldDisks = oldDisks;
    this.patience = patience;
  }

  /**
   * Runs rounds until the end and the upgrade's, or until the cluster fails to recover from one.
   * The waits for calm spells put the end off, so that they take no faults away. The other rounds
   * follow at once, so that their faults meet a cluster that is still settling.
   */
  public void run(
      List<Fault> faults, Upgrade upgrade, long seed, int roundsPerCalmSpell, Instant plannedEnd)
      throws IOException, InterruptedException {
    Random schedule = new Random(seed);
    Deque<Fault> deck = new ArrayDeque<>();
    Status status = awaitWhole(Instant.now().plus(patience));
    if (!status.whole()) {
      return;
    }
    Instant end = plannedEnd;
    for (int number = 1; ; number++) {
      recorder.note("round " + number + ", after " + workload.acknowledgedWrites() + " writes");
      Round round =
          new Round(
              cluster,
              status,
              recorder,
              new SplittableRandom(schedule.nextLong()),
              oldDisks,
              Round.TIME_TO_STOP);
      upgrade.step(cluster, round, schedule, recorder, patience);
      for (int left = schedule.nextInt(1, 4); left > 0; left--) {
        if (deck.isEmpty()) {
          // Dealing from a deck gives even a short run most kinds of fault.
          List<Fault> shuffled = new ArrayList<>(faults);
          Collections.shuffle(shuffled, schedule);
          deck.addAll(shuffled);
        }
        round.inflict(deck.remove());
        Thread.sleep(schedule.nextInt(1500));
      }
      Thread.sleep(schedule.nextInt(schedule.nextInt(10) == 0 ? 15_000 : 2500));
      long versionBefore = status.figure("version");
      Instant healing = Instant.now();
      Commands.Result up = round.heal();
      recorder.observe(Promise.PROGRESS, up.ok(), "up said: " + up.output());
      try (CalmSpell calm = new CalmSpell(recorder)) {
        status = recover(healing);
        if (!status.whole() || !demandCaughtUp(status, versionBefore)) {
          return;
        }
        Instant recovered = Instant.now();
        if (!recovered.isBefore(end) && upgrade.isDone()) {
          demandCaughtUp(status, status.figure("version"));
          demandMerge(status);
          calm.awaitJudgement();
          return;
        }
        if (number % roundsPerCalmSpell == 0) {
          calm.awaitJudgement();
          end = end.plus(Duration.between(recovered, Instant.now()));
        }
      }
    }
  }

  /** A status that no leader has answered in time has no figures, which a round needs. */
  private Status awaitWhole(Instant deadline) throws IOException, InterruptedException {
    Status status = cluster.status();
    while (!status.whole() && Instant.now().isBefore(deadline)) {
      Thread.sleep(500);
      status = cluster.status();
    }
    recorder.observe(Promise.PROGRESS, status.whole(), status.whole() ? "whole" : "" + status);
    return status;
  }

  private Status recover(Instant start) throws IOException, InterruptedException {
    Instant deadline = start.plus(patience);
    recorder.observe(
        Promise.PROGRESS, workload.awaitProgress(deadline), "every client's writes must resume");
    Status status = awaitWhole(deadline);
    recorder.note(
        "recovery took %d ms; %d moves so far; running nodes made %d flushes, %d merges"
            .formatted(
                Duration.between(start, Instant.now()).toMillis(),
                status.figure("movesCompleted"),
                status.work("flushes"),
                status.work("merges")));
    noteWork(status);
    return status;
  }

  /**
   * A member that has stopped taking entries shows in nothing else until a second one fails. The
   * version may be a round old, so that the next faults can still meet a member that is catching
   * up.
   */
  private boolean demandCaughtUp(Status status, long version) throws InterruptedException {
    Instant deadline = Instant.now().plus(patience);
    for (Status.Member member : status.members("directory")) {
      long applied;
      while ((applied = member.appliedVersion(cluster.httpPorts())) < version
          && Instant.now().isBefore(deadline)) {
        Thread.sleep(200);
      }
      recorder.observe(
          Promise.PROGRESS,
          applied >= version,
          member.name() + " is at " + applied + ", and must reach " + version);
      if (applied < version) {
        return false;
      }
    }
    return true;
  }

  /** Keeps the load on until data has been flushed and merged, which a short run may not reach. */
  private void demandMerge(Status last) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(patience);
    noteWork(last);
    while (!(flushed && merged) && Instant.now().isBefore(deadline)) {
      Thread.sleep(2000);
      noteWork(cluster.status());
    }
    recorder.observe(Promise.COVERAGE, flushed && merged, "data must be flushed and merged");
  }

  private void noteWork(Status status) {
    flushed |= status.work("flushes") > 0;
    merged |= status.work("merges") > 0;
  }
}
