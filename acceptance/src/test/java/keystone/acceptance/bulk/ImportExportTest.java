package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Value;
import org.neo4j.driver.types.Entity;

/** Import and export on a real cluster, through the command line. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ImportExportTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(32);

  @Test
  void anExportReadsBackToTheSameGraph(@TempDir Path folder) throws IOException {
    cluster.query("MATCH (n) DETACH DELETE n");
    cluster.query("CREATE CONSTRAINT FOR (n:`Odd, (label)`) REQUIRE n.`a:b` IS UNIQUE");
    cluster.query("CREATE CONSTRAINT Empty_id FOR (n:Empty) REQUIRE n.id IS UNIQUE");
    cluster.query(
        """
        CREATE (a:`Odd, (label)` {`a:b`: 7, mixed: 1, text: '', lines: $lines, bytes: $bytes}),
          (b:`Odd, (label)` {`a:b`: '7', mixed: '1', none: [], tags: ['x;y', ''], n: [1, 2]}),
          (c:`Odd, (label)` {`a:b`: ''}),
          (d:Note {mixed: 1.0, nan: 0.0 / 0.0, tiny: 4.9E-324, zip: '007', flags: [true]}),
          (e {at: datetime('2020-01-02T03:04:05.6+01:00[Europe/Paris]'), on: date('2020-02-29'),
              wait: duration('P1M-2DT3.5S'), clock: time('10:00+02:00'), times: [localtime('23:59')]}),
          (a)-[:PAID {sum: 1.5}]->(b), (a)-[:PAID {sum: 1.5}]->(b), (b)-[:PAID {sum: 'all'}]->(a),
          (c)-[:`is "like"`]->(c), (d)-[:ON]->(e), (e)-[:ON {`;|;`: 1}]->(a),
          (f:`Odd, (label)`:`=L` {`a:b`: '=1+1', `@id`: 'x;=2*3', tags: ['x', '=4'], phone: '+49 1'}),
          (f)-[:`=T` {note: '@SUM(1)'}]->(f), (a)-[:ON]->(f)
        """,
        Map.of("lines", " \"a\",\r\nb\r", "bytes", new byte[] {0, -1}));
    List<String> original = graph();
    Path exported = folder.resolve("export");
    succeeds(cluster.run("export", "--to", exported));
    try (Stream<Path> files = Files.list(exported)) {
      for (Path file : files.toList()) {
        assertThat(Files.readString(file)).doesNotContainPattern("(?m)(^|[,;\\t])\"*[=@]");
      }
    }
    assertThat(cluster.run("export", "--to", exported).err()).contains("not an empty folder");

    cluster.query("MATCH (n) DETACH DELETE n");
    cluster.query("DROP CONSTRAINT Empty_id");
    succeeds(cluster.run("import", "--from", exported));
    assertThat(graph()).hasSize(14).isEqualTo(original);
    assertThat(cluster.query("SHOW CONSTRAINTS").toString()).contains("Empty_id");

    Files.delete(exported.resolve("manifest.csv"));
    assertThat(cluster.run("import", "--from", exported).err()).contains("not a finished export");
  }

  @Test
  void readersSeeAllOfAnImportOrNoneWhileWritersCarryOn(@TempDir Path folder) throws IOException {
    cluster.query("CREATE CONSTRAINT FOR (n:Shop) REQUIRE n.id IS UNIQUE");
    cluster.query("CREATE (:Shop {id: 0, sales: 0})");
    Path buyers = Files.writeString(folder.resolve("buyers.csv"), "id\n" + lines("%s\n"));
    Path visits = Files.writeString(folder.resolve("visits.csv"), "buyer,shop\n" + lines("%s,0\n"));
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Long> sales = CompletableFuture.supplyAsync(() -> sellUntil(done));
    CompletableFuture<Keystone.Outcome> importing =
        CompletableFuture.supplyAsync(
            () ->
                cluster.run(
                    "import",
                    "--nodes",
                    "Buyer=" + buyers,
                    "--edges",
                    "VISITED:Buyer:Shop=" + visits),
            Thread::startVirtualThread);
    try {
      while (!importing.isDone()) {
        assertThat(counts()).isIn(List.of(0L, 0L), List.of(2000L, 2000L));
      }
    } finally {
      done.set(true);
    }
    succeeds(importing.join());
    assertThat(counts()).containsExactly(2000L, 2000L);
    long sold = sales.join();
    assertThat(cluster.query("MATCH (s:Shop) RETURN s.sales").getFirst().get(0).asLong())
        .isEqualTo(sold);
  }

  @Test
  void longRowsLoadInASmallHeapOnManyThreads(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("letters.csv"), "id,text\n");
    for (int id = 0; id < 24; id++) {
      Files.writeString(
          file, id + "," + "\u6f22".repeat(2_000_000) + "\n", StandardOpenOption.APPEND);
    }
    succeeds(
        Keystone.runProgram(
            "env",
            "",
            "KEYSTONE_JAVA_OPTIONS=-Xmx512m",
            Keystone.HOME.resolve("keystone"),
            "import",
            "--dir=" + cluster.folder(),
            "--threads=32",
            "--nodes=Letter=" + file));
    String count = "MATCH (l:Letter) DELETE l RETURN count(*)";
    assertThat(cluster.query(count).getFirst().get(0).asLong()).isEqualTo(24);
  }

  private long sellUntil(AtomicBoolean done) {
    long sold = 0;
    for (; !done.get(); sold++) {
      cluster
          .driver()
          .executableQuery("MATCH (s:Shop {id: 0}) SET s.sales = s.sales + 1")
          .execute();
    }
    return sold;
  }

  private List<Long> counts() {
    return cluster
        .query("RETURN [COUNT { (:Buyer) }, COUNT { (:Shop {id: 0})<-[:VISITED]-() }]")
        .getFirst()
        .get(0)
        .asList(Value::asLong);
  }

  private List<String> graph() {
    return cluster
        .query(
            """
            MATCH (n) RETURN [n] AS parts, labels(n) AS names
            UNION ALL MATCH (a)-[r]->(b) RETURN [a, r, b] AS parts, [type(r)] AS names
            """)
        .stream()
        .map(row -> row.get("names") + " " + row.get("parts").asList(part -> show(part.asEntity())))
        .sorted()
        .toList();
  }

  private static String show(Entity entity) {
    return new TreeMap<>(entity.asMap(value -> value.type().name() + " " + value)).toString();
  }

  private static String lines(String format) {
    return IntStream.range(0, 2000).mapToObj(format::formatted).collect(Collectors.joining());
  }

  private static void succeeds(Keystone.Outcome outcome) {
    assertThat(outcome.exitCode()).as(outcome.err()).isZero();
  }
}
