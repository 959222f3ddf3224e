package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Peer;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.Mark;
import keystone.wire.directory.PinRequest;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Tick;
import keystone.wire.directory.Witness;
import keystone.wire.directory.WorkDeadline;
import org.junit.jupiter.api.Test;

/** No serializable commit travels without its certificate (W52). */
final class TickForwarderTest {
  private static final Address LEADER = new Address("leader", 1);

  @Test
  void aFollowerThatHasNotHeardOfTheirLevelForwardsCertificates() {
    Simulation simulation = new Simulation(1);
    List<Integer> certificates = new ArrayList<>();
    SimProcess leader = simulation.newProcess("leader");
    leader.level().hear(Level.THIRD.number());
    leader.listen(LEADER, (_, _, body) -> certificates.add(Tick.read(body).certificates().size()));
    SimProcess follower = simulation.newProcess("follower");
    Peer proxy = follower.connect(new Address("proxy", 1), (_, _, _) -> {});
    TickForwarder forwarder = new TickForwarder(follower);
    Tick certified = tick(List.of(new Certificate(1, 1, false, new long[] {2}, new long[] {3})));

    forwarder.forward(proxy, certified, LEADER);
    forwarder.forward(proxy, tick(List.of()), LEADER);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(certificates).containsExactly(1, 0);
  }

  @Test
  void aMemberOfAnEarlierReleaseLosesATickWithCertificates() {
    Simulation simulation = new Simulation(1);
    List<Integer> tags = new ArrayList<>();
    simulation.newProcess("leader", new Levels(2, 2)).listen(LEADER, (_, tag, _) -> tags.add(tag));
    SimProcess proxy = simulation.newProcess("proxy", new Levels(2, 3));
    proxy.level().hear(Level.THIRD.number());
    Peer member = proxy.connect(LEADER, (_, _, _) -> {});
    Tick certified = tick(List.of(new Certificate(1, 1, false, new long[] {2}, new long[] {3})));

    member.send(certified);
    member.send(new ForwardedTick(certified));
    member.send(tick(List.of()));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(tags).containsExactly(Tick.TAG);
  }

  private static Tick tick(List<Certificate> certificates) {
    return new Tick(
        new Witness(7, "", Mark.NONE, 0, Levels.OF_THIS_BUILD),
        1,
        1,
        null,
        1,
        false,
        false,
        false,
        0,
        0,
        0,
        0,
        new PinRequest(1, List.of(), false),
        false,
        LogEnds.NONE,
        List.of(),
        WorkDeadline.NONE,
        SessionWork.NONE,
        certificates);
  }
}
