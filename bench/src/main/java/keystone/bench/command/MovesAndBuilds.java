package keystone.bench.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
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
    Progress.Moves before = moves();
    long startNanos = System.nanoTime();
    return () -> {
      long endNanos = System.nanoTime();
      return progress.stalls(
          Duration.ofNanos(endNanos - startNanos),
          builds.longestGap(startNanos, endNanos),
          before,
          moves());
    };
  }

  @Override
  public void close() throws IOException {
    report.line(commands.run("admin", "churn", "0").strip());
    report.line(builds.stop());
  }

  private Progress.Moves moves() throws IOException {
    JsonNode cluster =
        new ObjectMapper().readTree(commands.run("status", "--json")).path("cluster");
    return new Progress.Moves(
        cluster.path("movesCompleted").asLong(),
        Duration.ofMillis(cluster.path("oldestMoveMillis").asLong()));
  }
}
