package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.proxy.access.Identity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** TEXT, POINT and FULLTEXT indexes agree with scans, however the same data is laid out. */
final class SearchIndexTest {
  private static final String NAME =
      "['Orla', 'Tobrin', 'Zoë', '😀x', ''][%1$s %% 5] + ' ' + ['Venwick', 'Fenwick', 'Venwyck', 'Quill', 'Quillon', 'Orla', 'Kemp'][%1$s %% 7]";
  private static final String PLACE =
      "[point({x: %1$s %% 9 - 4, y: %1$s %% 7 - 3}), point({longitude: 178 + %1$s %% 5, latitude: 90 - %1$s %% 11}), 'nowhere'][%1$s %% 3]";

  private static final List<String> PREDICATES =
      List.of(
          "n.name CONTAINS 'enwi'",
          "n.name CONTAINS 'ë'",
          "n.name CONTAINS ''",
          "n.name CONTAINS '😀'",
          "n.name ENDS WITH 'Quill'",
          "n.name STARTS WITH 'Orla'",
          "n.name IN ['Orla Kemp', ' Orla']",
          "n.name IN [7, ' Orla']",
          "n.name ENDS WITH 'n' OR n.name CONTAINS 'brin F'",
          "point.distance(n.at, point({x: 0, y: 0})) <= 2",
          "150000 > point.distance(point({longitude: -179.5, latitude: 81}), n.at)",
          "point.distance(n.at, point({longitude: 0, latitude: 89})) < 300000",
          "point.withinBBox(n.at, point({longitude: 179, latitude: 82}), point({longitude: -179, latitude: 85}))",
          "n.at = point({x: -1, y: 0})");

  /** Each query, and the same as a test of the lower-case words of the name, and of the city. */
  private static final Map<String, String> QUERIES =
      new TreeMap<>(
          Map.of(
              "VENWICK", "'venwick' IN w",
              "venwick~1", "any(x IN w WHERE x IN ['venwick', 'fenwick', 'venwyck'])",
              "zoe~1 -quill*", "'zoë' IN w AND NOT w[1] STARTS WITH 'quill'",
              "kemp AND oslo", "'kemp' IN w AND n.city = 'Oslo'",
              "name:orla OR city:bern", "'orla' IN w OR n.city = 'Bern'",
              "\"tobrin orla\"", "w = ['tobrin', 'orla']",
              "\"orla tobrin\"~2", "w = ['tobrin', 'orla']",
              "*wy?k OR /k[a-e]mp/", "w[1] IN ['venwyck', 'kemp']",
              "name:[p TO r]", "w[1] STARTS WITH 'q'"));

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.id IS UNIQUE");
    for (int from = 0; from < 210; from += 30) {
      run(
          "UNWIND range(%d, %d) AS i CREATE (:V {id: i, city: ['Oslo', 'Bern', null][i %% 3], name: %s, at: %s})"
              .formatted(from, from + 29, NAME.formatted("i"), PLACE.formatted("i")));
      run(
          "UNWIND range(%d, %d) AS i MATCH (a:V {id: i %% 2 * i}), (b:V {id: i}) CREATE (a)-[r:R]->(b) SET r = properties(b)"
              .formatted(from, from + 29));
    }
    run("MATCH (n:V) WHERE n.id % 2 = 0 SET n:Even");
    for (String subject : List.of("V", "Even", "R")) {
      String pattern = subject.equals("R") ? "()-[n:R]-()" : "(n:" + subject + ")";
      run("CREATE TEXT INDEX text%s FOR %s ON (n.name)".formatted(subject, pattern));
      run("CREATE POINT INDEX point%s FOR %s ON (n.at)".formatted(subject, pattern));
      run(
          "CREATE FULLTEXT INDEX words%s FOR %s ON EACH [n.name, n.city]"
              .formatted(subject, pattern));
    }
  }

  @Test
  void answersAreThoseOfAScanBeforeAndAfterBuildsChangesAndFlushes() {
    compareWithScans();
    run("CALL db.awaitIndexes()");
    for (String pattern : List.of("(n:V)", "()-[n:R]->()")) {
      run(
          "MATCH %s WHERE n.id %% 13 = 0 SET n.name = %s, n.at = %s"
              .formatted(pattern, NAME.formatted("(n.id + 1)"), PLACE.formatted("(n.id + 1)")));
      run("MATCH %s WHERE n.id %% 10 = 4 SET n.city = 'Oslo'".formatted(pattern));
      run("MATCH %s WHERE n.id %% 31 = 1 SET n.name = 7".formatted(pattern));
    }
    run("MATCH (n:V) WHERE n.id % 22 = 3 SET n:Even");
    run("MATCH (n:V) WHERE n.id % 29 = 2 REMOVE n:Even");
    run("MATCH (n:V) WHERE n.id % 37 = 5 DETACH DELETE n");
    compareWithScans();
    String scored =
        "CALL db.index.fulltext.queryNodes('wordsV', 'venwick~ oslo^2') YIELD node, score RETURN node.id, score";
    String before = run(scored);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.cluster.storage().getFirst().kill();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    compareWithScans();
    assertThat(run(scored)).isEqualTo(before);
  }

  @Test
  void eachRowCanHaveASearchOfItsOwn() {
    run("CALL db.awaitIndexes()");
    String pairs =
        "MATCH (a:Even) WITH a, a.at AS at MATCH (n:V) WHERE %s RETURN count(*), sum(a.id * n.id)";
    assertThat(run(pairs.formatted("point.distance(n.at, at) < 1.5")))
        .isEqualTo(run(pairs.formatted("coalesce(point.distance(n.at, at) < 1.5)")));
  }

  @Test
  void keysCanBeSearched() {
    run("CREATE CONSTRAINT FOR (m:Mail) REQUIRE m.at IS UNIQUE");
    run("CREATE TEXT INDEX FOR (m:Mail) ON (m.at)");
    run("UNWIND ['a@x.test', 'b@y.test', 7] AS at CREATE (:Mail {at: at})");
    assertThat(
            run(
                "UNWIND ['@y', 'a@x'] AS part MATCH (m:Mail) WHERE m.at CONTAINS part RETURN part, m.at ORDER BY part"))
        .isEqualTo("[@y, b@y.test][a@x, a@x.test]");
  }

  @Test
  void whatIsHiddenFromAUserIsNeitherFoundNorScored() {
    run("CALL db.awaitIndexes()");
    run("CALL keystone.setUser('root', {password: 'long enough', role: 'admin'})");
    Identity root = cluster.identityOf("root");
    for (String command :
        List.of(
            "CREATE USER ann SET PASSWORD 'long enough' CHANGE NOT REQUIRED",
            "CREATE ROLE partial AS COPY OF reader",
            "GRANT ROLE partial TO ann",
            "DENY TRAVERSE ON GRAPH * NODES Even TO partial",
            "DENY READ {city} ON GRAPH * NODES V TO partial")) {
      cluster.run(0, root, command);
    }
    String search =
        "CALL db.index.fulltext.queryNodes('wordsV', 'kemp oslo -bern') YIELD node, score RETURN node.id, score";
    String seen = cluster.run(0, cluster.identityOf("ann"), search);
    cluster.run(
        0,
        root,
        "MATCH (n:V) CALL (n) { REMOVE n.city WITH n WHERE n:Even DETACH DELETE n } IN TRANSACTIONS OF 10 ROWS");
    assertThat(seen).isNotEmpty().isEqualTo(cluster.run(0, root, search));
  }

  @Test
  void aQuerySeesItsOwnStatementsWrites() {
    run("CALL db.awaitIndexes()");
    assertThat(
            run(
                """
                MATCH (n:V {id: 3}) SET n.city = 'Lund' CREATE (:V {id: 900, name: ['Eva', 'Lund']}) WITH 1 AS one
                CALL db.index.fulltext.queryNodes('wordsV', 'lund') YIELD node RETURN sum(node.id)\
                """))
        .isEqualTo("[903]");
  }

  @Test
  void badAndOversizedQueriesAreRefused() {
    String call = "CALL db.index.fulltext.queryNodes('%s', '%s')";
    assertThatThrownBy(() -> run(call.formatted("textV", "a")))
        .hasMessageContaining("no such fulltext schema index");
    assertThatThrownBy(() -> run(call.formatted("wordsV", "orla AND")))
        .hasMessageContaining("Cannot parse");
    for (String query :
        List.of(
            "(".repeat(5000),
            "a ".repeat(9000),
            "/(a{9999}){9999}/",
            "/[ab]*a[ab]{60}/",
            "abcdefgh~ ".repeat(999))) {
      assertThatThrownBy(() -> run(call.formatted("wordsV", query)))
          .hasMessageContaining("The full-text query has");
    }
  }

  private void compareWithScans() {
    for (String subject : List.of("V", "Even", "R")) {
      boolean edges = subject.equals("R");
      String match = edges ? "MATCH ()-[n:R]->()" : "MATCH (n:" + subject + ")";
      String ids = " RETURN n.id ORDER BY n.id";
      for (String predicate : PREDICATES) {
        assertThat(run(match + " WHERE " + predicate + ids))
            .as(match + predicate)
            .isNotEmpty()
            .isEqualTo(run(match + " WHERE coalesce(" + predicate + ")" + ids));
      }
      String call =
          edges
              ? "CALL db.index.fulltext.queryRelationships('words%s', '%s') YIELD relationship AS n"
              : "CALL db.index.fulltext.queryNodes('words%s', '%s') YIELD node AS n";
      QUERIES.forEach((query, test) ->
          assertThat(run(call.formatted(subject, query) + ids))
              .as(match + query)
              .isNotEmpty()
              .isEqualTo(
                  run(
                      match
                          + " WITH n, split(toLower(toString(n.name)), ' ') AS w WHERE "
                          + test
                          + ids)));
    }
  }

  private String run(String statement) {
    return cluster.run(0, statement);
  }
}
