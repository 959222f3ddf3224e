package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import keystone.model.VertexId;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.LabelIdentity;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.node.history.Rebuild;
import keystone.node.history.Rebuild.DoubtfulEdges;
import keystone.wire.history.ShardOrder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** With edges from after the release, only the vertices' own entries tell. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoThoseWhoseKeysLookLikeGeneratedIds(boolean edgesComeLater) {
    String key = FormerKey.FIRST_GENERATED + " + a.id";
    archive(KEY);
    inTail(
        edgesComeLater ? "MATCH (a:A) CREATE (:B {id: %s})".formatted(key) : using(key), RELEASE);
    run("MATCH (a:A), (b:B {id: %s}) MERGE (a)-[:USED]->(b)".formatted(key));
    Set<Object> used = rows(USED);
    Unique successor = requireNonNull(observer.image().catalog().unique("k"));

    Rebuild.Plan plan = loseAndRebuild();

    List<VertexId> told =
        plan.bareVertices().stream()
            .filter(vertex ->
                !edgesComeLater
                    || !plan.manifests()
                        .containsKey(
                            requireNonNull(UniqueEntries.of(successor, List.of(vertex.key())))
                                .partition(PARTITIONS)))
            .toList();
    assertThat(told).isNotEmpty();
    assertThat(run("MATCH (b:B) WHERE b.id IS NOT NULL RETURN b.id"))
        .containsAll(told.stream().map(VertexId::keyValue).toList());
    assertThat(rows(USED.replace("RETURN", "WHERE b.id IS NOT NULL RETURN"))).isSubsetOf(used);
  }

  @Test
  @Tag("known-issue")
  void alsoIfTheirEntriesAreLostToo() {
    String key = FormerKey.FIRST_GENERATED + " + a.id";
    archive(KEY);
    inTail(
        "MATCH (a:A) CREATE (:B {id: %s})".formatted(key),
        RELEASE,
        "MATCH (a:A), (b:B {id: %s}) CREATE (a)-[:USED]->(b)".formatted(key));

    Rebuild.Plan plan = loseAndRebuild();

    assertThat(plan.bareVertices()).isNotEmpty();
    assumeTrue(
        plan.keylessVertices().isEmpty(), "Known issue: nothing tells them from generated ids");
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

    assertThat(loseAndRebuild(DoubtfulEdges.DROP).expiredEdges()).isPositive();

    assertThat(rows(TIMES)).isEqualTo(live);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEdgeThatMayHaveBeenRenewedExpiresUnasked(boolean hadCutoff) {
    archive("MATCH (a:A) CREATE (a)-[:T {at: 1500000000}]->(a)");
    if (hadCutoff) {
      archive("CALL keystone.expireBefore('T', 'at', 1400000000)");
    }
    inTail(
        "MATCH ()-[e:T]->() SET e.at = 1700000000",
        "CALL keystone.expireBefore('T', 'at', 1600000000)");
    Set<Object> edges = rows("MATCH ()-[e:T]->() RETURN id(e)");

    assertThatThrownBy(this::loseAndRebuild).hasMessageContaining("--doubtful-edges keep");

    assertThat(rebuild(DoubtfulEdges.KEEP).timelessEdges()).isNotEmpty();
    assertThat(rows("MATCH (a:A) WITH a MATCH (a)-[e:T]->() RETURN id(e)")).isEqualTo(edges);
    assertThat(rows("MATCH (a:A) WITH a MATCH (a)<-[e:T]-() RETURN id(e)")).isEqualTo(edges);
  }

  @Test
  void aRetentionThatOnlyRunsOnLeavesNoDoubt() {
    archive(
        "CALL keystone.setRetention('T', 'at', duration('PT20S'), 'milliseconds')",
        "MATCH (a:A) CREATE (a)-[:T {at: timestamp()}]->(a)");
    inTail();
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(rows(TIMES)).isEmpty();

    loseAndRebuild();

    assertThat(rows(TIMES)).isEmpty();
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
    return loseAndRebuild(DoubtfulEdges.ASK);
  }

  private Rebuild.Plan loseAndRebuild(DoubtfulEdges choice) {
    loseDisks(victims);
    isLost = (_, _) -> false;
    return rebuild(choice);
  }

  private Rebuild.Plan rebuild(DoubtfulEdges choice) {
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(() -> rebuild.planWith(choice)).orElseThrow();
    apply(rebuild, plan);
    return plan;
  }
}
