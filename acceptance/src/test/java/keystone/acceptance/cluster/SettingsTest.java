package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;

/** The cluster's settings, as an operator gives, sees and changes them. */
final class SettingsTest {
  private static final String FIRST =
      "History reaches back 2h, and deleted data is erased within 7d";

  @Test
  void flagsGiveTheFirstSettingsAndOnlyTheCommandChangesThem() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, "--history", "2h")) {
      cluster.query("CALL keystone.checkpoint('kept')");
      assertThat(cluster.run("status").succeeded().out()).contains(FIRST).doesNotContain("ignored");

      cluster.kill(name -> name.startsWith("storage"));
      assertThat(cluster.run("up", "--history", "0s").succeeded().err())
          .contains(FIRST, "--history 0s is ignored");
      assertThat(cluster.run("status").out()).contains(FIRST, "storage-1", "0s is ignored");
      assertThat(cluster.run("admin settings", "--erase-within", "5h").err())
          .contains("three times");
      assertThat(cluster.run("admin settings", "--history", "5ms").err()).contains("at least 1m");
      assertThat(cluster.run("admin settings").succeeded().out()).contains(FIRST);
      assertThat(cluster.query("CALL keystone.checkpoints()").toString())
          .contains("kept", "scheduled-");

      cluster.run("admin settings", "--history", "3d", "--erase-within", "30d").succeeded();
      cluster.query("CALL keystone.checkpoint('long', duration('P5D'))");
      cluster.kill(_ -> true);
      cluster.run("up").succeeded();
      assertThat(cluster.run("status").out())
          .contains("History reaches back 3d, and deleted data is erased within 30d")
          .doesNotContain("ignored");
    }
  }
}
