package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import org.junit.jupiter.api.Test;

/** The active format level rises only once every process supports the next (V4). */
final class FinalizeTest {
  private static final int NEXT = Level.NEWEST;
  private static final Levels OLD = new Levels(NEXT - 1, NEXT - 1);
  private static final Levels NEW = new Levels(NEXT - 1, NEXT);
  private static final AdminCommand FINALIZE = new AdminCommand.Finalize(NEXT);

  private final SimulatedCluster cluster = new SimulatedCluster(OLD, 1, 8, "", "", "", "");

  @Test
  void aNewClusterStartsAtItsBuildsOwnLevel() {
    assertThat(cluster.image().level()).isEqualTo(NEXT - 1);
    assertThat(new SimulatedCluster(NEW, 1, 8, "", "", "").image().level()).isEqualTo(NEXT);
  }

  @Test
  void eachOldProcessIsNamed() {
    upgrade();
    for (String name : List.of("d1", "n2", "proxy")) {
      restart(name, OLD);
      assertThatThrownBy(() -> cluster.call(FINALIZE))
          .hasMessageMatching(
              ".*format level .* but the \\w+ (at )?" + name + "\\S* supports " + OLD);
      assertThat(cluster.status().levels().lacking()).isOne();
      restart(name, NEW);
    }
    assertThat(cluster.process("n0").level().number()).isEqualTo(NEXT - 1);

    assertThat(cluster.call(FINALIZE).levels().active()).isEqualTo(NEXT);
    cluster.runMillis(1000);
    assertThat(List.of("d0", "d1", "d2", "n0", "proxy"))
        .allMatch(name -> cluster.process(name).level().number() == NEXT);
    assertThat(cluster.call(FINALIZE).levels().active()).isEqualTo(NEXT);
  }

  @Test
  void aMemberThatIsDownMayComeBackAsAnyBuild() {
    upgrade();
    cluster.process("d1").kill();
    cluster.runMillis(3000);
    assertThatThrownBy(() -> cluster.call(FINALIZE)).hasMessageContaining("d1:1 has not answered");
  }

  /** Its connection does not break, as when its machine is cut off. */
  @Test
  void soMayOneThatHasFallenSilent() {
    upgrade();
    String follower = "d" + (cluster.group.leader() + 1) % 3;
    cluster.process(follower).pause();
    assertThatThrownBy(() -> cluster.call(FINALIZE))
        .hasMessageContaining(follower + ":1 has not answered");

    cluster.process(follower).resume();
    cluster.runMillis(3000);
    assertThat(cluster.image().level()).isEqualTo(NEXT - 1);
    assertThat(cluster.call(FINALIZE).levels().active()).isEqualTo(NEXT);
  }

  @Test
  void aDeadNodeCountsUntilItIsRetiredAndIsThenNotRevived() {
    upgrade();
    restart("n3", OLD);
    cluster.process("n3").pause();
    cluster.runMillis(3000);
    assertThatThrownBy(() -> cluster.call(FINALIZE)).hasMessageContaining("the node n3");

    cluster.call(new AdminCommand.Drain("n3", true));
    assertThat(cluster.call(FINALIZE).levels().active()).isEqualTo(NEXT);
    cluster.process("n3").resume();
    cluster.runMillis(3000);
    assertThat(cluster.process("n3").isAlive()).isFalse();
    assertThat(cluster.image().node(cluster.id("n3")).alive()).isFalse();
  }

  @Test
  void anOldCommandCannotFinalize() {
    upgrade();
    assertThatThrownBy(() -> cluster.call(new AdminCommand.Finalize(NEXT - 1)))
        .hasMessageContaining("Run it from the new release");
  }

  @Test
  void aBuildThatSkipsAFinalizeIsToldSo() {
    List<String> reasons = new ArrayList<>();
    upgrade();
    cluster.build = new Levels(NEXT, NEXT + 1);
    cluster.startNode("n0", "");
    cluster.startProxy("proxy", () -> Long.MAX_VALUE);
    cluster.startMember(2);
    List.of("n0", "proxy", "d2")
        .forEach(name ->
            cluster
                .process(name)
                .level()
                .onRefusal(reason -> {
                  reasons.add(reason);
                  cluster.process(name).kill();
                }));
    cluster.runMillis(5000);
    assertThat(reasons)
        .hasSize(3)
        .allMatch(reason -> reason.contains("at format level " + (NEXT - 1)))
        .allMatch(reason -> reason.contains("one release at a time"));
  }

  /** Its first messages are of a level that the others no longer take. */
  @Test
  void aRestartedProcessFindsTheLevelOnceTheNextUpgradeHasBegun() {
    upgrade();
    cluster.call(FINALIZE);
    List.of("d0", "d1", "d2").forEach(name -> restart(name, new Levels(NEXT, NEXT + 1)));
    restart("n0", NEW);
    assertThat(cluster.process("n0").level().number()).isEqualTo(NEXT);
  }

  private void upgrade() {
    List.of("d0", "d1", "d2", "n0", "n1", "n2", "n3", "proxy").forEach(name -> restart(name, NEW));
  }

  private void restart(String name, Levels build) {
    cluster.build = build;
    switch (name.charAt(0)) {
      case 'd' -> cluster.startMember(name.charAt(1) - '0');
      case 'n' -> cluster.startNode(name, "");
      default -> {
        ProxySession session = cluster.startProxy(name, () -> Long.MAX_VALUE);
        cluster.<ReadVersion>ask(session::nextVersion);
      }
    }
    cluster.runMillis(3000);
    cluster.await(ClusterStatus::isServing);
  }
}
