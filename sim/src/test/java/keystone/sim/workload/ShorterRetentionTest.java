package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A retention is shortened on a type without edges, at each format level (E5, E7). */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class ShorterRetentionTest {
  private static final String SEND_OLD =
      "MATCH (a:A {id: 1}) CREATE (a)-[:T {ts: timestamp() - 7200000}]->(a)";
  private static final String COUNT = "MATCH ()-[e:T]->() RETURN count(e)";

  private final CalmCluster cluster;

  ShorterRetentionTest(boolean beforeUpgrade) {
    cluster = beforeUpgrade ? CalmCluster.ofSecondLevel(4) : new CalmCluster(4);
  }

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (a:A {id: 1})-[e:T {ts: 0}]->(a) DELETE e");
    cluster.run(0, retain("P365D"));
  }

  @Test
  void anOldEdgeThatComesWhileTheCommandIsOnItsWayIsRefused() {
    CompletableFuture<String> commit = holdCommand();
    CompletableFuture<String> write =
        cluster.start(0, one -> CalmCluster.autoCommit(one, SEND_OLD, Map.of()));
    cluster.simulation.runFor(Duration.ofMillis(500));
    heal();

    assertThat(cluster.await(commit)).isEqualTo("ok");
    assertThatThrownBy(() -> cluster.await(write)).hasMessageContaining("before the cutoff");
  }

  @Test
  void aCorrectionReopensTheType() {
    CompletableFuture<String> mistake = holdCommand();
    cluster.run(0, retain("P30D"));

    assertCannotExpireAnEdge(mistake);
  }

  @Test
  void andOutdatesTheCommandEvenIfItGetsNoFurther() {
    CompletableFuture<String> mistake = holdCommand();
    List<Transaction> open = new ArrayList<>();
    CompletableFuture<String> correction =
        cluster.start(
            0,
            one -> {
              open.add(one);
              return CalmCluster.autoCommit(one, retain("P30D"), Map.of());
            });
    cluster.runUntil(() -> cluster.catalog().fences().isEmpty());
    open.getFirst().terminate(new KeystoneException(ErrorCode.TERMINATED, "The client has gone"));
    assertThatThrownBy(() -> cluster.await(correction)).hasMessageContaining("has gone");

    assertCannotExpireAnEdge(mistake);
  }

  @Test
  void twoCallsAtOnceBothSucceed() {
    cluster.delayMessages(Duration.ofMillis(2));
    for (int millis = 0; millis < 40; millis += 2) {
      String first = retain("P" + (300 - millis) + "D");
      CompletableFuture<String> rival =
          cluster.start(1, one -> CalmCluster.autoCommit(one, first, Map.of()));
      cluster.simulation.runFor(Duration.ofMillis(millis));

      assertThat(cluster.run(0, retain("P" + (299 - millis) + "D")))
          .isEqualTo(cluster.await(rival));
    }
    cluster.runUntil(() -> cluster.catalog().fences().isEmpty());
  }

  @Test
  void anImportKeepsItsFence() {
    int[] label = {cluster.catalog().labels().token("A")};
    int[] type = {cluster.catalog().types().token("T")};
    cluster.administer(administration -> administration.closeNames(label, type));

    assertThat(cluster.outcome(1, Identity.ANONYMOUS, retain("P30D"))).contains("closed");
    assertThat(cluster.catalog().fences()).hasSize(1);
  }

  private void assertCannotExpireAnEdge(CompletableFuture<String> mistake) {
    cluster.run(0, SEND_OLD);
    heal();

    assertThat(cluster.await(mistake)).containsPattern("^CONFLICT|every edge");
    assertThat(cluster.run(0, COUNT)).isEqualTo("[1]");
  }

  /** Returns the commit of an hour's retention through proxy 1, whose command does not arrive. */
  private CompletableFuture<String> holdCommand() {
    OpenTransaction open = OpenTransaction.after(cluster, retain("PT1H"));
    List<Tick> held = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((from, _, message) ->
            !(from.startsWith("proxy-1")
                && message instanceof Tick tick
                && tick.work().commands().stream()
                    .anyMatch(SessionCommand.ChangeCatalog.class::isInstance)
                && held.add(tick)));
    CompletableFuture<String> commit = open.startCommit();
    cluster.runUntil(() -> !held.isEmpty());
    return commit;
  }

  private void heal() {
    cluster.simulation.network().setTap((_, _, _) -> true);
  }

  private static String retain(String length) {
    return "CALL keystone.setRetention('T', 'ts', duration('%s'), 'milliseconds')"
        .formatted(length);
  }
}
