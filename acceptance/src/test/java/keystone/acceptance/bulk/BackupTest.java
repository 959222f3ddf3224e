package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.exceptions.Neo4jException;

/** Backs a cluster up under load, loses every disk of it, and restores into a larger one. */
@Timeout(900)
final class BackupTest {
  private static final int PARTITIONS = 8;
  private static final String PASSWORD = "a long password";
  private static final Pattern VERSION = Pattern.compile("Backed up version (\\d+) ");

  @TempDir private Path scratch;

  private record Lost(List<String> graphOfBackup, long highestEdgeId, String elementId) {}

  @Test
  void aBackupUnderLoadHoldsExactlyTheGraphOfItsVersion() throws Exception {
    Lost lost = backUpAndLoseTheCluster();
    assertThat(files(backups()).filter(file -> file.toString().endsWith(".backup"))).hasSize(1);

    try (TestCluster cluster = TestCluster.start(PARTITIONS, "--storage", 4);
        Driver root = signIn(cluster)) {
      refusesDamage(cluster);
      cluster.run("restore", "--from", backups()).succeeded();

      assertThat(Payments.graphOf(root)).isEqualTo(lost.graphOfBackup);
      assertThatThrownBy(() -> cluster.query("MATCH (n) RETURN n"))
          .isInstanceOf(Neo4jException.class);
      assertThat(ask(root, "SHOW INDEXES YIELD name RETURN collect(name)")).contains("by_serial");
      assertThat(ask(root, "SHOW CONSTRAINTS YIELD name RETURN name")).contains("account_key");
      assertThat(
              ask(
                  root,
                  "MATCH ()-[r]->() WHERE elementId(r) = '%s' RETURN type(r)"
                      .formatted(lost.elementId)))
          .contains("KEPT");
      long receipts = Long.parseLong(ask(root, "MATCH (r:Receipt) RETURN count(r)"));
      ask(root, "UNWIND range(1, 1000) AS n CREATE (:Receipt) RETURN count(*)");
      assertThat(ask(root, "MATCH (r:Receipt) RETURN count(r)")).isEqualTo("" + (receipts + 1000));
      String edgeId = ask(root, "MATCH (a:Account {id: 0}) CREATE (a)-[p:PAID]->(a) RETURN id(p)");
      assertThat(Long.parseLong(edgeId)).isGreaterThan(lost.highestEdgeId);
      assertThat(cluster.run("restore", "--from", backups()).err()).contains("has been written to");
    }
  }

  private Lost backUpAndLoseTheCluster() throws InterruptedException {
    // So little memory that flushes and merges never stop.
    try (TestCluster cluster = TestCluster.start(PARTITIONS, "--memory", "8m");
        Driver root = signIn(cluster)) {
      cluster.query(
          "CALL keystone.setUser('root', {password: '%s', role: 'admin'})".formatted(PASSWORD));
      Payments payments = new Payments(root);
      String elementId = ask(root, "CREATE ()-[r:KEPT]->() RETURN elementId(r)").replace("\"", "");
      long acknowledged;
      Matcher version;
      try (payments) {
        payments.awaitMore();
        cluster.run("backup", "--to", backups()).succeeded();
        cluster.kill("storage-1"::equals);
        payments.awaitMore();
        acknowledged = payments.latestVersion();
        version =
            VERSION.matcher(
                cluster.run("backup", "--to", backups(), "--keep", 1).succeeded().out());
        payments.awaitMore();
      }
      assertThat(version.find()).isTrue();
      long backedUp = Long.parseLong(version.group(1));
      assertThat(backedUp).isBetween(acknowledged, payments.latestVersion() - 1);
      return new Lost(payments.graphAt(backedUp), payments.highestEdgeId(), elementId);
    }
  }

  /** Each refusal must leave the cluster fit for the restore that follows. */
  private void refusesDamage(TestCluster cluster) throws IOException {
    Path object =
        files(backups().resolve("keystone-objects"))
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    byte[] whole = Files.readAllBytes(object);
    byte[] flipped = whole.clone();
    flipped[flipped.length / 2] ^= 1;
    Files.write(object, flipped);
    assertThat(refusal(cluster)).contains("damaged", object.toString());
    Files.delete(object);
    assertThat(Keystone.run("restore", "--check", "--from", backups()).err()).contains("missing");
    Files.write(object, whole);

    Path description = files(backups()).findFirst().orElseThrow();
    whole = Files.readAllBytes(description);
    Files.write(description, Arrays.copyOf(whole, whole.length - 1));
    assertThat(refusal(cluster)).contains("cut short");
    Files.delete(description);
    assertThat(refusal(cluster)).contains("no finished backup");
    Files.write(description, whole);
  }

  private String refusal(TestCluster cluster) {
    Keystone.Outcome outcome = cluster.run("restore", "--from", backups());
    assertThat(outcome.exitCode()).isOne();
    return outcome.err();
  }

  private Path backups() {
    return scratch.resolve("backups");
  }

  private static Stream<Path> files(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList().stream();
    }
  }

  private static Driver signIn(TestCluster cluster) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic("root", PASSWORD));
  }

  private static String ask(Driver driver, String cypher) {
    return driver.executableQuery(cypher).execute().records().getFirst().get(0).toString();
  }
}
