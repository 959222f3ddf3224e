package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every kind of read meets every kind of write: a commit's reads still hold at its version (W51).
 */
final class SerializableReadsTest {
  private static final TransactionOptions SERIALIZABLE =
      new TransactionOptions(
          false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("isolation", "serializable"));

  private static final String GRAPH =
      """
      CREATE (a:Card {id: 1, owner: 'ann', cap: 10, memo: 'red fox', at: point({x: 0, y: 0}), code: 'a'}),
        (b:Card:Gold {id: 2, owner: 'ann', cap: 20, memo: 'grey owl', code: 'b'}),
        (c:Card {id: 3, owner: 'bob', cap: 30}), (:Card {id: 4, owner: 'cy', cap: 40}),
        (a)-[:PAID {amount: 5, ref: 'x'}]->(b), (b)-[:PAID {amount: 7, ref: 'y'}]->(c),
        (c)-[:KNOWS]->(a), (:Note {text: 'one'})\
      """;

  private static final List<String> INDEXES =
      List.of(
          "CREATE INDEX FOR (c:Card) ON (c.owner)",
          "CREATE INDEX FOR (c:Card) ON (c.cap)",
          "CREATE INDEX FOR ()-[p:PAID]-() ON (p.ref)",
          "CREATE CONSTRAINT FOR ()-[p:PAID]-() REQUIRE p.slip IS UNIQUE",
          "CREATE POINT INDEX FOR (c:Card) ON (c.at)",
          "CREATE CONSTRAINT FOR (c:Card) REQUIRE c.code IS UNIQUE");

  private static final List<String> READS =
      List.of(
          "MATCH (c:Card {id: 1}) RETURN c.cap",
          "MATCH (c:Card {id: 4}) RETURN count(*)",
          "MATCH (c:Card {id: 9}) RETURN count(*)",
          "MATCH (c:Card {id: 1}) RETURN labels(c)",
          "MATCH (c:Card) RETURN count(*)",
          "MATCH (n) RETURN count(*)",
          "MATCH (n:Gold) RETURN n.id",
          "MATCH (n:Note) RETURN n.text",
          "MATCH (c:Card) RETURN sum(c.cap)",
          "MATCH (c:Card) RETURN properties(c)",
          "MATCH (c:Card {owner: 'ann'}) RETURN c.id, c.cap",
          "MATCH (c:Card {owner: 'ann'}) RETURN sum(c.cap)",
          "MATCH (c:Card {owner: 'ann'}) RETURN count(*)",
          "MATCH (c:Card {owner: 'bob', cap: 11.0}) RETURN c.id",
          "MATCH (c:Card {cap: 11.0}) RETURN c.id",
          "MATCH (c:Card {code: 'z'}) RETURN c.id",
          "MATCH (c:Card) WHERE c.owner IN ['cy', 'di'] RETURN c.id",
          "MATCH (c:Card) WHERE 10 < c.cap < 25 RETURN c.id",
          "MATCH (c:Card) WHERE c.memo IS NULL RETURN c.id",
          "MATCH (c:Card) WHERE c.id > 3 RETURN c.id",
          "MATCH (c:Card) RETURN c.id ORDER BY c.cap DESC LIMIT 1",
          "MATCH (c:Card) WHERE point.distance(c.at, point({x: 0, y: 0})) < 2 RETURN c.id",
          "CALL db.index.fulltext.queryNodes('memos', 'fox') YIELD node RETURN node.id",
          "MATCH (:Card {id: 1})-[p:PAID]->() RETURN sum(p.amount)",
          "MATCH (:Card {id: 2})<-[p:PAID]-() RETURN sum(p.amount)",
          "MATCH (c:Card {id: 3}) RETURN COUNT { (c)--() }",
          "MATCH (c:Card) RETURN c.id, EXISTS { (c)-[:PAID]->() }",
          "MATCH (c:Card {id: 4}) RETURN EXISTS { (c)-[:PAID]->() }",
          "MATCH (:Card {id: 1})-[p:PAID]->() WITH p LIMIT 2 RETURN count(p)",
          "MATCH (:Card {id: 1})-[:PAID]->(far) RETURN far.cap",
          "MATCH (a:Card {id: 3}), (b:Card {id: 1}) RETURN COUNT { (a)<-[:PAID]-(b) }",
          "MATCH (:Card {id: 1})-[:PAID*1..3]->(far) RETURN far.id",
          "MATCH p = shortestPath((:Card {id: 1})-[:PAID*]->(:Card {id: 3})) RETURN length(p)",
          "MATCH ()-[p:PAID]->() RETURN count(*)",
          "MATCH ()-[p]->() RETURN count(*)",
          "MATCH ()-[p:PAID {ref: 'x'}]->() RETURN p.amount",
          "MATCH ()-[p:PAID {slip: 1}]->() RETURN p.amount",
          "MATCH ()-[p:PAID]->() WHERE p.amount > 6 RETURN p.ref",
          "UNWIND range(5, 3000) AS id MATCH (c:Card {id: id}) RETURN c.id");

  private static final String MANY =
      "UNWIND range(9, 800) AS id CREATE (:Card {id: id, owner: 'ann', cap: id + 2})";

  private static final List<String> WRITES =
      List.of(
          "CREATE (:Card {id: 9, owner: 'ann', cap: 11, memo: 'a fox', code: 'z'})",
          "CREATE (:Card:Gold {id: 9, owner: 'di', cap: 99, at: point({x: 1, y: 0})})",
          "CREATE (:Note {text: 'two'})",
          "MATCH (c:Card {id: 1}) SET c.cap = c.cap + 40",
          "MATCH (c:Card {id: 2}) SET c.cap = 26, c.memo = 'fox'",
          "MATCH (c:Card {id: 3}) SET c.cap = 11, c.code = 'z'",
          "MATCH (c:Card {id: 3}) SET c.owner = 'ann'",
          "MATCH (c:Card {id: 1}) REMOVE c.owner, c.memo, c.at",
          "MATCH (c:Card {id: 1}) SET c:Gold",
          "MATCH (c:Card {id: 2}) REMOVE c:Gold",
          "MATCH (c:Card {id: 4}) DELETE c",
          "MATCH (c:Card {id: 2}) DETACH DELETE c",
          "MATCH (a:Card {id: 1}), (b:Card {id: 3}) CREATE (a)-[:PAID {amount: 9, ref: 'x', slip: 1}]->(b)",
          "MATCH (a:Card {id: 4}), (b:Card {id: 2}) MERGE (a)-[:PAID {amount: 1}]->(b)",
          "MATCH (:Card {id: 1})-[p:PAID]->() SET p.amount = 8",
          "MATCH (:Card {id: 2})-[p:PAID]->() SET p.ref = 'x'",
          "MATCH (:Card {id: 1})-[p:PAID]->() DELETE p");

  private static final String MARK = "MATCH (m:Mark {id: 0}) SET m.n = m.n + 1";

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(64 << 20));

  private Identity reader = Identity.ANONYMOUS;
  private Identity writer = Identity.ANONYMOUS;

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void noCommitRestsOnAnAnswerThatHasChanged(boolean hasIndexes, boolean isLimited) {
    declare(hasIndexes);
    if (isLimited) {
      limitReader();
    }
    List<String> unchanged = new ArrayList<>(READS);
    for (String write : WRITES) {
      unchanged.removeAll(race(READS, write));
    }
    assertThat(unchanged).isEmpty();
  }

  @Test
  void aWriteThatIsTooLargeToListStillCounts() {
    declare(false);
    List<String> reads =
        List.of(
            "MATCH (c:Card {id: 9}) RETURN count(*)", "MATCH (c:Card {owner: 'ann'}) RETURN c.id");
    assertThat(race(reads, MANY)).isEqualTo(reads);
  }

  @Test
  void aNameThatIsFirstUsedMeanwhileCounts() {
    declare(false);
    List<String> reads =
        List.of(
            "MATCH (:Card {id: 1})-[p:OWES]->() RETURN count(p)",
            "MATCH (d:Debt) RETURN count(d)",
            "MATCH (c:Card) WHERE c.owes = true RETURN c.id");
    assertThat(race(reads, "MATCH (c:Card {id: 1}) SET c.owes = true CREATE (c)-[:OWES]->(:Debt)"))
        .isEqualTo(reads);
  }

  @Test
  void writesElsewhereCauseNoReplay() {
    declare(true);
    OpenTransaction open = begin();
    open.run("MATCH (c:Card {id: 1})-[p:PAID]->() RETURN c.cap, sum(p.amount)");
    open.run("MATCH (c:Card {owner: 'ann'}) RETURN c.id, c.cap");
    open.run("MATCH ()-[p:PAID {ref: 'x'}]->() RETURN sum(p.amount)");
    open.run(MARK);
    write("CREATE (:Card {id: 9, owner: 'di', cap: 11})");
    write("MATCH (c:Card {id: 3}) SET c.cap = c.cap + 1, c.owner = 'di'");
    write("MATCH (a:Card {id: 3}), (b:Card {id: 1}) CREATE (a)-[:PAID {ref: 'z'}]->(b)");
    write("MATCH (a:Card {id: 1}), (b:Card {id: 3}) CREATE (a)-[:KNOWS]->(b)");
    long replays = cluster.proxy(1).outcomes().replays();

    assertThat(open.commit()).isEqualTo("ok");
    assertThat(cluster.proxy(1).outcomes().replays()).isEqualTo(replays);
  }

  @Test
  void norDoThoseOfTheSamePropertyInAnotherLabel() {
    declare(false);
    write("CREATE (:Note {cap: 1, owner: 'cy'})");
    OpenTransaction open = begin();
    open.run("MATCH (c:Card {owner: 'ann'}) RETURN sum(c.cap)");
    open.run(MARK);
    write("MATCH (n:Note) SET n.cap = 2, n.owner = 'ann' CREATE (:Note {owner: 'ann'})");
    long replays = cluster.proxy(1).outcomes().replays();

    assertThat(open.commit()).isEqualTo("ok");
    assertThat(cluster.proxy(1).outcomes().replays()).isEqualTo(replays);
  }

  @Test
  void norDoesABatchWhoseKeysFitOnce() {
    declare(false);
    OpenTransaction open = begin();
    open.run("MATCH (c:Card {id: 1}) RETURN c.cap");
    open.run(MARK);
    write("UNWIND range(9, 400) AS id CREATE (:Card {id: id, owner: 'o' + id, cap: id})");
    long replays = cluster.proxy(1).outcomes().replays();

    assertThat(open.commit()).isEqualTo("ok");
    assertThat(cluster.proxy(1).outcomes().replays()).isEqualTo(replays);
  }

  /** It sees the same as others, but something could be hidden in all that it reads (W54). */
  private void limitReader() {
    cluster.run(0, "CREATE (c:Card:Sealed {id: 0, pin: 0}) DELETE c");
    new SecuredCluster(cluster)
        .user(
            "ana",
            "GRANT ALL ON GRAPH *",
            "DENY TRAVERSE ON GRAPH * NODES Sealed",
            "DENY READ {pin} ON GRAPH *");
    reader = cluster.identityOf("ana");
    writer = cluster.identityOf("root");
  }

  private void declare(boolean hasIndexes) {
    cluster.run(0, "CREATE CONSTRAINT FOR (c:Card) REQUIRE c.id IS KEY");
    cluster.run(0, "CREATE CONSTRAINT FOR (m:Mark) REQUIRE m.id IS KEY");
    cluster.run(0, "CREATE FULLTEXT INDEX memos FOR (c:Card) ON EACH [c.memo]");
    cluster.run(0, "UNWIND range(0, " + READS.size() + ") AS id CREATE (:Mark {id: id, n: 0})");
    (hasIndexes ? INDEXES : List.<String>of()).forEach(index -> cluster.run(0, index));
    cluster.run(0, GRAPH);
    cluster.run(0, "CALL db.awaitIndexes()");
  }

  /** Opens a writer on each read, commits the write, and returns the reads that it has changed. */
  private List<String> race(List<String> reads, String write) {
    List<OpenTransaction> open = new ArrayList<>();
    List<String> before = new ArrayList<>();
    for (String read : reads) {
      open.add(begin());
      before.add(sorted(open.getLast().run(read)));
    }
    write(write);
    List<String> after = reads.stream().map(read -> sorted(cluster.run(0, writer, read))).toList();
    List<String> changed = new ArrayList<>();
    for (int i = 0; i < reads.size(); i++) {
      String outcome = open.get(i).run(MARK.replace("id: 0", "id: " + i));
      outcome = outcome.isEmpty() ? open.get(i).commit() : outcome;
      if (!before.get(i).equals(after.get(i))) {
        assertThat(outcome).as("%s, after %s", reads.get(i), write).startsWith("CONFLICT");
        changed.add(reads.get(i));
      } else {
        assertThat(outcome).as("%s, after %s", reads.get(i), write).matches("ok|CONFLICT.*");
      }
    }
    cluster.run(0, writer, "MATCH (n) WHERE NOT n:Mark DETACH DELETE n");
    cluster.run(0, writer, GRAPH);
    return changed;
  }

  /**
   * A first statement may start early, and would then be rechecked without any certificate (T7).
   */
  private OpenTransaction begin() {
    OpenTransaction open = new OpenTransaction(cluster, 1, reader, SERIALIZABLE);
    open.run("RETURN 1");
    return open;
  }

  private void write(String statement) {
    cluster.await(
        cluster.start(
            0,
            writer,
            SERIALIZABLE,
            transaction -> CalmCluster.autoCommit(transaction, statement, Map.of())));
  }

  private static String sorted(String rows) {
    return Arrays.stream(rows.split("(?<=])")).sorted().toList().toString();
  }
}
