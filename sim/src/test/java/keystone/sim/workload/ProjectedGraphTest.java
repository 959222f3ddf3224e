package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.model.catalog.FormerKey;
import keystone.proxy.access.Identity;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A projected graph is one user's view of one version. */
final class ProjectedGraphTest {
  private static final String PROJECT =
      "CALL gds.graph.project('g', '*', '*') YIELD nodeCount, relationshipCount";
  private static final String COMPONENTS =
      "CALL gds.wcc.stream('g') YIELD componentId RETURN count(DISTINCT componentId)";

  private static final String DROP = "CALL gds.graph.drop('g') YIELD graphName";
  private static final String WRITE =
      "CALL gds.degree.write('g', {writeProperty: '%s'}) YIELD nodePropertiesWritten AS %<s";
  private static final String REVERSED =
      "CALL gds.graph.project('g', '*', {R: {orientation: 'REVERSE'}}) YIELD projectMillis";
  private static final String DEGREES = "MATCH (v:V)-->(:Secret) RETURN v.out, v.in";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE (:V)-[:R]->(:Secret)-[:R]->(:V)");
  }

  @Test
  void laterWritesDoNotShowInIt() {
    assertThat(cluster.run(0, PROJECT)).isEqualTo("[3, 2]");
    cluster.run(1, "MATCH (s:Secret) DETACH DELETE s");
    assertThat(cluster.run(0, COMPONENTS)).isEqualTo("[1]");
    assertThat(
            cluster.run(
                0, "CALL gds.degree.write('g', {writeProperty: 'd'}) YIELD nodePropertiesWritten"))
        .isEqualTo("[2]");
    assertThat(cluster.run(1, "MATCH (v:V) RETURN sum(v.d)")).isEqualTo("[1.0]");
  }

  @Test
  void aVertexThatIsMadeAfterItsLabelsKeyIsDroppedIsAnotherOne() {
    projectAccountsFrom(0);
    cluster.run(0, "MATCH (a:Account) DELETE a");
    cluster.run(0, "DROP CONSTRAINT ids");
    assertNewAccountsAreNotProjected();
  }

  @Test
  void soIsOneThatIsMadeAfterItIsReleased() {
    projectAccountsFrom(FormerKey.FIRST_GENERATED);
    cluster.run(0, "MATCH (a:Account) DELETE a");
    cluster.run(0, "CALL keystone.releaseKey('ids')");
    assertNewAccountsAreNotProjected();
  }

  private void projectAccountsFrom(long firstId) {
    cluster.run(0, "CREATE CONSTRAINT ids FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "UNWIND range(0, 299) AS i CREATE (:Account {id: i + %d})".formatted(firstId));
    cluster.run(0, "CALL gds.graph.project('g', 'Account', '*')");
  }

  private void assertNewAccountsAreNotProjected() {
    cluster.run(0, "UNWIND range(1, 20) AS i CREATE (:Account)");
    assertThat(
            cluster.run(
                0, "CALL gds.wcc.stream('g') YIELD nodeId RETURN count(gds.util.asNode(nodeId))"))
        .isEqualTo("[0]");
    cluster.run(0, "CALL gds.wcc.write('g', {writeProperty: 'ring'})");
    assertThat(cluster.run(0, "MATCH (a:Account) RETURN count(*), count(a.ring)"))
        .isEqualTo("[20, 0]");
  }

  @Test
  void aReplayUsesTheGraphsThatTheFirstRunUsed() {
    cluster.run(0, PROJECT);
    replayed(
        List.of(WRITE.formatted("out"), DROP, REVERSED + " RETURN 1", WRITE.formatted("in")),
        () -> {});

    assertThat(cluster.run(1, DEGREES)).isEqualTo("[1.0, 0.0]");
    cluster.run(0, WRITE.formatted("out"));
    assertThat(cluster.run(1, DEGREES)).isEqualTo("[0.0, 0.0]");
  }

  @Test
  void aReplayReportsTheTimesOfTheFirstRun() {
    replayed(
        List.of(
            "CALL gds.graph.project('g', '*', '*')",
            "CALL gds.wcc.write('g', {writeProperty: 'part'})"),
        () -> {});

    assertThat(cluster.run(1, "MATCH (v:V) RETURN count(v.part)")).isEqualTo("[2]");
  }

  @Test
  void aReplayFindsTheGraphThatItHasDropped() {
    cluster.run(0, PROJECT);
    replayed(List.of(WRITE.formatted("out"), DROP), () -> {});

    assertThat(cluster.run(1, DEGREES)).isEqualTo("[1.0, null]");
    assertThat(cluster.run(0, "CALL gds.graph.exists('g') YIELD exists")).isEqualTo("[false]");
  }

  @Test
  void aReplayNeitherUsesNorDropsAnotherTransactionsGraph() {
    cluster.run(0, PROJECT);
    replayed(List.of(WRITE.formatted("out"), DROP), () -> cluster.run(0, REVERSED));

    assertThat(cluster.run(1, DEGREES)).isEqualTo("[1.0, null]");
    cluster.run(0, WRITE.formatted("in"));
    assertThat(cluster.run(1, DEGREES)).isEqualTo("[1.0, 0.0]");
  }

  /** Runs a transaction whose snapshot a rival outdates. The other work comes before its commit. */
  private void replayed(List<String> statements, Runnable beforeCommit) {
    CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
    boolean[] hasRun = {false};
    CompletableFuture<Boolean> committed =
        cluster.start(
            0,
            transaction -> {
              statements.forEach(each -> CalmCluster.step(transaction, each, Map.of()));
              hasRun[0] = true;
              Fiber.await(mayCommit);
              transaction.commit();
              return true;
            });
    cluster.runUntil(() -> hasRun[0] || committed.isDone());
    cluster.run(1, "MATCH (v:V) SET v.touched = true");
    beforeCommit.run();
    mayCommit.complete(true);
    cluster.await(committed);
  }

  @Test
  void itHoldsWhatItsUserMaySeeOnlyForAsLongAsThatLasts() {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'long enough', role: 'admin'})");
    Identity root = cluster.identityOf("root");
    Stream.of(
            "CREATE USER ann SET PASSWORD 'long enough' CHANGE NOT REQUIRED",
            "CREATE ROLE partial AS COPY OF reader",
            "GRANT ROLE partial TO ann")
        .forEach(command -> cluster.run(0, root, command));
    Identity ann = cluster.identityOf("ann");
    cluster.run(0, ann, PROJECT);
    assertThatThrownBy(() -> cluster.run(0, root, COMPONENTS))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> cluster.run(0, ann, "CALL gds.wcc.write('g', {writeProperty: 'c'})"))
        .hasMessageContaining("may not");

    cluster.run(0, root, "DENY TRAVERSE ON GRAPH * NODES Secret TO partial");
    assertThatThrownBy(() -> cluster.run(0, ann, COMPONENTS))
        .hasMessageContaining("Rights have changed");
    cluster.run(0, ann, "CALL gds.graph.drop('g')");
    assertThat(cluster.run(0, ann, PROJECT)).isEqualTo("[2, 0]");
  }
}
