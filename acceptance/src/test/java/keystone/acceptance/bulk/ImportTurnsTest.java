package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.acceptance.TestCluster;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An import is not refused for a name or a label that something else has. */
@Timeout(300)
final class ImportTurnsTest {
  /** Longer than a transaction waits for a closed label. */
  private static final Duration LONG_IMPORT = Duration.ofSeconds(25);

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  @Test
  void keysWhoseUsualNamesAreTheSameGetOthers(@TempDir Path folder) throws Exception {
    Path users = Files.writeString(folder.resolve("users.csv"), "account_id\n1\n");
    Path accounts = Files.writeString(folder.resolve("accounts.csv"), "id\n1\n");

    CLUSTER.run("import", "--nodes=user=" + users, "--nodes=user_account=" + accounts).succeeded();

    assertThat(CLUSTER.query("SHOW CONSTRAINTS YIELD name"))
        .extracting(row -> row.get(0).asString())
        .containsExactlyInAnyOrder("user_account_id", "user_account_id_2");
  }

  @Test
  void anImportWaitsForAsLongAsAnotherHoldsItsLabel() throws Exception {
    try (ClusterSession one = new ClusterSession(CLUSTER.addressesOf("directory"));
        ClusterSession other = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      ClusterImportTarget first = new ClusterImportTarget(one);
      ClusterImportTarget second = new ClusterImportTarget(other);
      int[] label = {first.defineNames(List.of("A"), List.of(), List.of()).labels().token("A")};
      first.fence(label, new int[0]);
      CompletableFuture<?> turn =
          CompletableFuture.supplyAsync(() -> second.fence(label, new int[0]));

      Thread.sleep(LONG_IMPORT);
      assertThat(turn).isNotDone();
      first.unfence();

      turn.get();
    }
  }
}
