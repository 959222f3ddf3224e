package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The steps of a run on many machines, rehearsed with loopback addresses as the hosts. */
@Timeout(900)
@EnabledOnOs(OS.LINUX)
final class MachinesTest {
  private static final int PORTS = 12;

  @TempDir private Path folder;

  @BeforeEach
  void writePlan() throws IOException {
    Files.write(
        folder.resolve("plan"),
        List.of(
            "--storage=127.0.0.[2-5]",
            "--directory=127.0.0.[2-4]",
            "--proxy=127.0.0.6",
            "--blob=127.0.0.6",
            "--load=127.0.0.[5-6]",
            "--me=127.0.0.[2-6]",
            "--first-port=" + freePorts(),
            "--size=0.005",
            "--partitions=8",
            "--memory=16m",
            "--disk-cache=64m",
            "--storage-heap=600m",
            "--proxy-heap=600m",
            "--load-heap=600m",
            "--data=" + folder.resolve("data"),
            "--out=" + folder.resolve("out")));
  }

  @AfterEach
  void stop() {
    step("stop");
  }

  @Test
  void aRunSignsInAndIsSummedUp() {
    step("start");
    assertThat(step("load")).contains("Loaded 8,000 vertices");
    step("settle");
    step("run", "--name=first", "--", "--rate=40", "--warmup=1", "--seconds=4", "--connections=8");
    step("floor", "--name=bare", "--", "--rate=200", "--warmup=0", "--seconds=1");
    assertThat(step("audit")).contains("Nothing is wrong");

    assertThat(Keystone.run("bench", "machines", "sum", folder.resolve("out")).succeeded().out())
        .containsPattern("first\nkeystone recent: .* 0 wrong of [1-9]")
        .containsPattern("storage cpu_seconds .* [1-9]\\d* us")
        .containsPattern("bare, .*\nfloor: 200 traversals/s .* 0 unanswered");
  }

  private String step(String name, String... flags) {
    Stream<Object> command =
        Stream.of(
            "KEYSTONE_PASSWORD=only a rehearsal",
            "KEYSTONE_JAVA_OPTIONS=-XX:ActiveProcessorCount=2",
            Keystone.HOME.resolve("keystone"),
            "bench",
            "machines",
            name,
            "@" + folder.resolve("plan"));
    return Keystone.runProgram("env", "", Stream.concat(command, Stream.of(flags)).toArray())
        .succeeded()
        .out();
  }

  /** The first of as many in a row as a plan uses. */
  private static int freePorts() {
    while (true) {
      int first = TestCluster.freePort();
      if (IntStream.range(1, PORTS).allMatch(next -> TestCluster.freePort() == first + next)) {
        return first;
      }
    }
  }
}
