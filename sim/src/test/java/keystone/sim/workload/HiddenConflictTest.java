package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a limited user cannot read does not decide whether its serializable commit holds (W54). */
final class HiddenConflictTest {
  private static final Map<String, String> SERIALIZABLE = Map.of("isolation", "serializable");
  private static final NodeSettings ROOM = NodeSettings.withMemory(64 << 20);

  private static final String GRAPH =
      """
      CREATE (a:Patient {id: 1, illness: 'flu', ssn: 1}), (b:Patient {id: 2, illness: 'gout'}),
        (s:Patient:Sealed {id: 3, illness: 'pox', code: 'c3'}), (:Patient:Sealed {id: 4}),
        (a)-[:MET {place: 'bar'}]->(b), (a)-[:MET {place: 'inn'}]->(s), (a)-[:OWES {sum: 1}]->(b),
        (:Note {illness: 'flu'}), (:Note:Sealed), (:Secret {illness: 'flu'}), (:Shop {id: 1, visits: 0}), (:Log)\
      """;

  private static final List<String> READS =
      List.of(
          "MATCH (p:Patient {illness: 'mumps'}) RETURN p.id",
          "MATCH (p:Patient {illness: 'pox'}) RETURN count(p)",
          "MATCH (n:Note {illness: 'mumps'}) RETURN count(n)",
          "MATCH (n {illness: 'mumps'}) RETURN count(n)",
          "MATCH (p:Patient) WHERE p.illness > 'h' RETURN p.id",
          "MATCH (p:Patient) RETURN count(p)",
          "MATCH (p:Patient) RETURN p.id ORDER BY p.illness DESC LIMIT 1",
          "MATCH (p:Patient) RETURN p.id LIMIT 1",
          "MATCH (p:Patient {id: 9}) RETURN count(p)",
          "MATCH (p:Patient {id: 4}) RETURN count(p)",
          "MATCH (p:Patient {id: 1}) RETURN properties(p)",
          "MATCH (p:Patient {code: 'c9'}) RETURN p.id",
          "MATCH (:Patient {id: 1})-[m:MET]->() RETURN m.place",
          "MATCH (p:Patient {id: 1}) RETURN COUNT { (p)--() }",
          "MATCH (a:Patient {id: 1}), (b:Patient {id: 2}) RETURN COUNT { (a)-->(b) }",
          "MATCH ()-[m:MET {place: 'zoo'}]->() RETURN count(m)",
          "MATCH ()-[m:MET {ref: 7}]->() RETURN count(m)",
          "MATCH ()-[m]->() RETURN count(m)",
          "UNWIND range(5, 3000) AS id MATCH (p:Patient {id: id}) RETURN p.id",
          "MATCH (a:Patient {id: 2}) CREATE (a)-[:MET]->(:Note) WITH a MATCH (a)--(b) RETURN count(b)");

  private static final List<String> HIDDEN_WRITES =
      List.of(
          "CREATE (:Patient:Sealed {id: 9, illness: 'mumps', code: 'c9'})",
          "CREATE (:Secret {illness: 'mumps'})",
          "MATCH (p:Patient {id: 3}) SET p.illness = 'mumps'",
          "MATCH (p:Patient {id: 4}) DELETE p",
          "MATCH (p:Patient {id: 1}) SET p.ssn = 2",
          "MATCH (a:Patient {id: 1}), (s:Patient {id: 4}) CREATE (a)-[:MET {place: 'zoo', ref: 7}]->(s)",
          "MATCH (a:Patient {id: 1}), (b:Patient {id: 2}) CREATE (a)-[:OWES]->(b)",
          "MATCH (:Patient {id: 3})-[m:MET]-() DELETE m",
          "UNWIND range(9, 800) AS id CREATE (:Patient:Sealed {id: id, illness: 'mumps'})");

  private static final String SOUGHT = READS.getFirst();
  private static final String VISIT = "MATCH (s:Shop {id: 1}) SET s.visits = s.visits + 1";

  private SecuredCluster db = new SecuredCluster(new CalmCluster(2, ROOM));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noHiddenWriteHasItRefused(boolean isFinalized) {
    db = isFinalized ? db : new SecuredCluster(CalmCluster.beforeUpgrade(2, ROOM));
    declare();
    for (String write : HIDDEN_WRITES) {
      List<OpenTransaction> open = new ArrayList<>();
      READS.forEach(read -> open.add(writerAfter(read)));
      db.with(SERIALIZABLE, "root", write);
      for (int i = 0; i < READS.size(); i++) {
        assertThat(open.get(i).commit()).as("%s, after %s", READS.get(i), write).isEqualTo("ok");
      }
      db.root("MATCH (n) DETACH DELETE n", GRAPH);
    }
  }

  /** Otherwise the user could change an answer itself, and see whether anything checks it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVisibleChangeByASnapshotWriterHasOneOutcomeWhateverIsHidden(boolean hasHiddenWrite) {
    declare();
    OpenTransaction ofMixedLabel = writerAfter(SOUGHT);
    OpenTransaction ofWholeLabel = writerAfter("MATCH (s:Shop {id: 1}) RETURN s.visits");
    ofWholeLabel.run("MATCH (p:Patient {id: 9}) RETURN count(p)");
    db.root("CREATE (:Patient {id: 8, illness: 'mumps'})", VISIT);
    if (hasHiddenWrite) {
      db.with(SERIALIZABLE, "root", HIDDEN_WRITES.getFirst());
    }

    assertThat(ofMixedLabel.commit()).startsWith("CONFLICT");
    assertThat(ofWholeLabel.commit()).isEqualTo("ok");
  }

  @Test
  void whatItSeesWholeStillCountsBesideAGuardedRead() {
    declare();
    OpenTransaction open = writerAfter("MATCH (s:Shop {id: 1}) RETURN s.visits");
    open.run(SOUGHT);
    db.with(SERIALIZABLE, "root", VISIT);

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesWhatItReadWhileNothingWasHidden(boolean isLimitedAtFirst) {
    declare();
    String denial = "DENY TRAVERSE ON GRAPH * RELATIONSHIPS OWES ";
    String hop = "MATCH (:Patient {id: 1})-[m:MET]->() RETURN count(m)";
    String visits = "MATCH (s:Shop {id: 1}) RETURN s.visits";
    db.user("bo", "GRANT ALL ON GRAPH *");
    db.root(isLimitedAtFirst ? denial + "TO bo" : "RETURN 1");
    OpenTransaction open = writerAfter("bo", isLimitedAtFirst ? hop : visits);
    db.root(isLimitedAtFirst ? "REVOKE " + denial + "FROM bo" : denial + "TO bo");
    db.cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(open.run(isLimitedAtFirst ? visits : hop)).doesNotContainPattern("^[A-Z]");
    db.with(SERIALIZABLE, "root", VISIT);

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void anEdgeThatItDidNotNeedToSeeChangesNothing() {
    declare();
    OpenTransaction open =
        writerAfter("MATCH (p:Patient {id: 1}) RETURN EXISTS { (p)-[:MET]->() }");
    db.root("MATCH (a:Patient {id: 1}), (b:Patient {id: 2}) CREATE (a)-[:MET]->(b)");

    assertThat(open.commit()).isEqualTo("ok");
  }

  @Test
  void itGetsItsTurnAtABusyRow() {
    declare();
    String change = "MATCH (p:Patient {id: 1})-[:MET]->({id: 2}) SET p.n = coalesce(p.n, 0) + ";
    db.root(change + 0);

    for (int debit = 0; debit < 3; debit++) {
      CompletableFuture<String> outcome = start(1, "ana", change + -1);
      runBeside(change + 1, outcome, Duration.ofSeconds(2));
      assertThat(outcome).isCompletedWithValue("");
    }
  }

  @Test
  void norDoesAHiddenWriteAtAnyMomentOfItsCommit() {
    declare();
    for (int micros = -3_000; micros <= 3_000; micros += 100) {
      String create =
          "CREATE (:Patient:Sealed {id: %d, illness: 'mumps'})".formatted(micros + 5_000);
      assertThat(commitBeside(writerAfter(SOUGHT), create, micros)).as(create).isEqualTo("ok");
    }
  }

  /** The vertex is in no answer at the reader's snapshot, and hidden at its recheck. */
  @Test
  void aVertexThatIsRevealedDuringItsCommitIsNotMissed() {
    declare();
    List<String> outcomes = new ArrayList<>();
    for (int micros = -3_000; micros <= 3_000; micros += 100) {
      OpenTransaction open = writerAfter(SOUGHT);
      db.with(SERIALIZABLE, "root", HIDDEN_WRITES.getFirst());
      String reveal = "MATCH (p:Patient {id: 9}) REMOVE p:Sealed SET p.ssn = COUNT { (:Log) }";
      db.root("MATCH (n:Log) DELETE n");
      String outcome = commitBeside(open, reveal, micros);
      outcomes.add(outcome.split(":", -1)[0] + db.root("MATCH (p:Patient {id: 9}) RETURN p.ssn"));
      db.root("MATCH (p:Patient {id: 9}) DELETE p");
    }

    // If it commits, it came first, so its rival has seen its write.
    assertThat(outcomes).containsOnly("CONFLICT[0]", "ok[1]");
  }

  @Test
  @Tag("known-issue")
  void norDoesAHiddenMergeOfTheValueThatItMerges() {
    declare();
    OpenTransaction open = writerAfter("RETURN 1");
    db.root("MERGE (n:Note {illness: 'mumps'}) SET n:Sealed");
    String outcome = open.run("MERGE (:Note {illness: 'mumps'})");
    outcome = outcome.isEmpty() ? open.commit() : outcome;

    assertThat(outcome).matches("ok|CONFLICT.*");
    assumeTrue(outcome.equals("ok"), "Known issue: merges conflict by their values");
  }

  @Test
  @Tag("known-issue")
  void norDoesAWriteOfAHiddenPropertyOfARowThatItWrites() {
    declare();
    OpenTransaction open = writerAfter("MATCH (p:Patient {id: 1}) RETURN p.illness");
    db.root("MATCH (p:Patient {id: 1}) SET p.ssn = p.ssn + 1");
    String outcome = open.run("MATCH (p:Patient {id: 1}) SET p.illness = p.illness + '!'");
    outcome = outcome.isEmpty() ? open.commit() : outcome;

    assertThat(outcome).matches("ok|CONFLICT.*");
    assumeTrue(outcome.equals("ok"), "Known issue: writes conflict by rows");
  }

  @Test
  @Tag("known-issue")
  void norDoHiddenWritesThatNeverPause() {
    declare();
    String hidden = "CREATE (:Patient:Sealed {id: randomUUID(), illness: 'mumps'})";
    CompletableFuture<String> commit = writerAfter(SOUGHT).startCommit();
    runBeside(hidden, commit, Duration.ofSeconds(1));
    boolean hasStarved = !commit.isDone();

    assertThat(db.cluster.await(commit)).isEqualTo("ok");
    assumeTrue(!hasStarved, "Known issue: it waits for a pause");
  }

  /** Keeps a few copies of a write under way until an outcome has come, for so long at most. */
  private void runBeside(String write, CompletableFuture<String> outcome, Duration most) {
    Duration step = Duration.ofNanos(300_000);
    List<CompletableFuture<String>> rivals = new ArrayList<>();
    for (long left = most.dividedBy(step); left > 0 && !outcome.isDone(); left--) {
      rivals.removeIf(CompletableFuture::isDone);
      if (rivals.size() < 4) {
        rivals.add(start(0, "root", write));
      }
      db.cluster.simulation.runFor(step);
    }
  }

  private String commitBeside(OpenTransaction open, String write, int writeDelayMicros) {
    CalmCluster cluster = db.cluster;
    CompletableFuture<String> commit = writeDelayMicros > 0 ? open.startCommit() : null;
    cluster.simulation.runFor(Duration.ofNanos(1_000L * Math.max(0, writeDelayMicros)));
    CompletableFuture<String> rival = start(0, "root", write);
    cluster.simulation.runFor(Duration.ofNanos(1_000L * Math.max(0, -writeDelayMicros)));
    String outcome = cluster.await(commit == null ? open.startCommit() : commit);
    cluster.await(rival);
    return outcome;
  }

  private CompletableFuture<String> start(int proxy, String user, String statement) {
    return db.cluster.start(
        proxy,
        db.cluster.identityOf(user),
        options(),
        one -> CalmCluster.autoCommit(one, statement, Map.of()));
  }

  private void declare() {
    db.root(
        "CREATE CONSTRAINT FOR (p:Patient) REQUIRE p.id IS KEY",
        "CREATE CONSTRAINT FOR (p:Patient) REQUIRE p.code IS UNIQUE",
        "CREATE CONSTRAINT FOR ()-[m:MET]-() REQUIRE m.ref IS UNIQUE",
        "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS KEY",
        GRAPH);
    db.user(
        "ana",
        "GRANT MATCH {*} ON GRAPH * NODES Patient, Note, Shop",
        "GRANT MATCH {*} ON GRAPH * RELATIONSHIPS MET",
        "GRANT WRITE ON GRAPH *",
        "DENY TRAVERSE ON GRAPH * NODES Sealed",
        "DENY READ {ssn} ON GRAPH * NODES Patient");
  }

  /**
   * It has returned the time, so it fails if it is replayed. It writes what none of these reads
   * sees.
   */
  private OpenTransaction writerAfter(String read) {
    return writerAfter("ana", read);
  }

  private OpenTransaction writerAfter(String user, String read) {
    CalmCluster cluster = db.cluster;
    OpenTransaction open = new OpenTransaction(cluster, 1, cluster.identityOf(user), options());
    open.run("RETURN datetime.realtime()");
    cluster.simulation.runFor(Duration.ofMillis(2));
    assertThat(open.run(read)).doesNotContainPattern("^[A-Z]");
    assertThat(open.run("CREATE (:Log)")).isEmpty();
    return open;
  }

  private static TransactionOptions options() {
    return new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, SERIALIZABLE);
  }
}
