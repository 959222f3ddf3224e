package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.read.ReadSpec;
import keystone.query.result.Summary;
import keystone.runtime.Fiber;
import keystone.wire.storage.Read;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Constraints of existence and type, keys beside a label's own, and unique edges. */
final class ConstraintKindsTest {
  private static final String UNIQUE_REF =
      "CREATE CONSTRAINT refs FOR ()-[t:SENT]-() REQUIRE t.ref IS UNIQUE";
  private static final String SEND =
      "MATCH (a:V {id: %d}), (b:V {id: %d}) CREATE (a)-[:SENT {ref: %d}]->(b)";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.id IS UNIQUE");
    run("UNWIND range(0, 9) AS i CREATE (:V {id: i, n: i})");
    run(
        "UNWIND range(0, 29) AS i MATCH (a:V {id: i % 3}), (b:V {id: i % 10}) CREATE (a)-[:SENT {ref: i}]->(b)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          (v:V) REQUIRE v.n IS NOT NULL                  @ MATCH (v:V {id: 1}) REMOVE v.n
          (v:V) REQUIRE v.n IS NOT NULL                  @ MATCH (v:V {id: 1}) SET v = {id: 1}
          (v:Second) REQUIRE v.m IS NOT NULL             @ MATCH (v:V {id: 1}) SET v:Second
          (v:V) REQUIRE v.n IS :: INTEGER | LIST<DATE!>  @ MATCH (v:V {id: 1}) SET v.n = [1]
          (v:V) REQUIRE v.id IS :: INTEGER               @ CREATE (:V {id: 'one'})
          (v:V) REQUIRE (v.id, v.n) IS NODE KEY          @ CREATE (:V {id: 10})
          (v:V) REQUIRE v.n IS KEY                       @ CREATE (:V {id: 10, n: 1.0})
          ()-[t:SENT]-() REQUIRE t.ref IS NOT NULL       @ MATCH (v:V {id: 1}) MERGE (v)<-[:SENT]-(:W)
          ()-[t:SENT]-() REQUIRE t.ref IS :: INTEGER     @ MATCH ()-[t:SENT {ref: 4}]->() SET t.ref = 4.0
          ()-[t:SENT]-() REQUIRE t.ref IS REL KEY        @ MATCH ()-[t:SENT {ref: 4}]->() SET t = {}
          ()-[t:SENT]-() REQUIRE t.ref IS UNIQUE         @ MATCH (a)-[:SENT {ref: 4}]->(b) CREATE (a)-[:SENT {ref: 4}]->(b)
          """)
  void aConstraintRefusesTheWriteAndTheWriteTheConstraint(String rule, String write) {
    run("CREATE CONSTRAINT rule FOR " + rule);
    assertRefused(write, ErrorCode.CONSTRAINT_VIOLATED);
    run("DROP CONSTRAINT rule");
    run(write);
    assertRefused("CREATE CONSTRAINT rule FOR " + rule, ErrorCode.CONSTRAINT_CREATION_FAILED);
  }

  @Test
  void aRequiredPropertyMayWaitForTheCommit() {
    run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.n IS NOT NULL");
    cluster.await(inOneTransaction(0, "CREATE (:V {id: 10})", "MATCH (v:V {id: 10}) SET v.n = 0"));
    assertThatThrownBy(() -> cluster.await(inOneTransaction(0, "CREATE (:V {id: 11})", "RETURN 1")))
        .hasMessageContaining("`n` of a `V` node is missing");
    assertThat(run("MATCH (v:V) WHERE v.id > 9 RETURN v.id")).isEqualTo("[10]");
  }

  @Test
  void anEdgesValueIsFreeOnceItHasChangedOrGone() {
    run(UNIQUE_REF);
    run("MATCH ()-[t:SENT]->() WHERE t.ref IN [4, 5] SET t.ref = 9 - t.ref");
    run("MATCH (:V {id: 1})-[t:SENT]->(:V {id: 7}) DELETE t");
    run("MATCH (v:V {id: 8}) DETACH DELETE v");
    run("MATCH (b:V {id: 0}) CREATE (a:V)-[:SENT {ref: 7}]->(b) SET a.id = 20");
    run(SEND.formatted(5, 6, 8));
    assertThat(run("CALL keystone.checkConstraint('refs')")).isEqualTo("[28, 28, 0, 0]");
  }

  @Test
  void anEdgeIsFoundByItsValueWithoutAScan() {
    run(UNIQUE_REF);
    cluster.messages.clear();
    assertThat(run("UNWIND [14.0, 99] AS x MATCH (a:V)-[:SENT {ref: x}]->(b) RETURN a.id, b.id"))
        .isEqualTo("[2, 4]");
    assertThat(
            run(
                SEND.formatted(5, 6, 99)
                    + " WITH 1 AS one MATCH ()-[t:SENT {ref: 99}]->() RETURN count(*)"))
        .isEqualTo("[1]");
    assertThat(cluster.messages)
        .noneMatch(sent -> sent instanceof Read read && read.spec() instanceof ReadSpec.EdgeScan);
  }

  @Test
  void ofTwoRivalsForAValueOneWins() {
    run(UNIQUE_REF);
    List<CompletableFuture<Boolean>> rivals =
        List.of(
            inOneTransaction(0, SEND.formatted(3, 4, 50)),
            inOneTransaction(1, SEND.formatted(5, 6, 50)));
    cluster.runUntil(() -> rivals.stream().allMatch(CompletableFuture::isDone));
    assertThat(rivals).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
  }

  @Test
  void aWriteThatBeganBeforeAConstraintIsHeldToIt() {
    CompletableFuture<Boolean> early = inOneTransaction(1, SEND.formatted(3, 4, 0));
    cluster.simulation.runFor(Duration.ofMillis(100));
    run(UNIQUE_REF);
    assertThatThrownBy(() -> cluster.await(early)).hasCauseInstanceOf(KeystoneException.class);
    assertThat(run("CALL keystone.checkConstraint('refs')")).isEqualTo("[30, 30, 0, 0]");
  }

  @Test
  void uniqueEdgesCannotExpire() {
    run(UNIQUE_REF);
    assertRefused("CALL keystone.expireBefore('SENT', 'ref', 5)", ErrorCode.UNSUPPORTED);
  }

  @Test
  void aFirstUniqueConstraintSaysThatItIsTheKeyUnlessItIsToldNotToBe() {
    assertThat(noticeOf("CREATE CONSTRAINT FOR (n:A) REQUIRE n.mail IS UNIQUE"))
        .contains("`mail` is now the key of `A`");
    assertThat(
            noticeOf("CREATE CONSTRAINT FOR (n:B) REQUIRE n.mail IS UNIQUE OPTIONS {key: false}"))
        .isNull();
    run("CREATE (:B), (b:B {mail: 1.5}) SET b.mail = 'b'");
    assertRefused("CREATE (:B {mail: 'b'})", ErrorCode.CONSTRAINT_VIOLATED);
  }

  @Test
  void constraintsAreShownByKind() {
    run(UNIQUE_REF);
    run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.n IS :: LIST<STRING NOT NULL> | INT");
    assertThat(run("SHOW REL UNIQUENESS CONSTRAINTS YIELD type, ownedIndex"))
        .isEqualTo("[RELATIONSHIP_UNIQUENESS, refs]");
    assertThat(run("SHOW PROPERTY TYPE CONSTRAINTS YIELD type, propertyType"))
        .isEqualTo("[NODE_PROPERTY_TYPE, INTEGER | LIST<STRING NOT NULL>]");
  }

  private CompletableFuture<Boolean> inOneTransaction(int proxy, String... statements) {
    return cluster.start(
        proxy,
        transaction -> {
          Stream.of(statements)
              .forEach(each -> transaction.run(transaction.prepare(each), Map.of(), _ -> {}));
          Fiber.sleep(Duration.ofMillis(1500).toNanos());
          transaction.commit();
          return true;
        });
  }

  private @Nullable String noticeOf(String command) {
    Summary.Notice notice =
        cluster
            .await(
                cluster.start(
                    0,
                    transaction ->
                        transaction.runAndCommit(transaction.prepare(command), Map.of(), _ -> {})))
            .notice();
    return notice == null ? null : notice.text();
  }

  private void assertRefused(String statement, ErrorCode code) {
    assertThatThrownBy(() -> run(statement))
        .cause()
        .isInstanceOfSatisfying(
            KeystoneException.class,
            refusal -> assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(code));
  }

  private String run(String statement) {
    return cluster.run(0, statement);
  }
}
