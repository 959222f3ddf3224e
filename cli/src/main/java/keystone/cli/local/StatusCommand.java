package keystone.cli.local;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import keystone.cli.Units;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.LevelSupport;
import keystone.wire.directory.Standstill;
import keystone.wire.storage.NodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a {@link StatusReport}. */
@Command(
    name = "status",
    description =
        "Shows a cluster's health. Without --json, exits with 1 unless the cluster serves.")
public final class StatusCommand implements Callable<Integer> {
  /** A silent node may only be busy, or be about to be declared dead. */
  private static final int ROUNDS = 3;

  @Mixin private ClusterTarget target;

  @Option(names = "--json", description = "Print JSON, whose field 'serving' gives the verdict.")
  private boolean json;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Path root = target.folder();
    StatusReport report;
    try (Health health = new Health(target.directory())) {
      int rounds = 0;
      do {
        report =
            StatusReport.of(
                health.status().orElse(null),
                health.standstill().map(Standstill::reason).orElse(null),
                root == null ? null : new ClusterFolder(root));
      } while (report.lacksAnswers() && ++rounds < ROUNDS);
    } catch (ClusterTarget.PortTaken e) {
      report = StatusReport.of(null, e.getMessage(), root == null ? null : new ClusterFolder(root));
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(ClusterFolder.JSON.writeValueAsString(report));
      return 0;
    }
    print(report, out);
    return report.serving() ? 0 : 1;
  }

  private static void printTiers(StatusReport.Cluster cluster, PrintWriter out) {
    String row = "%-14s %8s %8s %9s %11s %11s %11s %11s%n";
    out.printf(
        "%n" + row,
        "NODE",
        "RESIDENT",
        "ON DISK",
        "ON DEMAND",
        "STORED",
        "IN MEMORY",
        "UNFLUSHED",
        "LOG");
    for (StatusReport.Node node : cluster.nodes()) {
      NodeStatus detail = node.detail();
      if (detail != null) {
        NodeStatus.Memory memory = detail.memory();
        out.printf(
            row,
            node.name(),
            detail.tiers().resident(),
            detail.tiers().onDisk(),
            detail.tiers().onDemand(),
            Units.formatBytes(memory.storedBytes()),
            Units.formatBytes(memory.footerBytes() + memory.residentBytes() + memory.cacheBytes()),
            Units.formatBytes(memory.unflushedBytes()),
            Units.formatBytes(detail.log().sizeBytes()));
      }
    }
  }

  private static String verdict(StatusReport report) {
    if (report.cluster() != null) {
      return report.serving() ? "Serving." : "Not serving in full.";
    }
    return report.standstill() != null
        ? "Not serving. The directory has stopped: " + report.standstill() + "."
        : "Not serving: the directory has no leader, or none answered. A cluster with TLS answers only to --tls.";
  }

  private static String describe(LevelSupport level) {
    String active = "Format level " + level.active();
    if (level.offered() == level.active()) {
      return active + ".";
    }
    return level.lacking() > 0
        ? active + ", in an upgrade: " + level.explain() + "."
        : active
            + ". Every process supports level "
            + level.offered()
            + ": 'keystone admin finalize' makes it active, and ends the way back.";
  }

  private static void print(StatusReport report, PrintWriter out) {
    StatusReport.Cluster cluster = report.cluster();
    out.println(verdict(report));
    report.troubles().forEach(out::println);
    if (cluster != null && cluster.absentMembers() > 0) {
      out.println(
          "Directory members that are down, behind or not yet admitted: "
              + cluster.absentMembers()
              + ".");
    }
    if (cluster != null) {
      for (ClusterStatus.SlowMember slow : cluster.slowMembers()) {
        out.printf("The directory member at %s is slow: %s.%n", slow.address(), slow.reason());
      }
      cluster.nodes().stream()
          .filter(node -> node.slow() != null)
          .forEach(node -> out.printf("%s is slow, and benched: %s.%n", node.name(), node.slow()));
      cluster.stalledJobs().forEach(job -> out.println(job + "."));
      if (cluster.maintainedZone() != null) {
        out.println(
            cluster.maintainedZone()
                + " is in maintenance, and is not repaired until 'keystone admin maintain --end'.");
      }
      out.println(describe(cluster.formatLevel()));
      if (cluster.settings() != null) {
        out.println(cluster.settings().summary() + ".");
        cluster.settings().ignoredFlags().forEach(line -> out.println(line + "."));
      }
      cluster.followers().forEach(copy -> out.println(copy.describe()));
      out.printf(
          "Version %d. %s stored in %d partitions: %d take writes, %d are under-replicated, %d are moving.%n",
          cluster.version(),
          Units.formatBytes(cluster.storedBytes()),
          cluster.partitions(),
          cluster.serving(),
          cluster.underReplicated(),
          cluster.moving());
      out.printf(
          "%n%-14s %-10s %-10s %8s %10s  %s%n",
          "NODE", "ZONE", "STATE", "COPIES", "PRIMARIES", "BUILD");
      for (StatusReport.Node node : cluster.nodes()) {
        out.printf(
            "%-14s %-10s %-10s %8d %10d  %s%n",
            node.name(),
            node.zone(),
            node.state(),
            node.copies(),
            node.primaries(),
            node.detail() == null ? "?" : node.detail().build());
      }
      printTiers(cluster, out);
      for (StatusReport.Node node : cluster.nodes()) {
        Optional.ofNullable(node.detail())
            .flatMap(detail -> detail.work().trouble())
            .ifPresent(why -> out.println(node.name() + " has " + why + "."));
      }
    }
    if (!report.processes().isEmpty()) {
      out.printf("%n%-14s %-17s %-17s %s%n", "PROCESS", "ADDRESS", "MONITOR", "PID");
      for (StatusReport.LocalProcess process : report.processes()) {
        out.printf(
            "%-14s %-17s %-17s %s%s%n",
            process.name(),
            process.address(),
            process.monitor(),
            process.running() ? process.pid() : "not running",
            process.leader() ? " (leader)" : "");
      }
      out.printf("%nStatus page: %s%n", String.join(" ", report.pages()));
    }
  }
}
