package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An update of over 10 s can commit beside its rivals only by moving (I5). All of them write the
 * hub, so they must have the effect of running one by one in the order of their commits.
 */
final class MovedUpdateTest {
  private static final String SET_UP =
      """
      CREATE CONSTRAINT FOR (c:Chain) REQUIRE c.id IS UNIQUE
      CREATE CONSTRAINT FOR (n:N) REQUIRE n.id IS UNIQUE
      CREATE CONSTRAINT FOR (n:N) REQUIRE n.mail IS UNIQUE
      CREATE INDEX FOR (n:N) ON (n.y)
      CREATE INDEX FOR ()-[e:E]-() ON (e.w)
      CREATE TEXT INDEX FOR (n:N) ON (n.text)
      CREATE FULLTEXT INDEX words FOR (n:N) ON EACH [n.text]
      UNWIND range(0, 45) AS i CREATE (:Chain {id: i, touched: 0, seen: 0, spare: i})
      MATCH (a:Chain) MATCH (b:Chain {id: a.id + 1}) CREATE (a)-[:NEXT]->(b)
      UNWIND range(1, 8) AS i CREATE (:N {id: i, x: i, y: i, mail: 'm' + i, text: 'red', secret: i})
      MATCH (a:N) WHERE a.id < 6 MATCH (b:N {id: a.id + 1}) CREATE (a)-[:E {w: a.id}]->(b)
      MATCH (a:N {id: 1}), (b:N {id: 2}) UNWIND range(1, 60) AS i CREATE (a)-[:OLD {at: i}]->(b)
      CALL keystone.expireBefore('OLD', 'at', 2, {dropLateEdges: true})
      MATCH (n:N {id: 8}) SET n:Tag:Hidden
      MATCH (n:N {id: 8}) DELETE n
      CALL db.awaitIndexes()
      """;

  private static final String LIMITED_USER =
      """
      CREATE ROLE limited
      GRANT ACCESS ON DATABASE * TO limited
      GRANT ALL GRAPH PRIVILEGES ON GRAPH * TO limited
      DENY TRAVERSE ON GRAPH * NODES Hidden TO limited
      DENY READ {secret} ON GRAPH * NODES N TO limited
      CREATE USER ana SET PASSWORD 'first-password' CHANGE NOT REQUIRED
      GRANT ROLE limited TO ana
      """;

  private static final List<String> WHOLE_GRAPH =
      List.of(
          "MATCH (n) RETURN apoc.coll.sort(labels(n)) AS l, n.id, n.x, n.y, n.mail, n.text, n.secret,"
              + " n.seen, n.spare ORDER BY l, n.id, n.x",
          "MATCH (a)-[e]->(b) RETURN type(e) AS t, a.id, b.id, e.w, e.at, e.spare"
              + " ORDER BY t, a.id, b.id, e.w, e.at, e.spare");

  /** Clauses that return {@code v}, and a rival that changes their outcome, where # is a count. */
  record Race(String user, String clauses, String rival) {
    /** In the table, (a 1) is short for the vertex with that key. */
    static Race of(String line) {
      String[] cells = line.replaceAll("\\((\\w?) (\\d)\\)", "($1:N {id: $2})").split(" +/ ", -1);
      return new Race(cells[0], cells[1], cells[2]);
    }
  }

  static final List<Race> RACES =
      """
      root / MATCH (a 1) RETURN a.x AS v / MATCH (a 1) SET a.x = 100 + #
      root / MATCH (a 1) RETURN [a][0].x AS v / MATCH (a 1) SET a.x = 1.0 * a.x
      root / MATCH (a 1) RETURN [a][0].spare AS v / MATCH (a 1) SET a.spare = #
      root / MATCH (a 1) RETURN size(keys(a)) AS v / MATCH (a 1) SET a.spare = #
      root / MATCH (a 1) RETURN apoc.convert.toJson(a {.*}) AS v / MATCH (a 1) SET a.x = -#
      root / MATCH (a 1) RETURN size(labels(a)) AS v / MATCH (a 1) SET a:Tag
      root / MATCH (n:Tag) RETURN count(*) AS v / MATCH (a 1) SET a:Tag
      root / MATCH (n:N) RETURN count(*) AS v / CREATE (:N {id: 100 + #})
      root / MATCH (n:N) RETURN max(n.id) AS v / CREATE (:N {id: 100 + #})
      root / MATCH (c:Chain) RETURN c.spare AS v SKIP 0 / MATCH (c:Chain) WITH c LIMIT 2 WITH collect(c) AS two, sum(c.spare) AS s UNWIND two AS c SET c.spare = s - c.spare
      root / MATCH (a 1)-[e:OLD]->() RETURN e.at AS v LIMIT 9 / MATCH ()-[e:OLD]->() WHERE e.at IN [3, 4] SET e.at = 7 - e.at
      root / MATCH (n:N) WHERE n.y > 5 RETURN sum(n.id) AS v / CREATE (:N {id: 100 + #, y: 9})
      root / MATCH (n:N) RETURN n.id AS v ORDER BY n.y LIMIT 1 / CREATE (:N {id: 100 + #, y: -#})
      root / MATCH (n:N {mail: 'm1'}) RETURN count(*) AS v / MATCH (a 1) SET a.mail = 'new#'
      root / MATCH (n:N) WHERE n.text CONTAINS 'lue' RETURN count(*) AS v / MATCH (a 1) SET a.text = 'blue'
      root / CALL db.index.fulltext.queryNodes('words', 'red') YIELD node RETURN count(*) AS v / MATCH (a 1) SET a.text = 'blue'
      root / MATCH ()-[e:E]->() WHERE e.w > 4 RETURN sum(e.w) AS v / MATCH (a 1)-[e:E]->() SET e.w = 9 + #
      root / MATCH ()-[e:E]->() RETURN count(*) AS v / MATCH (a 1) CREATE (a)-[:E]->(a)
      root / MATCH (a 3) RETURN COUNT { (a)--() } AS v / MATCH (a 3)-[e:E]->() DELETE e
      root / MATCH (a 6) RETURN EXISTS { (a)-->() } AS v / MATCH (a 6), (b 7) CREATE (a)-[:E]->(b)
      root / MATCH p = shortestPath((a 1)-[:E*]->(b 6)) RETURN length(p) AS v / MATCH (a 2), (b 5) CREATE (a)-[:E]->(b)
      root / MATCH p = (a 1)-[:E*3]->() RETURN sum(reduce(s = 0, n IN nodes(p) | s + n.x)) AS v / MATCH (a 3) SET a.x = -#
      root / CALL apoc.meta.stats() YIELD relCount RETURN relCount AS v / MATCH (a 1) CREATE (a)-[:E]->(a)
      root / MATCH (a 1)-[e:OLD]->() RETURN count(*) AS v / MATCH ()-[e:OLD {at: 60 - #}]->() SET e.at = 0
      root / MATCH (a 1) SET a.x = a.x + 1 RETURN 0 AS v / MATCH (a 1) SET a.x = 2 * a.x % 1001
      root / MATCH (n:N) SET n.x = n.x + n.y RETURN 0 AS v / MATCH (a 4) SET a.y = 9 + #
      root / MATCH (a 1)-[e:E]->() SET e.spare = 1 RETURN 0 AS v / MATCH (a 1)-[e:E]->() SET e.w = 9 + #
      root / MATCH (a 1) SET a = {id: 1} RETURN 0 AS v / MATCH (a 1) SET a.spare = #
      root / MATCH (a 1) REMOVE a.spare RETURN 0 AS v / MATCH (a 1) SET a.spare = #
      root / MATCH (a 1) SET a.mail = 'mine' CREATE (:N {id: 10, mail: 'theirs'}) RETURN 0 AS v / MATCH (a 1) SET a.mail = 'theirs'
      root / MATCH (a 1) SET a.mail = a.mail + '!' RETURN 0 AS v / MATCH (a 1) SET a.mail = 'theirs'
      root / MATCH (a 1) REMOVE a:Tag RETURN 0 AS v / MATCH (a 1) SET a:Tag
      root / MATCH (a 3) DETACH DELETE a RETURN 0 AS v / MATCH (a 3), (b 7) CREATE (b)-[:E]->(a)
      root / MERGE (a 9) ON MATCH SET a.x = 1 RETURN 0 AS v / MERGE (a 9)
      root / MATCH (a 1), (b 7) MERGE (a)-[:E]->(b) RETURN 0 AS v / MATCH (a 1), (b 7) MERGE (a)-[:E]->(b)
      root / MATCH (a 1), (b 7) CREATE (a)-[:E]->(b) RETURN 0 AS v / MATCH (b 7) DETACH DELETE b
      root / MATCH (a 3), (b 4) CALL apoc.refactor.mergeNodes([a, b], {properties: 'discard'}) YIELD node RETURN 0 AS v / MATCH (b 4) SET b.spare = #
      ana / MATCH (a 3)-->(n) RETURN count(*) AS v / MATCH (a 4) SET a:Hidden
      ana / MATCH (n:N) RETURN sum([n][0].x) + count([n][0].secret) AS v / MATCH (a 4) SET a.x = -#
      ana / MATCH (a 1) RETURN size(labels(a)) AS v / MATCH (a 1) SET a:Tag
      """
          .lines()
          .map(Race::of)
          .toList();

  private static final String SLOWLY = " MATCH (:Chain {id: 0})-[:NEXT*45]->() ";
  private static final String STORE = " MATCH (hub:Chain {id: 0}) SET hub.seen = seen RETURN seen";

  /** Seconds into the update's second run, the first that can move. By then it has read. */
  private static final int SECOND_RUN = 8;

  @ParameterizedTest
  @FieldSource("RACES")
  void itMissesNoChangeOfWhatItRead(Race race) {
    String update = collecting(race.clauses) + SLOWLY + STORE;

    assertThat(run(1, race.user, update, at -> rival(at == SECOND_RUN ? race.rival : "", at)))
        .startsWith("[");
  }

  /** It moves in the middle of its last run. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "root / MATCH (n:N) SET n.x = n.x + n.y RETURN 0 AS v / MATCH (a 4) SET a.y = 9 + #",
        "root / MATCH (n:N)-[e:E]->() RETURN sum(e.w) AS v / MATCH ()-[e:E]->() SET e.w = #",
        "root / MATCH (n:Chain) WITH n SKIP 0 RETURN [n][0].spare AS v / MATCH (n:Chain) SET n.spare = -#",
        "root / MATCH (a 3) DETACH DELETE a RETURN 0 AS v / MATCH (a 3), (b 7) CREATE (b)-[:E]->(a)"
      })
  void norOfWhatKeepsChangingAndIsReadLast(String line) {
    Race race = Race.of(line);
    String update = SLOWLY + collecting(race.clauses) + STORE;
    int[] count = {0};

    assertThat(run(1, race.user, update, _ -> rival(race.rival, ++count[0]))).startsWith("[");
  }

  /** The scan is under way when the run moves, and its last row has changed since the run began. */
  @Test
  void norOfTheRestOfAReadThatIsOpenThen() {
    String read =
        "MATCH (c:Chain) WITH c.spare AS s MATCH (a:N {id: 1 + 0 * s}) RETURN s + a.x AS v LIMIT 99";
    String always = "MATCH (a:N {id: 1}) SET a.x = #";
    String inThirdRun = always + " WITH a MATCH (c:Chain {id: 45}) SET c.spare = 1000";

    assertThat(
            run(
                1,
                "root",
                SLOWLY + collecting(read) + STORE,
                at -> rival(at == 3 * SECOND_RUN ? inThirdRun : always, at)))
        .matches(".*, 10..]]");
  }

  @Test
  void norACutoffThatHasRisen() {
    String update = collecting("MATCH ()-[e:OLD]->() RETURN count(*) AS v") + SLOWLY + STORE;
    String rise = "CALL keystone.expireBefore('OLD', 'at', 11)";

    assertThat(run(1, "root", update, at -> at == SECOND_RUN ? rise : rival("", at)))
        .isEqualTo("[[50]]");
  }

  @Test
  void norWhatItsUserMayNowSee() {
    String update = collecting("MATCH (n:N) RETURN sum(n.secret) AS v") + SLOWLY + STORE;
    String grant = "REVOKE DENY READ {secret} ON GRAPH * NODES N FROM limited";

    assertThat(run(1, "ana", update, at -> at == SECOND_RUN ? grant : rival("", at)))
        .isEqualTo("[[28]]");
  }

  @Test
  void itReadsARowAsAnyRunWouldThoughItsOwnLabelThenHidesThat() {
    String hide = "MATCH (a:N {id: 4}) SET a:Hidden SET a.x = coalesce(a.x, 0) + 1 RETURN a.x AS v";

    assertThat(run(1, "ana", collecting(hide) + SLOWLY + STORE, at -> rival("", at)))
        .isEqualTo("[[5]]");
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("keystone.moves", 8));
  }

  /** The rivals change one thing or another until the update's last run. */
  @ParameterizedTest
  @MethodSource("seeds")
  void norAnyOfSeveralAtRandomTimes(int seed) {
    Random random = new Random(seed);
    List<Race> races = random.ints(4, 0, RACES.size()).mapToObj(RACES::get).toList();
    String update =
        collecting(races.get(0).clauses)
            + SLOWLY
            + "WITH seen AS early OPTIONAL CALL () { %s } WITH early, collect(toString(v)) AS late"
                .formatted(races.get(1).clauses)
            + " WITH early + late AS seen"
            + STORE;
    int[] count = {0};
    IntFunction<String> rivals =
        at ->
            rival(
                at < 10 && random.nextInt(4) == 0 ? races.get(random.nextInt(4)).rival : "",
                ++count[0]);

    assertThat(run(seed, "root", update, rivals)).startsWith("[");
  }

  private static String collecting(String clauses) {
    return "CALL () { " + clauses + " } WITH collect(toString(v)) AS seen";
  }

  private static String rival(String clauses, int count) {
    return (clauses.isEmpty() ? "" : "CALL () { " + clauses.replace("#", "" + count) + " } ")
        + "MATCH (hub:Chain {id: 0}) SET hub.touched = "
        + count;
  }

  /**
   * Runs an update with a rival in each second, checks all, and returns the update's outcome. The
   * seconds count from the end of its first run.
   */
  private static String run(long seed, String user, String update, IntFunction<String> rivals) {
    CalmCluster cluster = new CalmCluster(seed, 4, NodeSettings.withMemory(64 << 20));
    SerialTwin twin =
        new SerialTwin(
            cluster, (user.equals("root") ? SET_UP : SET_UP + LIMITED_USER).lines().toList());
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));

    CompletableFuture<String> outcome = twin.start(0, user, update);
    int second = 0;
    for (; !outcome.isDone(); second += hasPrepared(cluster) ? 1 : 0) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
      assertThat(cluster.await(twin.start(1, "root", rivals.apply(second)))).isEmpty();
    }
    assertThat(second).as("seconds after its first run").isGreaterThan(SECOND_RUN);
    twin.assertSame(WHOLE_GRAPH);
    return outcome.join();
  }

  /** Only the update stores a list. */
  private static boolean hasPrepared(CalmCluster cluster) {
    return cluster.messages.stream()
        .filter(Prepare.class::isInstance)
        .flatMap(prepare -> ((Prepare) prepare).changes().stream())
        .anyMatch(change ->
            change instanceof Change.PatchVertex(_, PropertyMap patch, _)
                && IntStream.range(0, patch.size())
                    .anyMatch(at -> patch.valueAt(at) instanceof List));
  }
}
