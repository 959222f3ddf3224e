package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import keystone.query.graph.Graph;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryGraph;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement that waits for its client holds at most twice the heap that it is charged for. */
final class StalledStatementsTest {
  private static final int STATEMENTS = Integer.getInteger("keystone.stalledStatements", 4);

  /** For a statement's fixed parts, and for what it has yet to charge. */
  private static final long SLACK_BYTES = 100 << 10;

  private static final Pattern CLASS_ROW = Pattern.compile("\\d+: +\\d+ +(\\d+) +(\\S+)");
  private static final MemoryDatabase DATABASE = new MemoryDatabase(1);
  private static final QueryEngine ENGINE = new QueryEngine();

  private long chargedBytes;
  private long stalledChargeBytes;
  private long stalledHeapBytes;

  @BeforeAll
  static void load() {
    DATABASE.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS UNIQUE");
    DATABASE.run("CREATE FULLTEXT INDEX texts FOR (n:N) ON EACH [n.text]");
    DATABASE.run("UNWIND range(0, 8) AS id CREATE (:K {id: id})");
    DATABASE.run("MATCH (a:K), (b:K) WHERE a.id < b.id CREATE (a)-[:KNOWS {w: a.id}]->(b)");
    DATABASE.run("UNWIND range(1, 300) AS i CREATE (:N {i: i, text: 'some words ' + i})");
    DATABASE.run("CALL gds.graph.project('g', '*', '*')");
  }

  static Stream<String> statements() {
    String one = "MATCH (a:K {id: 0}) ";
    String two = "MATCH (a:K {id: 0}), (b:K {id: 1}) ";
    String many = "UNWIND range(1, 8000) AS i ";
    String pairs = many + "MATCH (a:K {id: i % 4}), (b:K {id: 4 + i % 5}) ";
    return Stream.of(
        one + "MATCH p = (a)-[*5]-() RETURN p",
        one + "MATCH (a)-[es*5]-() RETURN es",
        one + "MATCH (a)((x)-[e]-(y)){5}() RETURN x, e, y",
        two + "MATCH p = (a)-[*7]-(b) RETURN length(p)",
        two + "MATCH p = (a)-[*7]-(b) RETURN p",
        two + "MATCH p = SHORTEST 9000 (a)-[]-{6,}(b) RETURN p",
        two + "MATCH p = SHORTEST 2 GROUPS (a)-[]-{6,}(b) RETURN p",
        two + "MATCH p = ALL SHORTEST (a)-[]-{3}()-[]-{3,}(b) RETURN p",
        two + "MATCH p = SHORTEST 9000 (a)-[]-{7,}(b) RETURN length(p)",
        two + "MATCH SHORTEST 9000 (a)((x)-[e]-(y)){7,}(b) RETURN size(x), size(e), size(y)",
        two + "MATCH p = (a)-[*7]-(b) WHERE all(n IN nodes(p) WHERE n.id < 9) RETURN 1",
        two + "MATCH (a)-[*5]-(c)-[]-(b) RETURN 1",
        one + "MATCH (a)-[*5]-() RETURN 1",
        pairs + "MATCH (a)-[*1..2]-(b) RETURN i",
        pairs + "MATCH (a)-[*]-(c) RETURN DISTINCT i, c",
        pairs + "MATCH p = SHORTEST 2 (a)-[]-{1,2}(c) RETURN length(p)",
        pairs + "MATCH p = shortestPath((a)-[*]-(b)) RETURN p",
        pairs + "MATCH p = allShortestPaths((a)-[*]-(b)) RETURN i, nodes(p)",
        pairs + "MATCH p = ANY SHORTEST (a)-[]-{2,}(b) RETURN p",
        pairs + "MATCH p = (a)-[e]-(b) RETURN e, p",
        pairs + "RETURN a {.*, b: b, i: i}, labels(a), keys(b), properties(a)",
        pairs + "RETURN [(a)-[e]->(c) | [e, c]]",
        pairs + "RETURN COLLECT { MATCH (a)-[e]->() RETURN e }",
        pairs + "OPTIONAL MATCH p = (a)-[e]->(c {id: 8}) RETURN p, elementId(e)",
        many + "RETURN {a: i, b: [i, i], c: {d: i}}",
        many + "RETURN [i, i, i, i, i, i, i, i]",
        many + "RETURN 'a fairly long text that ends in ' + i, date() + duration({days: i})",
        many + "UNWIND [[i, i], [i]] AS pair RETURN DISTINCT pair",
        many + "WITH [i, i] AS pair ORDER BY -i RETURN pair",
        many + "RETURN i, collect([i]), percentileDisc(i, 0.5)",
        many + "CALL (i) { RETURN [i] AS x UNION RETURN [-i] AS x } RETURN x",
        many + "CREATE (n:New {i: i}) RETURN n",
        many + "MERGE (k:K {id: i}) SET k.seen = [i] RETURN k.seen",
        "MATCH (n:N), (k:K) MATCH (k)-[e]->() RETURN n, e",
        one + "CALL apoc.path.expandConfig(a, {bfs: false, maxLevel: 7}) YIELD path RETURN path",
        one + "CALL apoc.path.expand(a, null, null, 5, 5) YIELD path RETURN length(path)",
        one + "CALL apoc.path.spanningTree(a, {}) YIELD path RETURN path",
        "CALL db.index.fulltext.queryNodes('texts', 'words') YIELD node RETURN node",
        "CALL gds.wcc.stream('g') YIELD nodeId RETURN nodeId",
        "CALL gds.nodeSimilarity.stream('g') YIELD node1 RETURN node1",
        many + "CALL apoc.meta.stats() YIELD labels RETURN labels",
        pairs + "CALL apoc.path.subgraphAll(a, {}) YIELD relationships RETURN relationships",
        "CALL apoc.meta.data()",
        "SHOW FUNCTIONS YIELD *",
        "SHOW PROCEDURES YIELD *");
  }

  @ParameterizedTest
  @MethodSource("statements")
  void whatItHoldsIsCharged(String text) {
    // The first run loads classes and makes the plan. The heap is taken while it stands still.
    stall(text, 1);
    long oneHeapBytes = stalledHeapBytes;
    long oneChargeBytes = stalledChargeBytes;

    stall(text, 1 + STATEMENTS);

    long heapBytes = (stalledHeapBytes - oneHeapBytes) / STATEMENTS;
    long chargeBytes = (stalledChargeBytes - oneChargeBytes) / STATEMENTS;
    assertThat(heapBytes).isLessThan(2 * chargeBytes + SLACK_BYTES);
  }

  /** Each statement starts the next at its first row. */
  private void stall(String text, int count) {
    if (count == 0) {
      stalledHeapBytes = liveHeapBytes();
      stalledChargeBytes = chargedBytes;
      throw new CancellationException();
    }
    MemoryGraph graph = DATABASE.begin();
    try {
      ENGINE
          .prepare(text, graph.catalog())
          .run(
              metered(graph),
              Map.of(),
              _ -> {
                // A proxy charges the writes by itself.
                chargedBytes += graph.writes().sizeBytes();
                stall(text, count - 1);
                throw new CancellationException();
              });
      throw new AssertionError("it gave no row");
    } catch (CancellationException _) {
      chargedBytes -= graph.writes().sizeBytes();
    }
  }

  /** A full collection leaves some dead objects in place, as fillers. */
  private static long liveHeapBytes() {
    try {
      String histogram =
          (String)
              ManagementFactory.getPlatformMBeanServer()
                  .invoke(
                      new ObjectName("com.sun.management:type=DiagnosticCommand"),
                      "gcClassHistogram",
                      new Object[] {new String[0]},
                      new String[] {String[].class.getName()});
      return CLASS_ROW
          .matcher(histogram)
          .results()
          .filter(row -> !row.group(2).contains("Filler"))
          .mapToLong(row -> Long.parseLong(row.group(1)))
          .sum();
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }

  private Graph metered(Graph graph) {
    return (Graph)
        Proxy.newProxyInstance(
            Graph.class.getClassLoader(),
            new Class<?>[] {Graph.class},
            (_, method, arguments) -> {
              chargedBytes += method.getName().equals("charge") ? (Long) arguments[0] : 0;
              try {
                return method.invoke(graph, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
