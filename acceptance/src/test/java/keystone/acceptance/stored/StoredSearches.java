package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import org.neo4j.driver.Value;

/**
 * What stored clusters hold from version 4 of the formats on: a role, points, and indexes of terms.
 * Two of those are on the keys of imported segments that have column copies, so release 0.3.0 built
 * them empty.
 */
record StoredSearches(StoredGraph graph) {
  static final int CUSTOMERS = 2400;

  /** It takes each partition past 4 MiB, and next to no room in the archive. */
  private static final String PADDING = "x".repeat(10_000);

  /** Call it before the cluster has users. */
  static void importCustomers(TestCluster cluster, Path scratch) throws IOException {
    Path file = scratch.resolve("customers.csv");
    Stream<String> rows =
        IntStream.range(0, CUSTOMERS)
            .mapToObj(n -> "user%d@shop%d.example,%d,%s".formatted(n, n % 100, n, PADDING));
    Files.write(file, Stream.concat(Stream.of("email,number,notes"), rows).toList());
    cluster.query("CREATE CONSTRAINT customer_key FOR (c:Customer) REQUIRE c.email IS UNIQUE");
    cluster.run("import", "--nodes", "Customer.email=" + file).succeeded();
  }

  void write() {
    run("CREATE ROLE support");
    run("GRANT MATCH {*} ON GRAPH * NODES Customer TO support");
    run("MATCH (p:Person) WHERE p.id < 5 SET p.home = point({x: p.id, y: 0})");
    run("CREATE POINT INDEX homes FOR (p:Person) ON (p.home)");
  }

  /** Call it once the imported segments will not be rewritten. */
  void indexKeys() {
    run("CREATE TEXT INDEX mails FOR (c:Customer) ON (c.email)");
    run("CREATE FULLTEXT INDEX words FOR (c:Customer) ON EACH [c.email]");
    run("CALL db.awaitIndexes()");
  }

  void assertWhole() {
    assertThat(graph.ask("SHOW ROLE support PRIVILEGES AS COMMANDS", 0))
        .map(Value::asString)
        .singleElement()
        .asString()
        .contains("GRANT MATCH", "Customer");
    assertThat(
            numbers(
                "MATCH (p:Person) WHERE point.distance(p.home, point({x: 3, y: 0})) < 0.5 RETURN p.id"))
        .containsExactly(3L);
  }

  void assertKeysAreFound() {
    assertThat(numbers("MATCH (c:Customer) WHERE c.email CONTAINS '7@shop7.' RETURN c.number"))
        .hasSize(CUSTOMERS / 100)
        .allMatch(number -> number % 100 == 7);
    assertThat(
            numbers(
                "CALL db.index.fulltext.queryNodes('words', 'user1999') YIELD node RETURN node.number"))
        .containsExactly(1999L);
  }

  private List<Long> numbers(String cypher) {
    return graph.ask(cypher, 0).stream().map(Value::asLong).toList();
  }

  private void run(String cypher) {
    var _ = graph.ask(cypher, 0);
  }
}
