package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import keystone.simkit.SimNetwork;
import keystone.wire.Message;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.Test;

/** A reservation lapses while its command waits to move on from an expired session (I4). */
final class LapsedReservationTest {
  private static final String ACCOUNT = "MATCH (a:A {id: 1}) ";

  private enum Link {
    UNTIL_RESERVING,
    DOWN,
    UNTIL_REOPENING,
    UP
  }

  private final CalmCluster cluster = new CalmCluster(4);
  private Link link = Link.UNTIL_RESERVING;

  @Test
  void itIsOpenedAllTheSame() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1, score: 0})");
    SimNetwork network = cluster.simulation.network();
    network.setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));
    network.setTap((from, _, message) -> {
      Message sent = message instanceof ForwardedTick forwarded ? forwarded.tick() : message;
      return !(from.contains("proxy-0") && sent instanceof Tick tick) || passes(tick);
    });
    String update = ACCOUNT + "SET a.score = a.score + 1";
    var _ = cluster.start(0, transaction -> CalmCluster.autoCommit(transaction, update, Map.of()));
    for (int i = 0; i < 1_000 && link != Link.DOWN; i++) {
      cluster.run(1, ACCOUNT + "SET a.seen = timestamp()");
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
    assertThat(link).isEqualTo(Link.DOWN);

    cluster.simulation.runFor(Duration.ofSeconds(3));
    link = Link.UNTIL_REOPENING;
    cluster.runUntil(() -> link == Link.DOWN);
    cluster.simulation.runFor(Duration.ofSeconds(8));
    link = Link.UP;
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.catalog().locks()).isEmpty();
  }

  private boolean passes(Tick tick) {
    boolean reserves =
        tick.work().commands().stream().anyMatch(SessionCommand.CloseVertices.class::isInstance);
    if ((link == Link.UNTIL_RESERVING && reserves)
        || (link == Link.UNTIL_REOPENING && tick.session() == 0)) {
      link = Link.DOWN;
    }
    return link != Link.DOWN;
  }
}
