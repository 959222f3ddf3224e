package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.ProxySession;
import keystone.model.TransactionId;
import keystone.model.io.ByteWriter;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import org.junit.jupiter.api.BeforeEach;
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
  private long largeBytes;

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

  /** Half a megabyte takes eight seconds. */
  @Test
  void oneThatTakesOverFiveSecondsToArriveGetsThroughToo() {
    slowTheLink();
    submit(MANY_DIGESTS);
    submit(1);
    cluster.runMillis(7_000);
    assertThat(results).isEmpty();

    cluster.runMillis(8_000);
    assertThat(results).hasSize(2).allMatch(result -> result.error() == null);
    assertThat(largeBytes).isLessThan(600_000);
  }

  @Test
  void aNewLeaderGetsAllOfItAgain() {
    slowTheLink();
    List<String> names = manyNames();
    session.submit(new SessionCommand.MakeTokens(List.of(), List.of(), names), results::add);
    cluster.runMillis(700);
    assertThat(results).isEmpty();
    cluster.process("d" + cluster.group.leader()).kill();
    cluster.runMillis(10_000);

    assertThat(results).hasSize(1);
    assertThat(cluster.image().catalog().properties().names()).containsAll(names);
  }

  @Test
  void oneThatIsGivenUpHalfwayIsNotApplied() {
    slowTheLink();
    List<String> names = manyNames();
    Runnable abandon =
        session.submit(new SessionCommand.MakeTokens(List.of(), List.of(), names), _ -> {});
    cluster.runMillis(700);
    abandon.run();
    submit(1);
    cluster.runMillis(10_000);

    assertThat(results).hasSize(1);
    assertThat(cluster.image().catalog().properties().names()).doesNotContainAnyElementsOf(names);
  }

  @Test
  void aCommitBehindItIsDecidedWithIt() {
    arriving = true;
    List<CommitOutcome> outcomes = new ArrayList<>();
    submit(MANY_DIGESTS);
    session.commit(
        new TransactionId(session.latest().session(), 1),
        cluster.image().catalog().fenceVersion(),
        List.of(),
        outcomes::add);
    cluster.runMillis(1_000);

    assertThat(outcomes).containsExactly(new CommitOutcome.Committed(results.getFirst().version()));
  }

  @Test
  void theLargeCatalogThatResultsGoesBackToAFarCommandOnce() {
    SimProcess far = cluster.spawn("far");
    ProxySession command = new ProxySession(far, far, cluster.members, null, () -> Long.MAX_VALUE);
    cluster
        .simulation
        .network()
        .setTap((_, to, message) -> {
          boolean large =
              to.equals("far")
                  && message instanceof TickReply reply
                  && reply.delta().length > 100_000;
          copies += large ? 1 : 0;
          return !large || arriving;
        });
    command.submit(new SessionCommand.MakeTokens(List.of(), List.of(), manyNames()), results::add);
    cluster.runMillis(1_000);
    assertThat(copies).isOne();

    arriving = true;
    cluster.runMillis(2_000);
    assertThat(results).hasSize(1);
  }

  @Test
  void oneThatWaitsForItsSessionToReopenGetsThrough() {
    cluster
        .simulation
        .network()
        .setTap(
            (_, _, message) -> arriving || !(message instanceof Tick tick && tick.session() == 0));
    cluster.process("p0").pause();
    cluster.runMillis(3_000);
    cluster.process("p0").resume();
    cluster.runMillis(500);
    submit(MANY_DIGESTS);
    arriving = true;
    cluster.runMillis(3_000);

    assertThat(results).hasSize(1);
  }

  private static List<String> manyNames() {
    return LongStream.range(0, 500).mapToObj(i -> "n".repeat(200) + i).toList();
  }

  /** Each tick takes as long as at half a megabit a second. */
  private void slowTheLink() {
    SimNetwork network = cluster.simulation.network();
    network.setTap((from, _, message) -> {
      if (message instanceof Tick && from.equals("p0")) {
        ByteWriter out = ByteWriter.forMeasuring();
        message.write(out);
        largeBytes += out.size() > 1_000 ? out.size() : 0;
        network.setUplink(from, new SimNetwork.Uplink(16_000L * out.size(), 0));
      }
      return true;
    });
  }

  private void submit(int digests) {
    List<Long> all = LongStream.range(0, digests).map(i -> Long.MAX_VALUE - i).boxed().toList();
    session.submit(new SessionCommand.OpenVertices(1, all), results::add);
  }
}
