package keystone.sim.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.Readings;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimNetwork.Uplink;
import keystone.wire.directory.ClusterImage;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.Test;

/** Each test makes one thing slow, and finds it in the proxy's metrics. */
final class StageTimesTest {
  private static final String WRITE = "CREATE (:A)";
  private static final String READ = "MATCH (a:A) RETURN count(a)";

  private CalmCluster cluster = new CalmCluster(1);

  @Test
  void aPrepareIsDividedAmongItsThreeDisks() {
    List<Machine> copies = copiesFromPrimary();
    copies.get(0).setSyncNanos(MILLISECONDS.toNanos(10));
    copies.get(1).setSyncNanos(MILLISECONDS.toNanos(40));
    copies.get(2).setSyncNanos(MILLISECONDS.toNanos(20));

    Map<String, Double> millis = millisOf(WRITE);

    assertThat(millis.get("prepare_sync")).isCloseTo(10, within(3.0));
    assertThat(millis.get("first_backup")).isCloseTo(10, within(3.0));
    assertThat(millis.get("slower_backup")).isCloseTo(20, within(3.0));
  }

  @Test
  void beforeTheThirdLevelANodesTimeCountsAsTheTrip() {
    cluster = CalmCluster.ofSecondLevel(1);
    copiesFromPrimary().forEach(node -> node.setSyncNanos(MILLISECONDS.toNanos(20)));

    Map<String, Double> millis = millisOf(WRITE);

    assertThat(millis.get("prepare_trip")).isGreaterThan(20);
    assertThat(millis.get("prepare_sync")).isZero();
  }

  @Test
  void aDistantDirectoryShowsInVersionsAndCommits() {
    cluster.run(0, WRITE);
    delay(cluster.cluster.membersFromLeader(), 60);

    assertThat(millisOf(READ).get("version")).isGreaterThan(50);
    assertThat(millisOf(WRITE).get("commit")).isGreaterThan(50);
    assertThat(metric("proxy_slow_read_seconds").values().get("version")).isGreaterThan(0.05);
    assertThat(metric("proxy_slow_read_seconds").values().get("commit")).isZero();
    assertThat(metric("proxy_slow_write_seconds").values().get("commit")).isGreaterThan(0.05);
  }

  @Test
  void distantNodesShowInAReadsTrip() {
    cluster.run(0, WRITE);
    delay(cluster.cluster.storage(), 4);

    assertThat(millisOf(READ).get("read_trip")).isGreaterThan(4);
  }

  @Test
  void theWaitForAPausedNodeCountsAsTheHedge() {
    cluster.run(0, WRITE);
    cluster.run(0, READ);
    int[] reads = {0};
    cluster
        .simulation
        .network()
        .setTap((_, to, message) -> {
          if (message instanceof Read && reads[0]++ == 0) {
            cluster.cluster.storage().stream()
                .filter(node -> to.startsWith(node.name()))
                .forEach(Machine::pause);
          }
          return true;
        });

    Map<String, Double> millis = millisOf(READ);

    assertThat(millis.get("hedge")).isGreaterThan(6);
    assertThat(millis.get("read_trip")).isLessThan(3);
  }

  @Test
  void aSlowClientMakesNoTransactionSlow() {
    cluster.run(0, WRITE);
    boolean[] ready = {false};
    CompletableFuture<Boolean> ended =
        cluster.start(
            0,
            transaction -> {
              CalmCluster.step(transaction, READ, Map.of());
              cluster
                  .proxy(0)
                  .loop()
                  .schedule(
                      MILLISECONDS.toNanos(500),
                      () -> {
                        ready[0] = true;
                        transaction.terminate(new KeystoneException(ErrorCode.TIMED_OUT, "Left"));
                      });
              assertThatThrownBy(() -> transaction.awaitClient(() -> ready[0])).hasMessage("Left");
              return true;
            });
    cluster.await(ended);

    assertThat(stageMillis().get("client")).isCloseTo(500, within(5.0));
    assertThat(metric("proxy_slow_reads").values()).containsEntry("", 0.0);
  }

  private List<Machine> copiesFromPrimary() {
    cluster.run(0, WRITE);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    ClusterImage image = cluster.image();
    return image.placement(0).inSync().stream()
        .map(copy -> image.node(copy.node()).name())
        .flatMap(
            name -> cluster.cluster.storage().stream().filter(node -> node.name().equals(name)))
        .toList();
  }

  private void delay(List<Machine> machines, long millis) {
    Uplink slow = new Uplink(MILLISECONDS.toNanos(millis), 0);
    machines.forEach(machine -> cluster.simulation.network().setUplink(machine.name(), slow));
  }

  /** By stage. It checks that they add up to the statement's time. */
  private Map<String, Double> millisOf(String statement) {
    Map<String, Double> before = stageMillis();
    long startNanos = cluster.simulation.nowNanos();
    cluster.run(0, statement);
    double tookMillis = (double) (cluster.simulation.nowNanos() - startNanos) / 1e6;
    Map<String, Double> millis = stageMillis();
    millis.replaceAll((stage, total) -> total - before.getOrDefault(stage, 0.0));
    assertThat(millis.values().stream().mapToDouble(each -> each).sum())
        .isCloseTo(tookMillis, within(1.0));
    return millis;
  }

  private Map<String, Double> stageMillis() {
    Map<String, Double> millis = new HashMap<>();
    metric("proxy_stage_seconds")
        .histograms()
        .forEach((stage, durations) -> millis.put(stage, 1000 * durations.totalSeconds()));
    return millis;
  }

  private Readings.Metric metric(String name) {
    Readings out = new Readings();
    cluster.proxy(0).outcomes().stages().addTo(out);
    return out.metrics().stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
  }
}
