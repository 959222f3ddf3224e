package keystone.verify.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keystone.verify.load.Access;
import keystone.verify.load.Proxies;
import keystone.verify.load.Workload;
import keystone.verify.record.Event;
import keystone.verify.record.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RoundTest {
  @TempDir Path home;

  @Test
  void aMemberThatStaysForTheQuorumIsKilledWithoutBlame() throws Exception {
    Process staying = new ProcessBuilder("sh", "-c", "trap '' TERM; echo; exec cat").start();
    Process third = new ProcessBuilder("cat").start();
    List<Event> events = new ArrayList<>();
    try (Recorder recorder = new Recorder(home.resolve("record"), events::add)) {
      assertThat(staying.getInputStream().read()).isEqualTo('\n');
      LocalCluster cluster =
          clusterOf(
              List.of(
                  member("down", 0), member("up", staying.pid()), member("third", third.pid())));
      Status status = cluster.status();

      Round round =
          new Round(cluster, status, recorder, new SplittableRandom(1), home.resolve("old-disks"));
      round.kill(List.of(status.named("down")));
      round.restart(List.of(status.named("up")));

      assertThat(events)
          .contains(new Event.Note("kill [up]"))
          .noneMatch(event -> event instanceof Event.Observation seen && !seen.kept());
    } finally {
      staying.destroyForcibly();
      third.destroyForcibly();
    }
  }

  @Test
  void noneBeginsWithAStatusThatHasNoFigures() throws Exception {
    List<Event> events = new ArrayList<>();
    try (Recorder recorder = new Recorder(home.resolve("record"), events::add);
        Proxies none = new Proxies(List.of(), false, 0, new Access(), recorder)) {
      new Nemesis(
              clusterOf(List.of()),
              new Workload(none, recorder, 1, 0),
              recorder,
              home,
              Duration.ZERO)
          .run(List.of(Fault.MOVE), Upgrade.NONE, 1, 1, Instant.now());
    }

    assertThat(events).anyMatch(event -> event instanceof Event.Observation seen && !seen.kept());
  }

  private Map<String, Object> member(String name, long pid) throws IOException {
    Path data = Files.createDirectory(home.resolve(name));
    return Map.of("name", name, "role", "directory", "pid", pid, "dataDir", data.toString());
  }

  /** Every command succeeds, and prints a status with these processes. */
  private LocalCluster clusterOf(List<Map<String, Object>> processes) throws IOException {
    String status = new ObjectMapper().writeValueAsString(Map.of("processes", processes));
    Path launcher =
        Files.writeString(home.resolve("keystone"), "#!/bin/sh\necho '" + status + "'\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    return new LocalCluster(home, home.resolve("cluster"));
  }
}
