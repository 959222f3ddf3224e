package keystone.acceptance.realdata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.Servers;
import keystone.bench.finbench.FinBenchFile;
import keystone.bench.finbench.FinBenchRead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;

/** IBM's AMLSim sample and LDBC FinBench's example, once imported, answer as they do in Neo4j. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RealDataTest {
  // A higher -Drealdata.starts finds rarer bugs, by how much was not measured. It is low to keep
  // the suite short; raise it after a change to the planner. See journal/cypher-front-end.md.
  private static final int STARTS_PER_QUERY = Integer.getInteger("realdata.starts", 20);

  private static final List<String> AML_TRAVERSALS =
      List.of(
          """
          MATCH (:Holder {id: $id})-[:PAID]->(:Holder)<-[:PAID]-(b:Holder)
          RETURN count(DISTINCT b) AS linked, count(DISTINCT CASE WHEN b.isFraud = 1 THEN b END) AS fraudulent\
          """,
          """
          MATCH (:Holder {id: $id})-[t1:PAID]->(:Holder)-[t2:PAID]->(c:Holder)
          WHERE t1.time >= 30 AND t2.time >= 30
          RETURN c.id AS id, round(sum(t2.value), 2) AS total ORDER BY total DESC, id LIMIT 10\
          """,
          """
          MATCH (:Holder {id: $id})-[t1:PAID]->(:Holder)-[t2:PAID]->(:Holder)-[t3:PAID]->(c:Holder)
          WHERE t1.time < t2.time AND t2.time < t3.time RETURN count(DISTINCT c) AS reached\
          """,
          """
          MATCH (a:Holder {id: $id})-[:PAID]->(b)-[:PAID]->(c)-[:PAID]->(a)
          RETURN b.id AS b, c.id AS c, count(*) AS rings ORDER BY b, c\
          """,
          """
          MATCH (:Holder {id: $id})-[t1:PAID]-(b)-[t2:PAID]-(c {isFraud: 1})
          RETURN t1, b, t2, c ORDER BY b.id, c.id, t1.time, t1.value, t2.time, t2.value\
          """,
          """
          MATCH p = (:Holder {id: $id})<-[:PAID*2..3]-(c)
          RETURN length(p) AS hops, c.isFraud AS fraud, count(*) AS paths ORDER BY hops, fraud\
          """);

  @AutoClose private @Nullable Servers servers;

  @BeforeAll
  void loadBothDataSets() throws IOException {
    Path aml = Keystone.dataSet("amlsim-20k");
    Path finBench = Keystone.dataSet("finbench-example").resolve("snapshot");
    servers = Servers.start();
    loadAml(servers, aml);
    loadFinBench(servers, finBench);
  }

  private static void loadAml(Servers servers, Path folder) throws IOException {
    Path holders = folder.resolve("nodes.csv");
    Path payments = folder.resolve("transactions.csv");
    servers.importIntoKeystone(
        List.of(
            "--nodes",
            "Holder=" + holders,
            "--edges",
            "PAID:Holder:Holder=" + payments,
            "--rename",
            "nodeid=id"));
    Neo4jLoader loader =
        new Neo4jLoader(
            servers,
            ',',
            column -> column.matches("value|init_balance") ? "double" : "long",
            Map.of("nodeid", "id"));
    loader.vertices(holders, "Holder");
    loader.edges(payments, "PAID", "Holder", "Holder");
  }

  private static void loadFinBench(Servers servers, Path folder) throws IOException {
    Neo4jLoader loader = new Neo4jLoader(servers, '|', FinBenchFile::typeOf, FinBenchFile.RENAMED);
    List<String> flags =
        new ArrayList<>(List.of("--skip-dangling-edges", "--type", "createTime=localdatetime"));
    FinBenchFile.RENAMED.forEach(
        (column, name) -> flags.addAll(List.of("--rename", column + "=" + name)));
    for (FinBenchFile file : FinBenchFile.ALL) {
      Path path = folder.resolve(file.fileName());
      if (file.from() == null || file.to() == null) {
        flags.addAll(List.of("--nodes", file.name() + "=" + path));
        loader.vertices(path, file.name());
      } else {
        flags.addAll(
            List.of("--edges", String.join(":", file.name(), file.from(), file.to()) + "=" + path));
        loader.edges(path, file.name(), file.from(), file.to());
      }
    }
    servers.importIntoKeystone(flags);
  }

  @Test
  void everyVertexAndEdgeIsThere() {
    assertThat(servers().onNeo4j("MATCH ()-[e]->() RETURN count(e)", Map.of()))
        .isEqualTo(List.of(List.of(120_558L + 118_005L - 173L)));
    assertThat(servers().difference("MATCH (v) RETURN v", Map.of(), false)).isEmpty();
    for (String pattern : List.of("(a)-[e]->(b)", "(a)<-[e]-(b)")) {
      String totals =
          " RETURN labels(a), type(e), labels(b), count(*), sum(a.id % 1009 * (b.id % 1013)),"
              + " sum(toInteger(coalesce(e.amount, e.value, e.ratio) * 100)), max(e.createTime)";
      assertThat(servers().difference("MATCH " + pattern + totals, Map.of(), false)).isEmpty();
    }
  }

  @Test
  void amlTraversalsAgree() {
    String starts =
        "MATCH (a:Holder) WHERE EXISTS { (a)-[:PAID*3]->(a) } OR a.id % 500 = 0 RETURN a.id AS id";
    AML_TRAVERSALS.forEach(traversal -> compare(starts, traversal));
  }

  @TestFactory
  Stream<DynamicTest> finBenchReadsAgree() throws IOException {
    List<FinBenchRead> reads = FinBenchRead.all();
    assertThat(reads).hasSize(18);
    return reads.stream()
        .map(read ->
            DynamicTest.dynamicTest(
                read.name(), () -> compare(read.parameterQuery(), read.text())));
  }

  private void compare(String parameterQuery, String query) {
    List<Record> starts;
    try (Session session = servers().neo4j().session()) {
      starts = session.run(parameterQuery + " LIMIT " + STARTS_PER_QUERY).list();
    }
    Set<Object> answers = new HashSet<>();
    for (Record start : starts) {
      Map<String, Object> parameters = FinBenchRead.parameters(start.asMap());
      assertThat(servers().difference(query, parameters, true)).isEmpty();
      answers.add(servers().onNeo4j(query, parameters));
    }
    assertThat(answers).as("different answers to %s", query).hasSizeGreaterThan(1);
  }

  private Servers servers() {
    return Objects.requireNonNull(servers);
  }
}
