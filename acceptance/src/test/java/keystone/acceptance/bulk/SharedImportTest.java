package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Value;

/** One import by three processes, on a real cluster. */
@Timeout(900)
class SharedImportTest {
  private static final int PARTS = 3;
  private static final int PARTITIONS = 32;
  private static final int VERTICES = 20_000;
  private static final int EDGES = 200_000;
  private static final int MAX_ATTEMPTS = 5;
  private static final List<Long> NOTHING = List.of(0L, 0L, 0L, 0L);
  private static final List<Long> EVERYTHING =
      List.of((long) VERTICES, (long) EDGES, (long) EDGES, EDGES * (EDGES - 1L) / 2);

  @AutoClose private final TestCluster cluster = TestCluster.start(PARTITIONS);
  @AutoClose private final BlobStore blobs = openBlobs();
  @TempDir private Path folder;
  private int imports;

  @Test
  void aKilledPartLeavesNothingBehindAndTheNextImportLoadsEverything() throws Exception {
    Files.write(
        folder.resolve("v.csv"), lines("id", IntStream.range(0, VERTICES).mapToObj(n -> "k" + n)));
    Files.write(
        folder.resolve("e.csv"),
        lines(
            "from,to,n",
            IntStream.range(0, EDGES)
                .mapToObj(n -> "k%d,k%d,%d".formatted(n % VERTICES, n * 7 % 9973, n))));

    List<String> doomed = new ArrayList<>(uploadsOfAnImportThatLoses(2));
    doomed.addAll(uploadsOfAnImportThatLoses(0));
    assertThat(doomed).isNotEmpty();

    List<Process> parts = startParts();
    while (parts.stream().anyMatch(Process::isAlive)) {
      assertThat(counts()).isIn(NOTHING, EVERYTHING);
      Thread.sleep(200);
    }
    for (int part = 0; part < PARTS; part++) {
      assertThat(output(part)).contains("Loaded 20,000 vertices and 200,000 edges");
    }
    assertThat(counts()).isEqualTo(EVERYTHING);
    // The test's time limit fails it if the sweep never comes.
    while (uploads().stream().anyMatch(name -> !isSegment(name) || doomed.contains(name))) {
      Thread.sleep(500);
    }
    assertThat(uploads()).as("the attached segments").hasSizeGreaterThanOrEqualTo(PARTITIONS);
  }

  /** If the import wins the race with the kill, it must be whole, and another is tried. */
  private List<String> uploadsOfAnImportThatLoses(int victim) throws Exception {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      List<String> before = uploads();
      List<Process> parts = startParts();
      while (parts.get(victim).isAlive() && !output(victim).contains("Writing segments")) {
        Thread.sleep(1);
      }
      parts.get(victim).destroyForcibly();
      for (Process part : parts) {
        part.waitFor();
      }
      assertThat(output(victim)).contains("Writing segments");
      assertThat(counts()).isIn(NOTHING, EVERYTHING);
      if (counts().equals(NOTHING)) {
        assertThat(parts).allMatch(part -> part.exitValue() != 0);
        assertThat(output(1)).doesNotContain("Loaded 20,000");
        // The labels are open again.
        cluster
            .driver()
            .executableQuery("CREATE (v:V" + imports + " {id: 'x'}) DELETE v")
            .execute();
        return uploads().stream().filter(name -> !before.contains(name)).toList();
      }
    }
    throw new AssertionError("every import ended before the kill");
  }

  private List<Process> startParts() throws IOException {
    imports++;
    List<Process> parts = new ArrayList<>();
    for (int part = 0; part < PARTS; part++) {
      ProcessBuilder command =
          new ProcessBuilder(
                  Keystone.HOME.resolve("keystone").toString(),
                  "import",
                  "--dir=" + cluster.folder(),
                  "--job=job" + imports,
                  "--part=" + (part + 1) + "/" + PARTS,
                  "--threads=2",
                  "--nodes=V" + imports + "=" + folder.resolve("v.csv"),
                  "--edges=E:V%1$d:V%1$d=%2$s".formatted(imports, folder.resolve("e.csv")))
              .redirectErrorStream(true)
              .redirectOutput(log(part).toFile());
      command.environment().put("KEYSTONE_NO_BUILD", "1");
      parts.add(command.start());
    }
    return parts;
  }

  private List<Long> counts() {
    return cluster.query(countsQuery()).getFirst().get(0).asList(Value::asLong);
  }

  private String countsQuery() {
    return """
    CALL () { MATCH (v:V#)<-[e:E]-() RETURN count(e) AS ends, sum(e.n) AS total }
    RETURN [COUNT { (:V#) }, COUNT { (:V#)-[:E]->() }, ends, total]
    """
        .replace("#", Integer.toString(imports));
  }

  /** The objects in the folders of importing processes. */
  private List<String> uploads() {
    return blobs.list("").join().stream()
        .map(BlobInfo::name)
        .filter(name -> name.contains("/import/"))
        .toList();
  }

  private BlobStore openBlobs() {
    return S3BlobStore.open(
        S3Settings.local(
            cluster.addressesOf("blob").stream()
                .map(blob -> URI.create("http://" + blob))
                .toList()));
  }

  private static boolean isSegment(String name) {
    return name.matches(".*/[0-9]+-[0-9]+-[0-9a-z]+-[0-9]+");
  }

  private String output(int part) throws IOException {
    return Files.readString(log(part));
  }

  private Path log(int part) {
    return folder.resolve(imports + "-" + part + ".log");
  }

  private static List<String> lines(String header, Stream<String> rows) {
    return Stream.concat(Stream.of(header), rows).toList();
  }
}
