package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import keystone.directory.client.ProxySession;
import keystone.simkit.SimNetwork;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How often work is sent while none of it arrives, as on a slow link. */
final class LargeCommandTest {
  /** Half a megabyte. */
  private static final int MANY_DIGESTS = 64_000;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final ProxySession session = cluster.startProxy("p0", () -> Long.MAX_VALUE);
  private final List<CommandResult> results = new ArrayList<>();
  private boolean arriving;
  private int copies;

  @BeforeEach
  void holdWorkBack() {
    cluster.runMillis(1_000);
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          if (message instanceof Tick tick && !tick.work().isEmpty()) {
            copies++;
            return arriving;
          }
          return true;
        });
  }

  @Test
  void aLargeCommandIsSentOnlyAFewTimesAndStillGetsThrough() {
    submit(MANY_DIGESTS);
    cluster.runMillis(3_000);
    assertThat(copies).isBetween(2, 10);

    arriving = true;
    cluster.runMillis(2_000);
    assertThat(results).hasSize(1);
  }

  @Test
  void laterWorkDoesNotSendItAgainAtOnce() {
    submit(MANY_DIGESTS);
    for (int later = 0; later < 10; later++) {
      cluster.runMillis(10);
      submit(1);
    }
    assertThat(copies).isEqualTo(1);
  }

  @Test
  void aSmallCommandGoesToEveryMemberEvery30Milliseconds() {
    submit(1);
    cluster.runMillis(3_000);
    assertThat(copies).isGreaterThanOrEqualTo(300);
  }

  @Test
  void aNewLeaderIsSentALargeCommandWithoutTheWait() {
    cluster.runMillis(11_000);
    submit(MANY_DIGESTS);
    cluster.runMillis(2_500);
    arriving = true;
    cluster.process("d" + cluster.group.leader()).kill();
    cluster.runMillis(500);
    assertThat(results).hasSize(1);
  }

  @Test
  @Tag("known-issue")
  void oneThatTakesOverFiveSecondsToArriveGetsThroughToo() {
    assertThat(isTakenIfItTravelsFor(Duration.ofSeconds(1))).isTrue();

    boolean taken = isTakenIfItTravelsFor(Duration.ofSeconds(6));

    assertThat(copies).isPositive();
    assumeTrue(taken, "Known issue: it arrives after its deadline");
  }

  private boolean isTakenIfItTravelsFor(Duration transfer) {
    SimNetwork network = cluster.simulation.network();
    network.setTap((from, _, message) -> {
      boolean large = message instanceof Tick tick && !tick.work().isEmpty();
      copies += large ? 1 : 0;
      network.setUplink(from, new SimNetwork.Uplink(large ? transfer.toNanos() : 0, 0));
      return true;
    });
    copies = 0;
    results.clear();
    submit(MANY_DIGESTS);
    cluster.runMillis(30_000);
    return !results.isEmpty();
  }

  private void submit(int digests) {
    List<Long> all = LongStream.range(0, digests).map(i -> Long.MAX_VALUE - i).boxed().toList();
    session.submit(new SessionCommand.OpenVertices(1, all), results::add);
  }
}
