package keystone.acceptance.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.acceptance.Servers;
import keystone.acceptance.differential.Verdicts.Verdict;
import keystone.bench.system.Neo4jServer;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.ClientException;

/**
 * Generated graphs and queries give the same answers on Keystone and on Neo4j. For a long run, set
 * the properties {@code differential.seeds} and {@code differential.firstSeed}.
 */
class DifferentialTest {
  /**
   * At most one statement in this many may be excused because Neo4j's runtimes disagree, which is
   * about twice the rate that long runs show. A short run may excuse none.
   */
  private static final int STATEMENTS_PER_EXCUSE = 5000;

  /** The same for sequences of writes that Neo4j gets right only under its eager strategy. */
  private static final int SEQUENCES_PER_EXCUSE = 30;

  private static final int STORIES_PER_SEED = 30;
  private static final int SCOPES_PER_SEED = 150;
  private static final int EDGE_IDS_PER_SEED = 40;
  private static final int REWRITES_PER_SEED = 40;
  private static final int MERGES_PER_SEED = 100;
  private static final int APOC_GRAPHS_PER_SEED = 10;
  private static final int APOC_READS_PER_GRAPH = 10;
  private static final int TEMPORAL_CALLS_PER_SEED = 4000;

  private final long first = Long.getLong("differential.firstSeed", 1);
  // A higher -Ddifferential.seeds finds rarer bugs, by how much was not measured. It is low to keep
  // the suite short; raise it after a change to the planner. See journal/cypher-front-end.md.
  private final int seeds = Integer.getInteger("differential.seeds", 1);
  private final Verdicts verdicts = new Verdicts();

  @Test
  void uniqueConstraintsAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      for (long seed = first; seed < first + seeds; seed++) {
        assertThat(new UniqueCampaign(servers, seed).run()).as("seed %d", seed).isEmpty();
      }
    }
  }

  @Test
  void datesAndTimesAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      for (long seed = first; seed < first + seeds; seed++) {
        Dice dice = new Dice(seed);
        for (int i = 0; i < TEMPORAL_CALLS_PER_SEED; i++) {
          RandomTemporals.Call call = RandomTemporals.generate(dice);
          verdicts.agree("seed " + seed, servers.differenceInValue(call.text(), call.parameters()));
        }
      }
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
    }
  }

  @Test
  void pathModesEdgeIdsAndRewritesAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      servers.onBoth("UNWIND range(0, 5) AS i CREATE (:$(['A', 'B'][i % 2]) {k: i})");
      servers.onBoth(
          "UNWIND range(1, 14) AS i MATCH (a {k: i % 6}), (b {k: i * i % 11 % 6}) CREATE (a)-[:$(['R', 'R', 'S'][i % 3]) {n: i, at: nullIf(i * 5 % 9, 4)}]->(b)");
      for (String statement :
          List.of(
              "MATCH p = ACYCLIC (a)--{0,4}(b) RETURN [n IN nodes(p) | n.k]",
              "MATCH ACYCLIC (a)-->(b) (()-->()--(y)){1,2} (c) RETURN *",
              "MATCH p = ALL SHORTEST ACYCLIC (a)-->{2,}(b) RETURN [n IN nodes(p) | n.k]",
              "MATCH (a) (()-[r]->()){1,5} (a) WHERE allReduce(s = {at: 0}, e IN r | {at: e.at, ok: e.at >= s.at}, s.ok) RETURN a.k, [e IN r | e.at]",
              "MATCH (a) ((y)--()){0,3} () WHERE allReduce(n = a.k, v IN y | n + v.k, n < 8) RETURN a.k, [v IN y | v.k]",
              "MATCH ()-[r]->{3}() RETURN [e IN r | e.at], allReduce(s = 0, e IN r | e.at, s > 1)",
              "MATCH (a), (b) RETURN round(vector.similarity.cosine([a.k, 1], [3, b.k]), 4), round(vector.similarity.euclidean([a.k, 0.1], [3, b.k]), 4)",
              "UNWIND ['é', 'ﬁ', '한', null] AS s RETURN normalize(s, NFD), normalize(s, NFKC), s IS NFKD NORMALIZED")) {
        verdicts.agree("listed", servers.difference(statement, Map.of(), false));
      }
      // Neo4j finds nothing for the first of these.
      String byRow =
          "MATCH (a) MATCH (a)-[:$any(['R', 'S'][..a.k % 3])]-(b:$(labels(a))) RETURN a.k, b.k";
      String byFilter =
          "MATCH (a)-[r]-(b) WHERE type(r) IN ['R', 'S'][..a.k % 3] AND labels(b) = labels(a) RETURN a.k, b.k";
      verdicts.judgeRead("listed", servers.askKeystone(byRow, Map.of(), false), byRow, byFilter);
      for (long seed = first; seed < first + seeds; seed++) {
        compare(
            servers,
            seed,
            RandomEdgeIds::generate,
            EDGE_IDS_PER_SEED,
            "MATCH ()-[r]->() RETURN properties(r)");
      }
      RandomRewrites.SETUP.forEach(servers::onBoth);
      for (long seed = first; seed < first + seeds; seed++) {
        compare(servers, seed, RandomRewrites::generate, REWRITES_PER_SEED, RandomRewrites.STATE);
      }
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
    }
  }

  @Test
  void pointsSearchesAndConstraintsAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start();
        InputStream script =
            requireNonNull(getClass().getResourceAsStream("entity-resolution.cypher"))) {
      new String(script.readAllBytes(), UTF_8)
          .lines()
          .forEach(statement ->
              verdicts.agree(
                  "listed",
                  servers
                      .answerOrRefusal(statement, ".ClientError.")
                      .differenceFromNeo4j(statement)));
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
    }
  }

  @Test
  void storiesAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      servers.onBoth("CREATE CONSTRAINT FOR (v:Keyed) REQUIRE v.id IS UNIQUE");
      for (long seed = first; seed < first + seeds; seed++) {
        Dice dice = new Dice(seed);
        for (int story = 0; story < STORIES_PER_SEED; story++) {
          List<Probe> statements = RandomStories.generate(dice.fork(), "_" + seed + "_" + story);
          String context = "seed %d, after %s%n".formatted(seed, statements.getFirst().text());
          statements.forEach(statement -> compareInStory(servers, context, statement));
        }
        System.out.println("Compared the stories of seed " + seed);
      }
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
      assertThat(verdicts.of(Verdict.OTHER_RUNTIME)).isEmpty();
    }
  }

  /** Takes the query whose answer shows what the statements have written. */
  private void compare(
      Servers servers, long seed, Function<Dice, String> generator, int count, String state) {
    Dice dice = new Dice(seed);
    for (int i = 0; i < count; i++) {
      String text = generator.apply(dice);
      Servers.Reply ours = servers.tryOnKeystone(text, Map.of(), state);
      verdicts.agree("seed " + seed, ours.differenceFromKeystone("disable=all " + text));
      verdicts.agree("seed " + seed, ours.differenceFromNeo4j(text));
    }
  }

  @Test
  void reusedNamesAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      RandomScopes.SETUP.forEach(servers::onBoth);
      for (long seed = first; seed < first + seeds; seed++) {
        Dice dice = new Dice(seed);
        for (int i = 0; i < SCOPES_PER_SEED; i++) {
          String text = RandomScopes.generate(dice).text();
          Servers.Reply ours = servers.tryOnKeystone(text, Map.of(), "MATCH (v) RETURN v");
          verdicts.agree("seed " + seed, ours.differenceFromKeystone("disable=all " + text));
          verdicts.agree("seed " + seed, ours.differenceFromNeo4j(text));
        }
      }
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
    }
  }

  @Test
  void generatedStatementsAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      servers.onBoth("CREATE CONSTRAINT FOR (v:A) REQUIRE v.id IS UNIQUE");
      servers.onBoth("CREATE CONSTRAINT FOR (v:B) REQUIRE v.id IS UNIQUE");
      servers.onBoth("CREATE INDEX FOR (v:N) ON (v.n)");
      Restatements restatements = new Restatements();
      Campaign campaign = new Campaign(servers, restatements, verdicts);
      for (long seed = first; seed < first + seeds; seed++) {
        campaign.run(seed);
        System.out.println("Compared the statements of seed " + seed);
      }
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
      assertThat(restatements.staleAmong(first, seeds)).isEmpty();
      assertThat(verdicts.of(Verdict.OTHER_RUNTIME))
          .hasSizeLessThanOrEqualTo(seeds * Campaign.STATEMENTS_PER_SEED / STATEMENTS_PER_EXCUSE);
      assertThat(verdicts.of(Verdict.EAGER))
          .hasSizeLessThanOrEqualTo(seeds * Campaign.SEQUENCES_PER_SEED / SEQUENCES_PER_EXCUSE);
    }
  }

  @Test
  void proceduresAgreeWithApoc() throws IOException {
    try (Servers servers = Servers.start(Neo4jServer.Release.WITH_APOC)) {
      for (Driver driver : List.of(servers.keystone(), servers.neo4j())) {
        driver.executableQuery("CREATE CONSTRAINT FOR (v:K) REQUIRE v.id IS UNIQUE").execute();
      }
      for (long seed = first; seed < first + seeds; seed++) {
        Dice dice = new Dice(seed);
        for (int i = 0; i < MERGES_PER_SEED; i++) {
          RandomMerge merge = RandomMerge.generate(dice);
          assertThat(outcomeOf(merge, servers.keystone()))
              .as("seed %d: %s", seed, merge)
              .containsExactlyInAnyOrderElementsOf(outcomeOf(merge, servers.neo4j()));
        }
        for (int i = 0; i < APOC_GRAPHS_PER_SEED; i++) {
          compareCalls(servers, dice, "seed " + seed);
        }
      }
      assertThat(verdicts.of(Verdict.DIFFERENT)).isEmpty();
    }
  }

  private void compareCalls(Servers servers, Dice dice, String context) {
    Map<String, Object> graph = RandomApoc.graph(dice);
    List<String> statements = new ArrayList<>();
    Stream.generate(() -> RandomApoc.read(dice))
        .limit(APOC_READS_PER_GRAPH)
        .forEach(statements::add);
    statements.addAll(
        List.of(
            RandomApoc.write(dice), RandomApoc.STATE, RandomApoc.write(dice), RandomApoc.STATE));
    try (Session ours = servers.keystone().session();
        Session theirs = servers.neo4j().session()) {
      List.of(ours, theirs).forEach(session -> replaceGraph(session, graph));
      for (String statement : statements) {
        List<String> found =
            rowsOrRefusal(ours, dice.maybe(30, "CYPHER disable=all ") + statement, Map.of());
        List<String> expected = rowsOrRefusal(theirs, statement, Map.of());
        if (!found.stream().sorted().toList().equals(expected.stream().sorted().toList())) {
          verdicts.agree(
              context,
              Optional.of(
                  "%s on %s%n  APOC:     %s%n  Keystone: %s"
                      .formatted(
                          statement.equals(RandomApoc.STATE)
                              ? statements.subList(APOC_READS_PER_GRAPH, statements.size())
                              : statement,
                          graph,
                          expected,
                          found)));
        }
      }
    }
  }

  /** Its rows or its refusal, and the graph that it leaves. */
  private static List<String> outcomeOf(RandomMerge merge, Driver driver) {
    try (Session session = driver.session()) {
      replaceGraph(session, merge.parameters());
      List<String> outcome =
          new ArrayList<>(rowsOrRefusal(session, merge.statement(), merge.parameters()));
      outcome.addAll(session.run(merge.result()).list(row -> row.values().toString()));
      return outcome;
    }
  }

  private static void replaceGraph(Session session, Map<String, Object> parameters) {
    session.run("MATCH (v) DETACH DELETE v").consume();
    session.run(RandomMerge.GRAPH, parameters).consume();
  }

  private static List<String> rowsOrRefusal(
      Session session, String statement, Map<String, Object> parameters) {
    try {
      return session.run(statement, parameters).list(row -> row.values().toString());
    } catch (ClientException e) {
      assertThat(e.code())
          .as("%s: %s", statement, e.getMessage())
          .containsAnyOf("ProcedureCallFailed", "ConstraintValidationFailed", "EntityNotFound");
      return List.of("refused");
    }
  }

  /** Only a statement that reads has other words, so no write is run twice. */
  private void compareInStory(Servers servers, String context, Probe probe) {
    Servers.Reply ours = servers.answerOrRefusal(probe.text(), ".ClientError.Statement.");
    if (probe.forNeo4j().equals(probe.text())) {
      verdicts.agree(context, ours.differenceFromNeo4j(probe.text()));
    } else {
      verdicts.judgeRead(context, ours, probe.text(), probe.forNeo4j());
    }
  }
}
