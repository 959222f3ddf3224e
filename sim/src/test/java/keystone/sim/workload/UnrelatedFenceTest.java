package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.runtime.Fiber;
import keystone.wire.storage.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the schema replays only the writes that it concerns (C5). */
final class UnrelatedFenceTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE (:A:Second {n: 1})-[:T]->(:B), (:Other {n: 1})");
  }

  @Test
  void constraintsOnOtherLabelsAbortNothing() {
    assertThat(
            isAbortedBy(() -> {
              cluster.run(0, "CREATE CONSTRAINT FOR (n:Empty) REQUIRE n.n IS UNIQUE");
              cluster.run(0, "CREATE CONSTRAINT FOR (n:Other) REQUIRE n.n IS UNIQUE");
            }))
        .isFalse();
  }

  @Test
  void aConstraintOnItsSecondLabelDoes() {
    assertThat(
            isAbortedBy(
                () -> cluster.run(0, "CREATE CONSTRAINT FOR (n:Second) REQUIRE n.n IS UNIQUE")))
        .isTrue();
    assertThat(cluster.run(0, "MATCH (n:Second {n: 2}) RETURN count(n)")).isEqualTo("[1]");
  }

  @Test
  void soDoesAFenceOnItsTypeThatHasComeAndGone() {
    assertThat(isAbortedBy(() -> fence(new int[0], new int[] {0}))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 140})
  void soDoesTheFirstFenceAfterSeveralRisesInOneEntry(int rises) {
    cluster.run(0, "CREATE INDEX flags FOR (n:A) ON (n.flag)");
    cluster.run(0, "CALL db.awaitIndexes(30)");
    cluster.administer(administration -> {
      Closures.raiseTogether(administration, rises);
      return true;
    });
    assertThat(isAbortedBy(() -> cluster.setCommonValue("flags", false))).isTrue();
  }

  @Test
  void anIndexThatFollowsARetentionFindsAWriteThatWasOpenAcrossItsBuild() {
    cluster.run(0, "CALL keystone.setRetention('U', 'at', duration('P1D'))");
    assertThat(
            isAbortedBy(() -> {
              cluster.run(0, "CREATE INDEX FOR (n:A) ON (n.n)");
              cluster.run(0, "CALL db.awaitIndexes(30)");
            }))
        .isTrue();
    assertThat(cluster.run(0, "MATCH (n:A {n: 2}) RETURN count(n)")).isEqualTo("[1]");
  }

  @Test
  void moreRisesThanACatalogRemembersAbortNothing() {
    assertThat(isAbortedBy(this::fenceNothingOften)).isFalse();
  }

  @Test
  void aFenceThatItsProxyMissedAmongThemDoes() {
    assertThat(
            isAbortedBy(() -> {
              fence(new int[0], new int[0]);
              cluster.run(1, "RETURN 1");
              cluster.unheard(() -> {
                fence(new int[0], new int[] {0});
                fenceNothingOften();
              });
            }))
        .isTrue();
  }

  @Test
  void soDoesOneThatIsNoLongerRemembered() {
    assertThat(
            isAbortedBy(() -> {
              fence(new int[0], new int[] {0});
              for (int i = 0; i < 70; i++) {
                fence(new int[0], new int[0]);
              }
            }))
        .isTrue();
  }

  /** Proxy 1 hears of each few rises, as its ticks would have it. */
  private void fenceNothingOften() {
    for (int i = 0; i < 70; i++) {
      fence(new int[0], new int[0]);
      if (i % 10 == 0) {
        var _ =
            cluster.start(1, transaction -> CalmCluster.step(transaction, "RETURN 1", Map.of()));
      }
    }
  }

  private void fence(int[] labels, int[] types) {
    cluster.administer(administration -> {
      administration.reopen(administration.closeNames(labels, types));
      return true;
    });
  }

  /** Makes a change between a transaction's statements and its commit. */
  private boolean isAbortedBy(Runnable change) {
    CompletableFuture<Boolean> changed = new CompletableFuture<>();
    CompletableFuture<Boolean> write =
        cluster.start(
            1,
            transaction -> {
              CalmCluster.step(transaction, "RETURN 1", Map.of());
              CalmCluster.step(transaction, "CREATE (:A:Second {n: 2})-[:T]->(:B)", Map.of());
              Fiber.await(changed);
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(100));
    change.run();
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.messages.clear();
    changed.complete(true);
    cluster.await(write);
    cluster.simulation.runFor(Duration.ofMillis(100));
    return cluster.messages.stream()
        .anyMatch(message -> message instanceof Outcome told && told.version() == Outcome.ABORTED);
  }
}
