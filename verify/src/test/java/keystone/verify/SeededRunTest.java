package keystone.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SeededRunTest {
  /** The acceptance tests have the slow ones: stops, rolling restarts and blob faults. */
  private static final String FAULTS =
      "--faults=kill,kill_leader,kill_role,kill_all,pause,pause_leader,stutter,"
          + "empty_disk,old_disk,move,drain,churn,grow";

  /** A failed run leaves its record and the cluster's logs here. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aMinuteOfMixedFaultsBreaksNoPromise() throws IOException {
    assertThat(Main.run("--seed=1", "--seconds=60", "--clients=8", FAULTS, "--dir=" + folder))
        .isZero();

    Path record = folder.resolve("record.jsonl.gz");
    assertThat(Main.run("--check=" + record)).isZero();

    byte[] bytes = Files.readAllBytes(record);
    Path cut = Files.write(folder.resolve("cut.gz"), Arrays.copyOf(bytes, bytes.length / 2));
    assertThat(Main.run("--check=" + cut)).as("half of a record").isEqualTo(2);
  }

  @Test
  void importsAreAllOrNothingBesideKillsAndMoves() {
    String faults = "--faults=kill,move";
    assertThat(
            Main.run(
                "--seed=2",
                "--seconds=20",
                "--rate=200",
                "--imports",
                "--feed",
                "--catalog",
                faults,
                "--dir=" + folder))
        .isZero();
  }

  @Test
  void anEarlierRunIsNotOverwritten() throws IOException {
    Path record = Files.writeString(folder.resolve("record.jsonl.gz"), "evidence");
    assertThat(Main.run("--dir=" + folder)).isEqualTo(2);
    assertThat(record).hasContent("evidence");
  }
}
