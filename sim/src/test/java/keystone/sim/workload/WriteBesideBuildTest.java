package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A constraint refuses no write for good until its build has succeeded (U2). */
@ParameterizedClass
@CsvSource(
    delimiter = '@',
    textBlock =
        """
        IS KEY        @ CREATE (:V {n: 1}), (:V {n: 1}) @ false
        IS UNIQUE     @ CREATE (:V {n: 1}), (:V {n: 1}) @ true
        IS NOT NULL   @ CREATE (:V)                     @ false
        IS :: INTEGER @ CREATE (:V {n: 'one'})          @ true
        """)
final class WriteBesideBuildTest {
  private final CalmCluster cluster = new CalmCluster(4);
  private final String rule;
  private final String violation;
  private final boolean tentative;

  WriteBesideBuildTest(String rule, String violation, boolean tentative) {
    this.rule = rule;
    this.violation = violation;
    this.tentative = tentative;
    cluster.run(0, "CREATE (:V {n: 0})");
  }

  @Test
  void theWriteAppliesIfTheBuildFails() {
    cluster.run(0, violation);
    CompletableFuture<String> build = startBuildAndHoldItsScans();
    assertThat(writeAndLetTheBuildEnd()).containsOnly("ok");
    assertThat(cluster.await(build)).startsWith("CONSTRAINT_CREATION_FAILED");
  }

  @Test
  void theWriteIsRefusedIfTheBuildSucceeds() {
    CompletableFuture<String> build = startBuildAndHoldItsScans();
    assertThat(writeAndLetTheBuildEnd()).allMatch(told -> told.startsWith("CONSTRAINT_VIOLATED"));
    assertThat(cluster.await(build)).isEqualTo("ok");
    assertThat(cluster.run(0, "MATCH (v:V) RETURN v.n")).isEqualTo("[0]");
  }

  @Test
  void theClientMayRetryIfTheBuildOutlastsTheWait() {
    var _ = startBuildAndHoldItsScans();
    assertThat(cluster.outcome(1, Identity.ANONYMOUS, violation))
        .startsWith("CONFLICT")
        .contains("`rule`, which is still being built");
    assertThat(cluster.outcome(1, Identity.ANONYMOUS, "CREATE (:V {n: 2})")).isEmpty();
  }

  private CompletableFuture<String> startBuildAndHoldItsScans() {
    OpenTransaction schema = new OpenTransaction(cluster, 0, Identity.ANONYMOUS);
    assertThat(schema.run("CREATE CONSTRAINT rule FOR (v:V) REQUIRE v.n " + rule)).isEmpty();
    if (tentative) {
      assertThat(schema.run("CREATE INDEX FOR (w:W) ON (w.n)")).isEmpty();
    }
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> !(message instanceof Read read && read.spec().isScan()));
    CompletableFuture<String> build = schema.startCommit();
    cluster.runUntil(() -> !cluster.catalog().uniques().isEmpty());
    return build;
  }

  /** Returns the outcomes of an auto-commit statement and of an explicit transaction. */
  private List<String> writeAndLetTheBuildEnd() {
    List<CompletableFuture<String>> writes =
        List.of(
            new OpenTransaction(cluster, 1, Identity.ANONYMOUS)
                .start(transaction -> {
                  CalmCluster.autoCommit(transaction, violation, Map.of());
                  return "ok";
                }),
            new OpenTransaction(cluster, 1, Identity.ANONYMOUS)
                .start(transaction -> {
                  CalmCluster.step(transaction, violation, Map.of());
                  transaction.commit();
                  return "ok";
                }));
    cluster.simulation.runFor(Duration.ofMillis(500));
    cluster.simulation.network().setTap((_, _, _) -> true);
    return writes.stream().map(cluster::await).toList();
  }
}
