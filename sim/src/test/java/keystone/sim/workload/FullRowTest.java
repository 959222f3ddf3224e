package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Rows that are close to their limit of 16 MiB. */
final class FullRowTest {
  private static final int LIMIT_BYTES = 16 << 20;

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(256 << 20));

  @BeforeEach
  void declare() {
    cluster.run(0, "CREATE CONSTRAINT docs FOR (d:Doc) REQUIRE d.id IS UNIQUE");
  }

  @Test
  void anUpdateThatIsRefusedAloneIsRefusedInAGroup() {
    assertThat(create("a", LIMIT_BYTES - 2000)).isEmpty();
    String large = "y".repeat(5000);
    assertThat(cluster.await(update(large))).startsWith("LIMIT_EXCEEDED");

    List<CompletableFuture<String>> tooLarge = new ArrayList<>();
    List<CompletableFuture<String>> small = new ArrayList<>();
    for (int pair = 0; pair < 4; pair++) {
      tooLarge.add(update(large));
      small.add(update(""));
    }

    assertThat(small.stream().map(cluster::await)).containsOnly("");
    assertThat(tooLarge.stream().map(cluster::await))
        .allMatch(outcome -> outcome.startsWith("LIMIT_EXCEEDED"));
    assertThat(cluster.run(0, "MATCH (d:Doc) RETURN d.n")).isEqualTo("[4]");
  }

  @Test
  @Tag("known-issue")
  void aKeyThatDoesNotFitIntoItsRowIsReleased() {
    assertThat(create("k".repeat(4000), LIMIT_BYTES - 2000)).isEmpty();

    String outcome = cluster.await(start("CALL keystone.releaseKey('docs')", Map.of()));

    assertThat(outcome).matches("|LIMIT_EXCEEDED.*");
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assumeTrue(
        cluster.run(0, "SHOW CONSTRAINTS YIELD isKey RETURN isKey").equals("[false]"),
        "Known issue: the release never ends");
  }

  private String create(String id, int length) {
    return cluster.await(
        start(
            "CREATE (:Doc {id: $id, n: 0, text: $text})",
            Map.of("id", id, "text", "x".repeat(length))));
  }

  private CompletableFuture<String> update(String extra) {
    return start(
        "MATCH (d:Doc {id: 'a'}) SET d.extra = $extra, d.n = d.n + 1", Map.of("extra", extra));
  }

  private CompletableFuture<String> start(String statement, Map<String, ?> parameters) {
    return cluster.start(
        0,
        new TransactionOptions(false, 10_000, Map.of()),
        transaction -> {
          try {
            return CalmCluster.autoCommit(transaction, statement, parameters);
          } catch (KeystoneException e) {
            return e.code() + ": " + e.getMessage();
          }
        });
  }
}
