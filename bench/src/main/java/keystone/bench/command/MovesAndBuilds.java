package keystone.bench.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import keystone.bench.index.IndexBuilds;
import keystone.bench.load.BoltClient;
import keystone.bench.report.Report;
import keystone.bench.run.Background;
import keystone.bench.run.Progress;

/** Keeps 2% of the partitions moving and an index being built, until it is closed. */
final class MovesAndBuilds implements Background {
  /** Runs a {@code keystone} command on the cluster, and returns what it printed. */
  interface Commands {
    String run(String... words) throws IOException;
  }

  private static final Progress.Moves NO_LEADER = new Progress.Moves(0, Duration.ZERO);

  private final Commands commands;
  private final IndexBuilds builds;
  private final Progress progress;
  private final Report report;

  MovesAndBuilds(Commands commands, BoltClient client, Progress progress, Report report)
      throws IOException {
    this.commands = commands;
    this.builds = new IndexBuilds(client);
    this.progress = progress;
    this.report = report;
    commands.run("admin", "churn", "2");
  }

  @Override
  public Watch watch() throws IOException {
    List<Progress.Moves> looks = new ArrayList<>(List.of(moves().orElse(NO_LEADER)));
    CountDownLatch ended = new CountDownLatch(1);
    CompletableFuture<Void> looking =
        CompletableFuture.runAsync(() -> lookUntil(ended, looks), Thread::startVirtualThread);
    long startNanos = System.nanoTime();
    return () -> {
      long endNanos = System.nanoTime();
      ended.countDown();
      looking.join();
      moves().ifPresent(looks::add);
      return progress.stalls(
          Duration.ofNanos(endNanos - startNanos), builds.longestGap(startNanos, endNanos), looks);
    };
  }

  @Override
  public void close() throws IOException {
    report.line(commands.run("admin", "churn", "0").strip());
    report.line(builds.stop());
  }

  /** Each look starts a process, so it is taken only when a move could have become too old. */
  private void lookUntil(CountDownLatch ended, List<Progress.Moves> looks) {
    try {
      while (!ended.await(
          progress.untilNextLook(looks.getLast().oldest()).toNanos(), TimeUnit.NANOSECONDS)) {
        try {
          moves().ifPresent(looks::add);
        } catch (IOException _) {
          // A fault has broken in. The look at the run's end must succeed.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Empty while the directory has no leader. */
  private Optional<Progress.Moves> moves() throws IOException {
    return Optional.of(
            new ObjectMapper().readTree(commands.run("status", "--json")).path("cluster"))
        .filter(JsonNode::isObject)
        .map(cluster ->
            new Progress.Moves(
                cluster.path("movesCompleted").asLong(),
                Duration.ofMillis(cluster.path("oldestMoveMillis").asLong())));
  }
}
