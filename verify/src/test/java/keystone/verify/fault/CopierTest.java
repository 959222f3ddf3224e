package keystone.verify.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import keystone.verify.ClusterOptions;
import keystone.verify.load.Access;
import keystone.verify.load.Proxies;
import keystone.verify.record.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CopierTest {
  @Test
  void anIdleClustersHistoryIsFoundUpToDate(@TempDir Path folder) throws Exception {
    Path home = Path.of(System.getProperty("keystone.home", ""));
    Commands.build(home);
    try (Recorder recorder = new Recorder(folder.resolve("record"), _ -> {});
        LocalCluster cluster = new LocalCluster(home, folder.resolve("cluster"));
        SecondRegion far = new SecondRegion(cluster.commands(), folder.resolve("far"));
        Proxies proxies =
            new Proxies(
                cluster.start(new ClusterOptions().forCopy()), false, 0, new Access(), recorder)) {
      proxies.setUp();
      Copier copier = new Copier(cluster, far, List::of, folder, recorder, proxies::nudge);

      // The first may be answered by the archiving of the set-up.
      for (int round = 0; round < 3; round++) {
        assertThat(copier.awaitArchive(Instant.now()).ok()).isTrue();
      }
    }
  }
}
