package keystone.cli.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keystone.cli.CommandFailure;
import keystone.wire.directory.Standstill;

/** Starts the members of a layout that are not running, and waits until the cluster serves. */
final class Startup {
  private static final Duration SERVE_LIMIT = Duration.ofMinutes(3);
  private static final Duration REPAIR_LIMIT = Duration.ofSeconds(3);
  private static final int LOG_LINES_SHOWN = 12;

  private final ClusterFolder folder;
  private final Layout layout;
  private final Processes processes;
  private final Map<Member, Process> started = new LinkedHashMap<>();
  private Optional<String> obstacle = Optional.empty();

  Startup(ClusterFolder folder, Layout layout) {
    this.folder = folder;
    this.layout = layout;
    this.processes = new Processes(folder);
  }

  /** Returns the members that it started. */
  List<Member> run() throws IOException, InterruptedException {
    List<Member> missing = missing();
    for (Member member : missing) {
      awaitPorts(member);
    }
    folder.save(layout);
    for (Member member : missing) {
      started.put(member, processes.start(member, layout));
    }
    try (Health health = new Health(layout.addresses(Role.DIRECTORY))) {
      if (!Polling.until(() -> serves(health), SERVE_LIMIT)) {
        throw new CommandFailure(
            "the cluster does not serve after %d s: %s. Its processes still run; see their logs in %s"
                .formatted(
                    SERVE_LIMIT.toSeconds(),
                    obstacle.orElseThrow(),
                    folder.root().resolve("logs")));
      }
      // A short repair is worth waiting for, so that the next fault meets three copies.
      Polling.until(health::isFullyReplicated, REPAIR_LIMIT);
    }
    return List.copyOf(started.keySet());
  }

  private List<Member> missing() throws IOException {
    List<Member> missing = new ArrayList<>();
    for (Member member : layout.members()) {
      if (!started.containsKey(member) && processes.find(member).isEmpty()) {
        missing.add(member);
      }
    }
    return missing;
  }

  private static void awaitPorts(Member member) throws IOException, InterruptedException {
    for (int port : member.ports()) {
      if (!Polling.until(() -> Ports.isFree(port), Ports.RELEASE_LIMIT)) {
        throw new CommandFailure("port " + port + ", which " + member.name() + " needs, is in use");
      }
    }
  }

  private boolean serves(Health health) throws IOException, InterruptedException {
    for (Map.Entry<Member, Process> entry : started.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new CommandFailure(
            entry.getKey().name() + " ended while starting. " + logTail(entry.getKey()));
      }
    }
    // One that was still dying when this command began is missing only now.
    for (Member member : missing()) {
      awaitPorts(member);
      started.put(member, processes.start(member, layout));
    }
    obstacle = health.obstacle(layout);
    if (obstacle.isPresent() && health.standstill().filter(Standstill::needsRepair).isPresent()) {
      throw new CommandFailure(obstacle.get() + ". The cluster's processes still run");
    }
    if (obstacle.isEmpty()) {
      obstacle = health.followPorts(layout);
    }
    return obstacle.isEmpty();
  }

  private String logTail(Member member) throws IOException {
    Path log = folder.logFile(member);
    List<String> lines =
        new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList();
    return log
        + " ends:\n"
        + String.join(
            "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
  }
}
