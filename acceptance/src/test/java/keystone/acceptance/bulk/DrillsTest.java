package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.acceptance.Keystone;
import keystone.acceptance.Scratch;
import keystone.acceptance.TestCluster;
import keystone.acceptance.monitor.Patience;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Follows the runbook's drills for lost partitions, a lost bucket, and more partitions. */
@Timeout(900)
final class DrillsTest {
  @Test
  void partitionsThatLoseTheirThreeDisksAreRebuilt() throws Exception {
    try (TestCluster cluster = TestCluster.start(8, "--storage", 4, "--memory", "8m")) {
      Payments payments = pay(cluster);
      cluster.query("CALL keystone.checkpoint('all paid')");
      assertThat(cluster.run("admin rebuild").succeeded().out()).contains("No partition is down");
      cluster.kill(name -> name.matches("storage-[012]"));
      // Until the directory has noticed.
      Patience.await(() -> cluster.run("admin rebuild", "--check").exitCode() != 0);
      assertThat(cluster.run("admin rebuild").err()).contains("may not be lost");
      IntStream.range(0, 3)
          .forEach(node -> Scratch.delete(cluster.folder().resolve("storage-" + node)));
      Process up = Keystone.start("up", "--dir", cluster.folder());

      Keystone.Outcome check;
      do {
        check = cluster.run("admin rebuild", "--check");
      } while (check.exitCode() != 0);
      assertThat(check.out()).contains("go back to", "Nothing was changed");
      assertThat(cluster.run("admin rebuild").succeeded().out()).contains("are rebuilt");

      up.waitFor();
      assertThat(Payments.graphOf(cluster.driver())).isEqualTo(payments.graphAt(Long.MAX_VALUE));
    }
  }

  @Test
  void aBackupBySeveralWorkersIsRestoredIntoMorePartitionsByARunThatResumes() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, "--memory", "8m");
        TestCluster wider = TestCluster.start(9);
        BlobStore bucket =
            S3BlobStore.open(
                S3Settings.local(List.of(URI.create("http://" + wider.addresses("blob")))))) {
      Payments payments = pay(cluster);
      cluster.query("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
      Map<String, Object> cursor = cluster.query("CALL db.cdc.current()").getFirst().asMap();
      String to = "--to-endpoint=http://" + wider.addresses("blob");
      assertThat(cluster.run("backup", "--to-endpoint=http://" + cluster.addresses("blob")).err())
          .contains("the cluster's own");
      assertThat(cluster.run("backup", to, "--workers=2").err()).contains("--name");

      // One of so many cannot have had every object to copy.
      assertThat(cluster.run("backup", to, "--name=monday", "--workers=1000000").succeeded().out())
          .contains("objects to go");
      assertThat(wider.run("restore", "--to-checkpoint=backup:monday").err())
          .contains("only an unfinished backup");
      cluster.run("backup", to, "--name=monday", "--workers=2", "--worker=0").succeeded();
      assertThat(
              cluster
                  .run("backup", to, "--name=monday", "--workers=2", "--worker=1")
                  .succeeded()
                  .out())
          .contains("Backed up");
      var repeat = cluster.run("backup", to, "--name=monday");
      assertThat(repeat.exitCode()).isNotZero();
      assertThat(repeat.err()).contains("already has");
      cluster.run("backup", to, "--keep=1").succeeded();
      assertThat(cluster.query("CALL keystone.checkpoints()").toString()).doesNotContain("backup");
      assertThat(wider.run("restore", "--to-checkpoint=backup:monday").err())
          .contains("no checkpoint named");
      cluster.kill(_ -> true);

      BlobInfo object = objects(bucket, ".*/p2/.*\\.seg").getLast();
      byte[] bytes =
          bucket.get(object.name(), 0, (int) object.sizeBytes(), Urgency.DURABILITY).join();
      bucket.delete(object.name()).join();
      assertThat(wider.run("restore", "--to-time=latest").err())
          .contains("lacks the object " + object.name());
      // That was noticed before anything was staged, and damage is not.
      bucket.put(object.name(), ByteBuffer.allocate(bytes.length), Priority.DURABILITY).join();
      assertThat(wider.run("restore", "--to-time=latest").exitCode()).isNotZero();
      List<BlobInfo> receipts = objects(bucket, ".*-made");
      String finished =
          receipts.stream()
              .map(receipt -> receipt.name().replace("made", ".*"))
              .collect(Collectors.joining("|"));
      List<BlobInfo> staged = objects(bucket, finished);
      bucket.put(object.name(), ByteBuffer.wrap(bytes), Priority.DURABILITY).join();
      wider.run("restore", "--to-time=latest").succeeded();

      assertThat(staged).isNotEmpty();
      assertThat(objects(bucket, finished)).as("what was not made twice").isSubsetOf(staged);
      assertThat(Payments.graphOf(wider.driver())).isEqualTo(payments.graphAt(Long.MAX_VALUE));
      assertThatThrownBy(() -> wider.query("CALL db.cdc.query($id)", cursor))
          .hasMessageContaining("before a restore");
      assertThat(
              wider
                  .query(
                      "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first, [{select: 'import'}]) YIELD event RETURN event.types")
                  .toString())
          .contains("PAID");
      wider.run("admin erase").succeeded();
      assertThat(objects(bucket, ".*-made")).isEmpty();
      assertThat(Payments.graphOf(wider.driver())).isEqualTo(payments.graphAt(Long.MAX_VALUE));
    }
  }

  private static Payments pay(TestCluster cluster) throws InterruptedException {
    try (Payments payments = new Payments(cluster.driver())) {
      payments.awaitMore();
      payments.awaitMore();
      return payments;
    }
  }

  private static List<BlobInfo> objects(BlobStore bucket, String pattern) {
    return bucket.list("").join().stream()
        .filter(object -> object.name().matches(pattern))
        .toList();
  }
}
