package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.io.ByteReader;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Peer;
import keystone.wire.directory.Heartbeat;
import org.junit.jupiter.api.Test;

/** A member whose loop stands still, while other loops go on reading its sockets. */
final class StalledMemberTest {
  private static final int MESSAGE_BYTES = 16 << 10;
  private static final int MESSAGES = 4_096;

  private long deliveredBytes;

  @Test
  void itsSocketsDoNotKeepAllThatArrivesMeanwhile() {
    Simulation simulation = new Simulation(1);
    SimProcess sockets = simulation.newProcess("sockets");
    SimProcess member = simulation.newProcess("member");
    Relay relay =
        new Relay(
            sockets, member, (_, _, body) -> deliveredBytes += body.remaining(), (_, _) -> {});
    Peer node = sockets.connect(new Address("node", 1), relay);

    member.pause();
    for (int i = 0; i < MESSAGES; i++) {
      sockets.execute(
          () -> relay.receive(node, Heartbeat.TAG, new ByteReader(new byte[MESSAGE_BYTES])));
      simulation.runFor(Duration.ofMillis(10));
    }
    assertThat(deliveredBytes).isZero();
    member.resume();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(deliveredBytes).isBetween(1L, (long) MESSAGES * MESSAGE_BYTES / 4);

    deliveredBytes = 0;
    sockets.execute(() -> relay.receive(node, Heartbeat.TAG, new ByteReader(new byte[1])));
    simulation.runFor(Duration.ofMillis(10));
    assertThat(deliveredBytes).as("once it has caught up").isOne();
  }
}
