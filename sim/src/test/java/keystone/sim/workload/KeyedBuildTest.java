package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone constraint's build outlasts its transaction, and its key follows the outcome (W30). */
final class KeyedBuildTest {
  private static final String CREATE =
      "CREATE CONSTRAINT phone FOR (p:Person) REQUIRE p.phone IS UNIQUE";
  private static final String SHOWN = "SHOW CONSTRAINTS YIELD name";

  private final CalmCluster cluster = new CalmCluster(4);
  private final KeyedCalls calls = new KeyedCalls(cluster);

  @BeforeEach
  void load() {
    cluster.run(0, "UNWIND range(1, 4) AS id CREATE (:Person {id: id, phone: id})");
    cluster.losesPrepares =
        prepare ->
            prepare.changes().stream()
                .anyMatch(change -> UniqueEntries.isEntry(change.vertex().label()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsBuiltAfterATimeoutOrACrashAndNotAgainAfterADrop(boolean crash) {
    abandonFirstCall(crash);
    letItBuild();
    cluster.runUntil(() -> cluster.catalog().uniques().stream().allMatch(Unique::isReady));
    assertThat(cluster.run(0, SHOWN)).isEqualTo("[phone]");
    assertThat(repeat()).isEqualTo("ALREADY_APPLIED");

    cluster.run(0, "DROP CONSTRAINT phone");
    assertThat(repeat()).isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.run(0, SHOWN)).isEmpty();
  }

  @Test
  void aRepeatIsAnsweredOnlyOnceItIsReady() {
    abandonFirstCall(true);
    assertThat(cluster.await(calls.start(0, "once", 1_000, CREATE))).isEqualTo("OUTCOME_UNKNOWN");

    CompletableFuture<String> repeat = calls.start(0, "once", 0, CREATE);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    letItBuild();

    assertThat(cluster.await(repeat)).isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.catalog().uniques()).singleElement().matches(Unique::isReady);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void duplicatesThatAreFoundInTheBackgroundFreeTheKey(boolean crash) {
    cluster.run(0, "UNWIND range(5, 9) AS id CREATE (:Person {id: id, phone: 1})");
    abandonFirstCall(crash);
    CompletableFuture<String> repeat = calls.start(0, "once", 0, CREATE);
    letItBuild();
    assertThat(cluster.await(repeat)).isEqualTo("CONSTRAINT_CREATION_FAILED");

    cluster.run(0, "MATCH (p:Person) WHERE p.id > 4 DELETE p");
    assertThat(repeat()).isEqualTo("ok");
    assertThat(repeat()).isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.run(0, SHOWN)).isEqualTo("[phone]");
  }

  @Test
  void aCallThatADropEndsLeavesTheKeyFree() {
    CompletableFuture<String> first = calls.start(1, "once", 0, CREATE);
    cluster.runUntil(() -> !cluster.catalog().declaredUniques().isEmpty());
    cluster.run(0, "DROP CONSTRAINT phone");
    letItBuild();

    assertThat(cluster.await(first)).isEqualTo("CONSTRAINT_CREATION_FAILED");
    assertThat(repeat()).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesTheDropOfABuildThatNobodyWaitsFor(boolean crash) {
    abandonFirstCall(crash);
    cluster.run(0, "DROP CONSTRAINT phone");
    letItBuild();

    assertThat(repeat()).isEqualTo("ok");
    assertThat(cluster.run(0, SHOWN)).isEqualTo("[phone]");
  }

  @Test
  void aDropThatCommitsAfterTheBuildLeavesItUsed() {
    abandonFirstCall(false);
    OpenTransaction drop = OpenTransaction.after(cluster, "DROP CONSTRAINT phone");
    letItBuild();
    cluster.runUntil(() -> cluster.catalog().uniques().stream().allMatch(Unique::isReady));
    assertThat(repeat()).isEqualTo("ALREADY_APPLIED");

    assertThat(drop.commit()).isEqualTo("ok");
    assertThat(repeat()).isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.run(0, SHOWN)).isEmpty();
  }

  private void abandonFirstCall(boolean crash) {
    CompletableFuture<String> first = calls.start(1, "once", crash ? 0 : 500, CREATE);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.catalog().declaredUniques()).singleElement().matches(it -> !it.isReady());
    assertThat(first.getNow("")).isNotEqualTo("ok");
    if (crash) {
      cluster.killProxy(1);
    }
  }

  private void letItBuild() {
    cluster.losesPrepares = _ -> false;
  }

  private String repeat() {
    return cluster.await(calls.start(0, "once", 0, CREATE));
  }
}
