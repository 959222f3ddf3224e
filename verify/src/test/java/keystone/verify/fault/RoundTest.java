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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoundTest {
  @TempDir Path home;

  /** The members are letters, and none that runs heeds SIGTERM. */
  @ParameterizedTest
  @CsvSource({
    "it stays for the quorum,    abc,   a,  b,  ''",
    "the others make a quorum,   abc,   '', b,  b",
    "only the second must stay,  abc,   '', ab, a",
    "two stay for the quorum,    abcde, ab, cd, ''"
  })
  void aMemberThatStaysIsKilledAndIsBlamedUnlessTheQuorumNeedsIt(
      String why, String all, String down, String stopped, String blamed) throws Exception {
    List<Process> processes = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    try (Recorder recorder = new Recorder(home.resolve("record"), events::add)) {
      List<Map<String, Object>> members = new ArrayList<>();
      for (String name : all.split("", all.length())) {
        processes.add(new ProcessBuilder("sh", "-c", "trap '' TERM; echo; exec cat").start());
        assertThat(processes.getLast().getInputStream().read()).isEqualTo('\n');
        members.add(member(name, processes.getLast().pid()));
      }
      LocalCluster cluster = clusterOf(members);
      Status status = cluster.status();

      Round round =
          new Round(
              cluster,
              status,
              recorder,
              new SplittableRandom(1),
              home.resolve("old-disks"),
              Duration.ZERO);
      round.kill(named(down, status));
      round.restart(named(stopped, status));

      assertThat(named(stopped, status))
          .noneMatch(member -> ProcessHandle.of(member.pid()).isPresent());
      assertThat(events)
          .as(why)
          .filteredOn(event -> event instanceof Event.Observation seen && !seen.kept())
          .hasSize(blamed.length())
          .allMatch(event -> event.toString().contains(blamed + " must end after SIGTERM"));
    } finally {
      processes.forEach(Process::destroyForcibly);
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

  private static List<Status.Member> named(String letters, Status status) {
    return letters.chars().mapToObj(Character::toString).map(status::named).toList();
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
