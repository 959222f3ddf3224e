package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No edge gets between the judging of a retention or a cutoff and its commit (E4, E5). */
final class JudgedAtCommitTest {
  private static final String RETAIN =
      "CALL keystone.setRetention('T', 'ts', duration('PT1H'), 'milliseconds')";
  private static final String EXPIRE =
      "CALL keystone.expireBefore('T', 'ts', timestamp() - 3600000)";
  private static final String MIGRATE = "MATCH ()-[e:T]->() SET e.ts = e.ts * 1000";
  private static final String SEND_SECONDS = "CREATE ()-[:T {ts: timestamp() / 1000}]->()";
  private static final String COUNT = "MATCH ()-[e:T]->() RETURN count(e)";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (a:A {id: 1, at: timestamp(), n: 0})-[e:T {ts: 0}]->(a) DELETE e");
  }

  @Test
  void aCutoffIsJudgedAgain() {
    OpenTransaction open = OpenTransaction.after(cluster, EXPIRE);
    cluster.run(0, SEND_SECONDS);
    assertThat(open.commit()).contains("another unit");
    assertThat(cluster.run(0, COUNT)).isEqualTo("[1]");
  }

  @Test
  void soIsARetentionAfterItsTransactionsOwnCorrections() {
    cluster.run(0, SEND_SECONDS);
    OpenTransaction open = OpenTransaction.after(cluster, MIGRATE, RETAIN);
    cluster.run(0, SEND_SECONDS);
    assertThat(open.commit()).contains("looks like seconds");
    assertThat(cluster.run(0, COUNT)).isEqualTo("[2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {RETAIN, EXPIRE})
  void anEdgeThatIsWrittenAtAnyMomentOfTheCommitIsKeptOrElseNotConfirmed(String setting) {
    cluster.delayMessages(Duration.ofMillis(2));
    for (int millis = 0; millis < 40; millis += 2) {
      String type = "T" + millis;
      OpenTransaction write =
          OpenTransaction.after(cluster, "RETURN 1", SEND_SECONDS.replace(":T", ":" + type));
      OpenTransaction change =
          OpenTransaction.after(cluster, setting.replace("'T'", "'" + type + "'"));
      boolean writeFirst = millis < 20;
      CompletableFuture<String> first = (writeFirst ? write : change).startCommit();
      cluster.simulation.runFor(Duration.ofMillis(millis % 20));
      String second = (writeFirst ? change : write).commit();
      assertThat(List.of(cluster.await(first), second)).containsOnlyOnce("ok");
    }
    cluster.runUntil(() -> cluster.catalog().fences().isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE ()-[:T {ts: 20270109}]->() | every edge",
        "CALL keystone.expireBefore('T', 'ts', timestamp() * 1000) | cannot fall"
      })
  void soAreARetentionsOtherGuards(String rival, String refusal) {
    OpenTransaction open = OpenTransaction.after(cluster, RETAIN);
    cluster.run(0, rival);
    assertThat(open.commit()).contains(refusal);
  }

  @ParameterizedTest
  @ValueSource(strings = {RETAIN, EXPIRE})
  void soIsThePropertysSpelling(String setting) {
    OpenTransaction open = OpenTransaction.after(cluster, setting.replace("'ts'", "'tz'"));
    cluster.run(0, "CREATE ()-[:T {ts: timestamp()}]->()");
    assertThat(open.commit()).contains("No edge of 'T' has");
    assertThat(cluster.catalog().timeProperties()).isEmpty();
  }

  @Test
  void soIsAShorterRetentionThatWasCalledForWhileThereWereNoEdges() {
    cluster.run(0, RETAIN.replace("PT1H", "P365D"));
    OpenTransaction open = OpenTransaction.after(cluster, RETAIN);
    cluster.run(0, "CREATE ()-[:T {ts: timestamp() - 7200000}]->()");
    assertThat(open.commit()).contains("every edge");
    assertThat(cluster.run(0, COUNT)).isEqualTo("[1]");
  }

  @Test
  void aFirstCutoffWaitsForAnImport() {
    int[] type = {cluster.catalog().types().token("T")};
    cluster.administer(administration -> administration.closeNames(new int[0], type));
    assertThat(cluster.outcome(1, Identity.ANONYMOUS, EXPIRE)).contains("closed");
    assertThat(cluster.catalog().expiries()).isEmpty();
  }

  @Test
  void itsWritesPassOnlyItsOwnFence() {
    cluster.run(0, SEND_SECONDS);
    OpenTransaction open = OpenTransaction.after(cluster, MIGRATE, RETAIN);
    cluster.run(0, "CREATE INDEX FOR ()-[e:T]-() ON (e.ts)");
    cluster.run(0, "CALL db.awaitIndexes()");
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(
            cluster.run(
                0,
                "MATCH ()-[e:T]->() WITH e.ts AS ts MATCH ()-[f:T {ts: ts}]->() RETURN count(f)"))
        .isEqualTo("[1]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        RETAIN + "| timestamp() - 7200000",
        RETAIN + "| timestamp() * 1000",
        RETAIN + "| 'today'",
        EXPIRE + "| timestamp() - 7200000"
      })
  void aReplayThatWritesAnotherTimeIsJudgedToo(String setting, String time) {
    cluster.run(0, setting);
    OpenTransaction open =
        OpenTransaction.after(
            cluster, "MATCH (a:A {id: 1}) SET a.n = 1 CREATE (a)-[:T {ts: a.at}]->(a)");
    cluster.run(0, "MATCH (a:A {id: 1}) SET a.at = " + time);
    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void aShortWriteIsJudgedByACutoffThatItsProxyHasNotHeardOf() {
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 5, {dropLateEdges: true})");
    String write = "MATCH (a:A {id: 1}) CREATE (a)-[:T {ts: 10}]->(a)";
    cluster.runUnheard("CALL keystone.expireBefore('T', 'ts', 20, {dropLateEdges: true})");
    CompletableFuture<Long> late =
        cluster.start(
            1, one -> one.runAndCommit(one.prepare(write), Map.of(), _ -> {}).lateEdges());
    assertThat(cluster.await(late)).isOne();
  }

  @Test
  void andIsRefusedByOneThatDropsNoEdge() {
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 5)");
    cluster.runUnheard("CALL keystone.expireBefore('T', 'ts', 20)");
    assertThat(
            cluster.outcome(
                1, Identity.ANONYMOUS, "MATCH (a:A {id: 1}) CREATE (a)-[:T {ts: 10}]->(a)"))
        .contains("before the cutoff");
  }
}
