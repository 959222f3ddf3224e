package keystone.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import keystone.acceptance.Keystone;
import keystone.model.io.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** This build and the next roll forward, back and forward under load, and are finalized (V6). */
@Timeout(900)
final class PlannedUpgradeTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  @Test
  void noClientSeesAnError() throws IOException {
    Keystone.Outcome run =
        Keystone.run(
            "verify",
            "--upgrade-to=" + NextBuild.makeIn(folder),
            "--planned",
            "--faults=move",
            "--seconds=1",
            "--storage=3",
            "--partitions=8",
            "--clients=4",
            "--rate=200",
            "--calm-every=100",
            "--dir=" + folder.resolve("run"));
    assertThat(run.succeeded().out())
        .contains("the format level was " + Level.NEWEST + ", and is " + (Level.NEWEST + 1))
        .containsPattern("SERIALIZABLE .*: ok");
  }
}
