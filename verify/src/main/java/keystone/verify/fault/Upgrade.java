package keystone.verify.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import keystone.verify.fault.Status.Member;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;

/**
 * Takes a cluster to a later build, back, and there again, and then finalizes it. Each step begins
 * a round, so the round's faults meet a mixture of builds.
 */
public final class Upgrade {
  /** Work that needs the later build's format level, and so waits until the cluster has it. */
  public interface Sequel {
    void start() throws IOException;
  }

  /** Leaves the cluster as it is. */
  public static final Upgrade NONE = new Upgrade(List.of(), false, () -> {});

  private final Deque<Path> builds;
  private final boolean planned;
  private final Sequel sequel;

  /** The processes that have yet to be replaced by the build in hand. */
  private final Set<Long> stale = new HashSet<>();

  private boolean done;

  private Upgrade(List<Path> builds, boolean planned, Sequel sequel) {
    this.builds = new ArrayDeque<>(builds);
    this.planned = planned;
    this.sequel = sequel;
    done = builds.isEmpty();
  }

  /** A planned one restarts one of each role at a time. Otherwise half are killed at a time. */
  public static Upgrade between(Path earlier, Path later, boolean planned, Sequel sequel) {
    return new Upgrade(List.of(later, earlier, later), planned, sequel);
  }

  boolean isDone() {
    return done;
  }

  void step(LocalCluster cluster, Round round, Random random, Recorder recorder, Duration patience)
      throws IOException, InterruptedException {
    if (done) {
      return;
    }
    List<Member> members =
        new ArrayList<>(
            round.members().stream().filter(member -> !member.role().equals("blob")).toList());
    int half = Math.ceilDiv(members.size(), 2);
    if (members.stream().noneMatch(member -> stale.contains(member.pid()))) {
      if (builds.isEmpty()) {
        finish(cluster, recorder, patience);
        return;
      }
      recorder.note("go over to " + builds.getFirst());
      cluster.switchTo(builds.remove());
      members.forEach(member -> stale.add(member.pid()));
    }
    members.removeIf(member -> !stale.contains(member.pid()));
    Collections.shuffle(members, random);
    if (planned) {
      while (!members.isEmpty()) {
        Set<String> roles = new HashSet<>();
        List<Member> oneOfEach =
            members.stream().filter(member -> roles.add(member.role())).toList();
        round.restart(oneOfEach);
        members.removeAll(oneOfEach);
      }
    } else {
      round.kill(members.subList(0, Math.min(half, members.size())));
    }
  }

  /** A command of the earlier build may still be running. */
  private void finish(LocalCluster cluster, Recorder recorder, Duration patience)
      throws IOException, InterruptedException {
    long before = formatLevel(cluster, patience);
    Instant deadline = Instant.now().plus(patience);
    Commands.Result result;
    do {
      result = cluster.run("admin", "finalize");
      recorder.note("finalize: " + result.output());
    } while (!result.ok() && Instant.now().isBefore(deadline));
    recorder.observe(Promise.PROGRESS, result.ok(), "finalize said: " + result.output());
    recorder.note("the format level was " + before + ", and is " + formatLevel(cluster, patience));
    if (result.ok()) {
      sequel.start();
    }
    done = true;
  }

  /** A status that no leader has answered in time has no level. */
  private static long formatLevel(LocalCluster cluster, Duration patience)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(patience);
    long level;
    do {
      level = cluster.status().formatLevel();
    } while (level == 0 && Instant.now().isBefore(deadline));
    return level;
  }
}
