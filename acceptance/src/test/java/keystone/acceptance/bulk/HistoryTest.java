package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.Scratch;
import keystone.acceptance.TestCluster;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.Neo4jException;

/**
 * Follows the runbook's drills: every disk but the bucket's is lost, and a bad delete is undone.
 */
@Timeout(900)
final class HistoryTest {
  private static final int PARTITIONS = 8;
  private static final String PASSWORD = "a long password";
  private static final Pattern RESTORED =
      Pattern.compile("version (\\d+) of cluster ([0-9a-f]{16})");

  @Test
  void aClusterThatLosesEveryDiskUnderLoadComesBackInPlace() throws Exception {
    // So little memory that flushes, spills and merges never stop.
    try (TestCluster cluster = TestCluster.start(PARTITIONS, "--memory", "8m");
        Driver before = signIn(cluster);
        Driver after = signIn(cluster)) {
      cluster.query(
          "CALL keystone.setUser('root', {password: '%s', role: 'admin'})".formatted(PASSWORD));
      Payments payments = new Payments(before);
      long archived;
      try (payments) {
        payments.awaitMore();
        before.executableQuery("CALL keystone.checkpoint('base')").execute();
        cluster.kill("storage-0"::equals);
        payments.awaitMore();
        archived = payments.latestVersion();
        awaitArchive(cluster, archived);
      }
      loseEveryDisk(cluster);
      cluster.run("up").succeeded();

      Matcher restored = point(cluster.run("restore", "--to-time", "latest", "--in-place"));

      long version = Long.parseLong(restored.group(1));
      assertThat(version).isGreaterThanOrEqualTo(archived);
      assertThat(Payments.graphOf(after)).isEqualTo(payments.graphAt(version));
      assertThat(after.executableQuery("SHOW INDEXES").execute().records().toString())
          .contains("by_serial");
      assertThatThrownBy(() -> cluster.query("MATCH (n) RETURN n"))
          .isInstanceOf(Neo4jException.class);

      // The first cluster's objects stay until its history is given up, and then only those in use.
      List<String> inherited = objectsOf(cluster, restored.group(2));
      assertThat(inherited)
          .anyMatch(name -> name.contains("epochs"))
          .anyMatch(name -> name.contains(".seg"));
      cluster.run("admin erase").succeeded();
      assertThat(objectsOf(cluster, restored.group(2)))
          .noneMatch(name -> name.matches(".*(epochs|changes|checkpoints).*"));
      cluster.run("down").succeeded();
      loseFolders(cluster);
      cluster.run("up").succeeded();
      assertThat(point(cluster.run("restore", "--to-time", "latest")).group(2))
          .isNotEqualTo(restored.group(2));
      try (Driver again = signIn(cluster)) {
        assertThat(Payments.graphOf(again)).isEqualTo(payments.graphAt(version));
      }
    }
  }

  @Test
  void aCopyFromBeforeABadDeleteHasAnImportThatHasSinceBeenMergedAway(@TempDir Path scratch)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(PARTITIONS, "--memory", "8m");
        TestCluster copy = TestCluster.start(PARTITIONS)) {
      Path file =
          Files.write(
              scratch.resolve("people.csv"),
              Stream.concat(Stream.of("id,age"), IntStream.range(0, 2000).mapToObj(id -> id + ",1"))
                  .toList());
      cluster.run("import", "--nodes", "Person=" + file).succeeded();
      cluster.query("MATCH (p:Person) WHERE p.id < 500 SET p.age = 2");
      Instant good = awaitArchive(cluster, versionOfWrite(cluster, "CREATE (:Marker)"));
      cluster.query("CREATE INDEX later FOR (p:Person) ON (p.age)");
      for (int round = 0; round < 30; round++) {
        cluster.query("MATCH (p:Person) SET p.age = p.age + 1, p.filler = range(1, 20)");
      }
      awaitArchive(cluster, versionOfWrite(cluster, "MATCH (p:Person) DELETE p"));
      cluster.query("CALL keystone.checkpoint('empty')");
      assertThat(cluster.run("admin erase").err()).contains("the checkpoint 'empty'");
      String source = "--source-endpoint=http://" + cluster.addresses("blob");

      assertThat(copy.run("restore", source, "--to-time", "2001-01-01T00:00:00Z").err())
          .contains("no graph of that time", "cluster ");
      assertThat(copy.run("restore", source, "--to-time", "2001-01-01T00:00:00").err())
          .contains("with its zone");
      assertThat(copy.run("restore", "--to-time", "latest").err())
          .contains("no other cluster's history");
      assertThat(cluster.run("restore", "--check", "--to-checkpoint", "empty").out())
          .contains("the checkpoint 'empty'");
      copy.run("restore", source, "--to-time", good).succeeded();

      assertThat(copy.query("MATCH (p:Person) RETURN count(p), sum(p.age)").getFirst().values())
          .hasToString("[2000, 2500]");
      assertThat(copy.query("SHOW INDEXES").toString()).doesNotContain("later");
      assertThat(cluster.query("MATCH (p:Person) RETURN p")).isEmpty();
    }
  }

  private static long versionOfWrite(TestCluster cluster, String statement) {
    try (Session session = cluster.driver().session()) {
      session.run(statement).consume();
      return Long.parseLong(
          session.lastBookmarks().iterator().next().value().replaceAll(".*\\D", ""));
    }
  }

  /** Returns a time by which the archive had the version. */
  private static Instant awaitArchive(TestCluster cluster, long version) {
    while (true) {
      Matcher found =
          RESTORED.matcher(cluster.run("restore", "--check", "--to-time", "latest").out());
      if (found.find() && Long.parseLong(found.group(1)) >= version) {
        return Instant.now();
      }
    }
  }

  private static void loseEveryDisk(TestCluster cluster) throws IOException {
    cluster.kill(name -> !name.startsWith("blob") && !name.equals("storage-0"));
    loseFolders(cluster);
  }

  private static void loseFolders(TestCluster cluster) throws IOException {
    try (Stream<Path> folders = Files.list(cluster.folder())) {
      folders
          .filter(folder -> folder.getFileName().toString().matches("(directory|storage)-.*"))
          .forEach(Scratch::delete);
    }
  }

  private static List<String> objectsOf(TestCluster cluster, String clusterId) {
    try (BlobStore blobs =
        S3BlobStore.open(
            S3Settings.local(List.of(URI.create("http://" + cluster.addresses("blob")))))) {
      return blobs.list("").join().stream()
          .map(BlobInfo::name)
          .filter(name -> name.contains(clusterId + "/"))
          .toList();
    }
  }

  private static Matcher point(Keystone.Outcome outcome) {
    Matcher found = RESTORED.matcher(outcome.succeeded().out());
    assertThat(found.find()).isTrue();
    return found;
  }

  private static Driver signIn(TestCluster cluster) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic("root", PASSWORD));
  }
}
