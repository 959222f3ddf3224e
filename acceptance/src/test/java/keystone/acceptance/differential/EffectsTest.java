package keystone.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.acceptance.Keystone;
import keystone.acceptance.Scratch;
import keystone.acceptance.TestCluster;
import keystone.bench.system.Neo4jServer;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.exceptions.ClientException;

/**
 * Guards and writing procedures have the effects that they have in Neo4j with APOC, at any size of
 * batch. For a long run, set the properties {@code differential.seeds} and {@code
 * differential.firstSeed}.
 */
class EffectsTest {
  private static final int GUARDED_PER_SEED = 40;
  private static final int DEBITS_PER_SEED = 50;
  private static final List<String> REFUSED = List.of("refused");
  private static final String STATE =
      "MATCH (v) RETURN labels(v), [k IN apoc.coll.sort(keys(v)) | [k, v[k]]], COUNT { (v)--() }";

  private final long first = Long.getLong("differential.firstSeed", 1);
  private final int seeds = Integer.getInteger("differential.seeds", 1);
  private final Map<Integer, Driver> byBatchRows = new LinkedHashMap<>();
  private final List<String> differences = new ArrayList<>();
  private final List<String> otherwiseInNeo4j = new ArrayList<>();
  private int guardCount;

  @Test
  void guardsAndWritingProceduresAgreeWithApoc() throws IOException {
    try (Scratch folder = new Scratch();
        Neo4jServer peer = Neo4jServer.start(Neo4jServer.Release.WITH_APOC, folder.path());
        Driver neo4j = GraphDatabase.driver(peer.uri(), AuthTokens.none());
        TestCluster cluster = TestCluster.start(4);
        Driver usual = connect(cluster, 0);
        Driver one = addProxy(cluster, 1);
        Driver two = addProxy(cluster, 2)) {
      byBatchRows.putAll(Map.of(1, one, 2, two, 8192, usual));
      for (Driver driver : List.of(neo4j, usual)) {
        driver
            .executableQuery("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE")
            .execute();
        driver.executableQuery(RandomGuards.GRAPH).execute();
      }

      for (long seed = first; seed < first + seeds; seed++) {
        Dice dice = new Dice(seed);
        for (int i = 0; i < GUARDED_PER_SEED; i++) {
          RandomGuards.generate(dice).forEach(each -> compare(neo4j, each, 2 + dice.below(3)));
        }
        for (int i = 0; i < DEBITS_PER_SEED; i++) {
          RandomDebits.Debits debits = RandomDebits.generate(dice);
          expect(outcome(neo4j, debits.forNeo4j(), Map.of()), debits.text(), Map.of());
        }
      }
      System.out.printf(
          "Neo4j gave other rows to %d of %d guards%n", otherwiseInNeo4j.size(), guardCount);
      assertThat(differences).isEmpty();
      assertThat(otherwiseInNeo4j).hasSizeLessThan(guardCount / 4);
    }
  }

  /** Neo4j's plans give a guard more rows or fewer than the manual promises, but only a few. */
  private void compare(Driver neo4j, RandomGuards.Guarded statement, int badAccount) {
    String text = statement.text();
    Map<String, Object> passing = Map.of("bad", 0);
    List<String> passed = outcome(neo4j, text, passing);
    expect(passed, text, passing);

    Map<String, Object> failing = Map.of("bad", badAccount);
    List<String> promised = statement.sparesLaterRows() ? passed : REFUSED;
    expect(promised, text, failing);
    guardCount++;
    if (!outcome(neo4j, text, failing).equals(promised)) {
      otherwiseInNeo4j.add(text);
    }
  }

  private void expect(List<String> expected, String text, Map<String, Object> parameters) {
    byBatchRows.forEach((batchRows, driver) -> {
      List<String> found = outcome(driver, text, parameters);
      if (!found.equals(expected)) {
        differences.add(
            "%s %s, in batches of %d%n  Expected: %s%n  Keystone: %s%n"
                .formatted(
                    text,
                    parameters,
                    batchRows,
                    lacking(expected, found),
                    lacking(found, expected)));
      }
    });
  }

  private static List<String> lacking(List<String> some, List<String> others) {
    List<String> rest = new ArrayList<>(some);
    others.forEach(rest::remove);
    return rest;
  }

  /** Its rows and the graph that it leaves, in any order. It is rolled back. */
  private static List<String> outcome(Driver driver, String text, Map<String, Object> parameters) {
    try (Session session = driver.session();
        Transaction transaction = session.beginTransaction()) {
      List<String> rows =
          new ArrayList<>(transaction.run(text, parameters).list(row -> row.values().toString()));
      rows.addAll(transaction.run(STATE).list(row -> row.values().toString()));
      return rows.stream().sorted().toList();
    } catch (ClientException e) {
      assertThat(e.code()).as("%s: %s", text, e.getMessage()).endsWith("ProcedureCallFailed");
      return REFUSED;
    }
  }

  /** Starts the proxy of this number, whose batches have as many rows. */
  private static Driver addProxy(TestCluster cluster, int number) {
    String option = "-Dkeystone.batchRows=" + number;
    Keystone.runProgram(
            "env",
            "",
            "KEYSTONE_JAVA_OPTIONS=" + option,
            Keystone.HOME.resolve("keystone"),
            "up",
            "--dir",
            cluster.folder(),
            "--proxies",
            number + 1)
        .succeeded();
    assertThat(cluster.processes(("proxy-" + number)::equals))
        .singleElement()
        .satisfies(proxy -> assertThat(proxy.info().arguments().orElseThrow()).contains(option));
    return connect(cluster, number);
  }

  private static Driver connect(TestCluster cluster, int proxy) {
    return GraphDatabase.driver(
        "bolt://" + cluster.addressesOf("proxy").get(proxy), AuthTokens.none());
  }
}
