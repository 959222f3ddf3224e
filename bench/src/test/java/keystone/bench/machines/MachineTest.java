package keystone.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MachineTest {
  @TempDir Path folder;

  @Test
  void aProgramWhoseFileACutOfPowerHasEmptiedDoesNotRun() throws IOException {
    Machine machine =
        CommandLine.populateCommand(
            new Machine(),
            "--storage=a",
            "--directory=a",
            "--proxy=a",
            "--blob=a",
            "--load=a",
            "--keystone=keystone",
            "--me=a",
            "--data=" + folder,
            "--out=" + folder);
    // It runs until its input ends.
    Process alive = machine.start("alive", Path.of("/bin/cat"), "1m", List.of()).process();
    try {
      Files.createFile(folder.resolve("lost.pid"));

      assertThat(machine.running("lost")).isEmpty();
      assertThat(machine.running()).containsExactly(alive.toHandle());
    } finally {
      alive.destroy();
    }
  }
}
