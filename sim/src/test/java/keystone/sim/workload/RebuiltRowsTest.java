package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import keystone.model.catalog.LabelIdentity;
import keystone.node.history.Rebuild;
import keystone.wire.history.ShardOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a rebuild brings back keeps its keys and its edges, whatever the catalog has become. */
final class RebuiltRowsTest extends RebuildFixture {
  private static final String KEY = "CREATE CONSTRAINT k FOR (b:B) REQUIRE b.id IS KEY";
  private static final String RELEASE = "CALL keystone.releaseKey('k')";
  private static final String USED = "MATCH (a:A)-[:USED]->(b:B) RETURN [a.id, b.id]";
  private static final String TIMES = "MATCH ()-[e:T]->() RETURN [id(e), e.at]";

  @ParameterizedTest
  @CsvSource({"true, toString(a.id)", "false, a.id - 20", "false, 4006381333931 + a.id"})
  void bareVerticesHaveTheKeyThatWasReleasedSince(boolean isKeyArchived, String key) {
    if (isKeyArchived) {
      archive(KEY);
    }
    inTail(KEY.replace("k FOR", "k IF NOT EXISTS FOR"), using(key), RELEASE);
    Set<Object> used = rows(USED);

    Rebuild.Plan plan = loseAndRebuild();

    assertThat(plan.bareVertices()).isNotEmpty();
    assertThat(keptOf(used)).hasSizeGreaterThanOrEqualTo(plan.bareVertices().size());
    run("CALL db.awaitIndexes()");
    assertThat(run("SHOW CONSTRAINTS YIELD name RETURN name")).contains("k");
  }

  @Test
  void aGeneratedIdIsNotTakenForAKey() {
    inTail(KEY, "CREATE (:B {id: -1})", RELEASE, using("a.id"));

    Rebuild.Plan plan = loseAndRebuild();

    assertThat(run("MATCH (b:B) WHERE b.id > 39 RETURN b.id")).isEmpty();
    assertThat(run("MATCH (b:B) WHERE b.id IS NULL RETURN 1"))
        .isNotEmpty()
        .hasSameSizeAs(plan.bareVertices());
  }

  @Test
  void aVertexFromBeforeAKeyDoesNotStandInForOneWithItsId() {
    archive("UNWIND range(1, 40) AS i CREATE (:B {old: true})");
    List<Object> ids = run("MATCH (b:B) RETURN toInteger(split(elementId(b), ':')[2])");
    inTail("MATCH (b:B) DELETE b", KEY, using(ids + "[a.id]"), RELEASE);
    Set<Object> used = rows(USED);

    loseAndRebuild();

    assertThat(run("MATCH (b:B) WHERE b.old RETURN b")).isEmpty();
    assertThat(keptOf(used)).isNotEmpty();
  }

  @Test
  void aReleaseThatIsUnderWayEndsWithEveryKey() {
    archive(KEY, "UNWIND range(100, 139) AS i CREATE (:B {id: i, said: i})");
    inTail(using("a.id"));
    Set<Object> used = rows(USED);
    var _ = startKeyed(0, RELEASE);
    simulation.runUntil(() -> identityOfB() instanceof LabelIdentity.Releasing, LIMIT);

    Rebuild.Plan plan = loseAndRebuild();
    assertThat(LabelIdentity.of(labelB(), plan.image().catalog()))
        .isInstanceOf(LabelIdentity.Releasing.class);
    assertThat(plan.bareVertices()).isNotEmpty();
    simulation.runUntil(() -> identityOfB() instanceof LabelIdentity.Released, LIMIT);

    assertThat(run("MATCH (b:B) WHERE b.id = b.said RETURN count(*)")).containsExactly(40L);
    assertThat(keptOf(used)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a = b                 | 20250101           | 1735689600         | 1600000000
          a = b                 | 20089.5            | 1735689600000      | 1600000000000
          (a.id + b.id) % 8 = 0 | 20089              | 20250101           | 20200101
          (a.id + b.id) % 8 = 0 | date('1925-01-01') | date('2025-01-01') | date('2020-01-01')
          """)
  void edgesWhoseNewTimesAreLostComeBackWithoutOne(
      String pairs, String old, String renewed, String cutoff) {
    archive("MATCH (a:A), (b:A) WHERE %s CREATE (a)-[:T {at: %s}]->(b)".formatted(pairs, old));
    Object oldTime = run("RETURN " + old).getFirst();
    inTail(
        "MATCH ()-[e:T]->() SET e.at = " + renewed,
        "CALL keystone.expireBefore('T', 'at', %s)".formatted(cutoff));
    Set<Object> edges = rows("MATCH ()-[e:T]->() RETURN id(e)");

    Rebuild.Plan plan = loseAndRebuild();

    assertThat(rows("MATCH (a:A) WITH a MATCH (a)-[e:T]->() RETURN id(e)")).isEqualTo(edges);
    assertThat(rows("MATCH (a:A) WITH a MATCH (a)<-[e:T]-() RETURN id(e)")).isEqualTo(edges);
    assertThat(plan.timelessEdges())
        .isNotEmpty()
        .hasSameSizeAs(run("MATCH ()-[e:T]->() WHERE e.at IS NULL RETURN 1"))
        .allMatch(edge -> edge.time().equals(oldTime));
  }

  @Test
  void storingReleasedKeysDropsNoEdgeThatIsYetToBeSaved() {
    archive(KEY, "UNWIND range(1, 40) AS i CREATE (b:B {id: i})-[:T {at: 1735689600}]->(b)");
    inTail(
        RELEASE,
        "MATCH ()-[e:T]->() SET e.at = e.at * 1000",
        "CALL keystone.expireBefore('T', 'at', 1600000000000)");
    Set<Object> times = rows(TIMES);

    loseAndRebuild();

    assertThat(rows(TIMES)).isEqualTo(times);
  }

  @Test
  void edgesThatAFirstCutoffWasMeantForStayExpired() {
    archive(
        "MATCH (a:A), (b:A) WHERE (a.id + b.id) % 4 = 0 CREATE (a)-[:T {at: 1500000000 + a.id % 2 * 200000000}]->(b)");
    inTail("CALL keystone.expireBefore('T', 'at', 1600000000)");
    Set<Object> live = rows(TIMES);

    assertThat(loseAndRebuild().expiredEdges()).isPositive();

    assertThat(rows(TIMES)).isEqualTo(live);
  }

  /** Edges among the lost partitions go, but none may lead to a vertex with another key. */
  private Set<Object> keptOf(Set<Object> used) {
    Set<Object> kept = rows(USED);
    assertThat(kept).isSubsetOf(used);
    return kept;
  }

  private static String using(String key) {
    return "MATCH (a:A) CREATE (a)-[:USED]->(:B {id: %s})".formatted(key);
  }

  private int labelB() {
    return observer.image().catalog().labels().token("B");
  }

  private LabelIdentity identityOfB() {
    return LabelIdentity.of(labelB(), observer.image().catalog());
  }

  private void archive(String... statements) {
    Arrays.stream(statements).forEach(this::run);
    simulation.runFor(Duration.ofSeconds(5));
  }

  /** The archive never gets these. */
  private void inTail(String... statements) {
    isLost = (_, message) -> message instanceof ShardOrder;
    Arrays.stream(statements).forEach(this::run);
  }

  private Rebuild.Plan loseAndRebuild() {
    loseDisks(victims);
    isLost = (_, _) -> false;
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    apply(rebuild, plan);
    return plan;
  }
}
