package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.sim.cluster.Machine;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.wire.directory.AdminCommand;
import keystone.wire.history.Checkpoint;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No node's flags decide how much history the cluster keeps (K15). */
final class ClusterSettingsTest {
  private static final SettingsChoice LONG =
      new SettingsChoice(Duration.ofDays(90), Duration.ofDays(3));
  private static final SettingsChoice NO_HISTORY = new SettingsChoice(null, Duration.ZERO);

  @ParameterizedTest
  @CsvSource({"false,,PT0S", "false,PT10M,PT1M", "true,,PT0S", "true,PT10M,PT1M", "true,,"})
  void otherFlagsDeleteNothingBeforeAnUpgradeIsFinalizedOrAfter(
      boolean upgrades, @Nullable Duration eraseWithin, @Nullable Duration history) {
    CalmCluster calm =
        upgrades ? CalmCluster.ofSecondLevel(1, flags(LONG)) : new CalmCluster(1, flags(LONG));
    awaitHistory(calm);
    calm.run(0, "CALL keystone.checkpoint('kept')");
    List<Checkpoint> before = calm.history().listed();

    restartNodes(calm, new SettingsChoice(eraseWithin, history));
    calm.simulation.runFor(Duration.ofMinutes(2));
    assertThat(calm.history().listed()).isEqualTo(before);
    if (upgrades) {
      assertThat(calm.history().settings()).isNull();
      calm.finalizeUpgrade();
      calm.simulation.runFor(Duration.ofSeconds(10));
    }

    assertThat(calm.history().settings()).isEqualTo(ClusterSettings.of(LONG));
    assertThat(calm.history().listed()).isEqualTo(before);
  }

  @Test
  void anUpgradeTakesTheLongestOfItsNodesFlags() {
    CalmCluster calm = CalmCluster.ofSecondLevel(1, flags(NO_HISTORY));
    Levels build = new Levels(Level.SECOND.number(), Level.THIRD.number());
    calm.restartAs(build);
    calm.runUntil(calm.cluster::isFullyReplicated);
    restart(calm, calm.cluster.storage().get(1), LONG);
    calm.finalizeAs(build);
    calm.runUntil(() -> calm.history().settings() != null);

    awaitHistory(calm);
    assertThat(calm.history().settings()).isEqualTo(ClusterSettings.of(LONG));
  }

  @Test
  void anOperatorTurnsHistoryOnAndOffWhateverTheFlags() {
    CalmCluster calm = new CalmCluster(1, flags(NO_HISTORY));
    calm.runUntil(() -> calm.history().settings() != null && calm.history().maxKeepSeconds() > 0);
    assertThat(calm.history().isArchiving()).isFalse();

    configure(calm, LONG);
    assertThat(calm.history().maxKeepSeconds())
        .isEqualTo(ClusterSettings.of(LONG).maxKeep().toSeconds());
    restartNodes(calm, NO_HISTORY);
    awaitHistory(calm);

    configure(calm, NO_HISTORY);
    calm.runUntil(() -> calm.history().checkpoints().isEmpty());
    assertThat(calm.history().settings())
        .isEqualTo(ClusterSettings.of(new SettingsChoice(LONG.eraseWithin(), Duration.ZERO)));
  }

  @Test
  void aShorterHistoryStillReachesBackAsFarAsItSays() {
    CalmCluster calm = new CalmCluster(1, flags(LONG));
    awaitHistory(calm);
    Checkpoint first = calm.history().scheduled().getFirst();
    calm.simulation.runFor(Duration.ofSeconds(90));

    configure(calm, new SettingsChoice(null, Duration.ofMinutes(1)));
    calm.simulation.runFor(Duration.ofSeconds(50));
    assertThat(calm.history().scheduled()).contains(first);
    calm.runUntil(() -> !calm.history().scheduled().contains(first));
  }

  @Test
  void aShorterTimeForErasureReachesEveryNodesPurges() {
    CalmCluster calm = new CalmCluster(1, flags(LONG));
    List<Store> stores = new ArrayList<>();
    calm.cluster.setStores((bucket, loop) -> {
      stores.add(new Store(bucket, StoreSettings.withMemory(1 << 20), loop));
      return stores.getLast();
    });
    restartNodes(calm, LONG);

    SettingsChoice brief = new SettingsChoice(Duration.ofMinutes(10), Duration.ZERO);
    configure(calm, brief);
    calm.simulation.runFor(Duration.ofSeconds(1));

    assertThat(stores)
        .hasSize(3)
        .extracting(Store::eraseWithin)
        .containsOnly(ClusterSettings.of(brief).timeForPurges());
  }

  private static NodeSettings flags(SettingsChoice choice) {
    return NodeSettings.tiny().with(HistorySettings.of(choice));
  }

  private static void awaitHistory(CalmCluster calm) {
    calm.runUntil(() ->
        calm.history().maxKeepSeconds() > 0
            && calm.history().scheduled().stream().anyMatch(Checkpoint::isReady));
  }

  private static void restartNodes(CalmCluster calm, SettingsChoice choice) {
    calm.cluster.storage().forEach(node -> restart(calm, node, choice));
  }

  private static void restart(CalmCluster calm, Machine node, SettingsChoice choice) {
    calm.cluster.setHistoryFlags(HistorySettings.of(choice));
    int incarnation = calm.cluster.incarnation(node);
    int level = calm.image().level();
    node.restartAs(new Levels(level, Math.min(level + 1, Level.NEWEST)));
    calm.runUntil(() -> calm.cluster.isRepairedSince(node, incarnation));
  }

  private static void configure(CalmCluster calm, SettingsChoice choice) {
    calm.runUntil(() -> calm.history().settings() != null);
    ClusterSettings before = calm.history().settings();
    calm.cluster.order(new AdminCommand.Configure(choice));
    calm.runUntil(() -> !Objects.equals(before, calm.history().settings()));
  }
}
