package keystone.acceptance.stored;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.io.ByteWriter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Read;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Erases a person from a real cluster, and searches every file of it and of a new backup. */
@Timeout(600)
final class ErasureTest {
  private static final String SECRET = "Erased-Person";
  private static final String KEPT = "Kept-Person";
  private static final int LAST_LABELS = Catalog.FIRST_INTERNAL_LABEL + 2;
  private static final int SEALED_PROPERTY = 2;
  private static final Unique ANY_CONSTRAINT =
      new Unique(
          1, "", 1, List.of(0), Unique.FIRST_ENTRY_LABEL, Unique.State.READY, 0, Unique.NO_WORKER);

  @Test
  void whatWasDeletedOrOverwrittenIsInNoFile(@TempDir Path backups) throws IOException {
    try (TestCluster cluster = TestCluster.start(4, "--memory", "64m")) {
      Map<String, Object> names = Map.of("secret", SECRET, "kept", KEPT);
      cluster.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.email IS UNIQUE");
      cluster.query("CREATE INDEX FOR (p:Person) ON (p.name)");
      cluster.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.name IS UNIQUE");
      // An entry holds a digest of its value, and its owner's key.
      String digest =
          requireNonNull(requireNonNull(UniqueEntries.of(ANY_CONSTRAINT, List.of(SECRET))).text());
      cluster.query(
          "UNWIND range(1, 20000) AS n CREATE (:Person {email: 'e' + n, name: $kept + n})", names);
      cluster.query(
          """
          MATCH (other:Person {email: 'e1'}) SET other.note = $secret
          CREATE (p:Person:Vip {email: $secret + '@example.com', name: $secret})-[:PAID {memo: $secret}]->(other)
          """,
          names);
      cluster.run("backup", "--to", backups.resolve("before")).succeeded();
      // Its id is a digest of its key, which the record of its last labels holds only sealed.
      ByteWriter id = new ByteWriter();
      id.writeLong(cluster.query("MATCH (p:Vip) RETURN id(p)").getFirst().get(0).asLong());
      String idBytes = new String(id.toArray(), ISO_8859_1);
      cluster.query("MATCH (p:Person {name: $secret}) DETACH DELETE p", names);
      assertThat(filesWith(idBytes, cluster.folder())).isEmpty();
      String sealed = sealedLastLabels(cluster);
      assertThat(filesWith(sealed, cluster.folder())).isNotEmpty();
      cluster.query("MATCH (p:Person {email: 'e1'}) REMOVE p.note");
      assertThat(filesWith(SECRET, cluster.folder()))
          .anyMatch(file -> file.startsWith("blob"))
          .anyMatch(file -> file.contains("/cache/"))
          .anyMatch(file -> file.contains("/wal-"));

      assertThat(filesWith(digest, backups.resolve("before"))).isNotEmpty();

      cluster.kill("storage-1"::equals);
      CompletableFuture<Keystone.Outcome> erase =
          CompletableFuture.supplyAsync(() -> cluster.run("admin erase", "--timeout", "3m"));
      // It waits for the dead node, and partitions move meanwhile.
      cluster.run("up", "--storage", 4).succeeded();
      cluster.run("admin drain", "storage-1").succeeded();
      assertThat(erase.join().succeeded().out()).contains("Nothing that was deleted");

      assertThat(filesWith(SECRET, cluster.folder())).isEmpty();
      assertThat(filesWith(digest, cluster.folder())).isEmpty();
      assertThat(filesWith(idBytes, cluster.folder())).isEmpty();
      assertThat(filesWith(sealed, cluster.folder())).isEmpty();
      cluster.run("backup", "--to", backups.resolve("after")).succeeded();
      assertThat(filesWith(SECRET, backups.resolve("after"))).isEmpty();
      assertThat(filesWith(KEPT, backups.resolve("after"))).isNotEmpty();
      assertThat(cluster.query("MATCH (p:Person) RETURN count(p)").getFirst().get(0).asInt())
          .isEqualTo(20_000);
    }
  }

  /** The sealed bytes of the cluster's only record of last labels. */
  private static String sealedLastLabels(TestCluster cluster) {
    Projection wholeRows = new Projection(true, false, new int[0], true, false);
    ReadSpec scan = new ReadSpec.Scan(LAST_LABELS, List.of(), Limit.NONE, wholeRows);
    try (ClusterSession session = new ClusterSession(cluster.addressesOf("directory"))) {
      PropertyMap row =
          session.call(own ->
              own.read(reader -> {
                try (Read read = reader.open(scan, ReadInput.NONE)) {
                  return requireNonNull(read.next()).wholeRows().getFirst();
                }
              }));
      return new String((byte[]) requireNonNull(row.get(SEALED_PROPERTY)), ISO_8859_1);
    }
  }

  private static List<String> filesWith(String text, Path folder) throws IOException {
    List<String> found = new ArrayList<>();
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        try {
          if (Files.isDirectory(entry)) {
            filesWith(text, entry).forEach(inner -> found.add(entry.getFileName() + "/" + inner));
          } else if (new String(Files.readAllBytes(entry), ISO_8859_1).contains(text)) {
            found.add(entry.getFileName().toString());
          }
        } catch (NoSuchFileException _) {
          // The running cluster has just deleted it.
        }
      }
    }
    return found;
  }
}
