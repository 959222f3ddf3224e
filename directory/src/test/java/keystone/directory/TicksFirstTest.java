package keystone.directory;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.Test;

/** T12. Every message takes its receiver 100 microseconds. */
final class TicksFirstTest implements Receiver {
  private static final int TICK = -1;
  private static final int DISCONNECTED = -2;
  private static final int BURST = 100;

  private final Simulation simulation = new Simulation(1);
  private final SimProcess member = simulation.newProcess("member");
  private final List<Integer> taken = new ArrayList<>();
  private long clockNanos;
  private final TicksFirst inbox = new TicksFirst(member, () -> clockNanos, this);
  private final Peer peer = member.connect(new Address("node", 1), (_, _, _) -> {});

  @Test
  void aTickPassesABurstOfHeartbeatsWhichKeepTheirOrder() {
    member.execute(() -> {
      sendBurst(0);
      send(Tick.TAG, TICK, 0);
      inbox.disconnected(peer);
    });
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(taken.indexOf(TICK)).isEqualTo(3);
    assertThat(taken.removeLast()).isEqualTo(DISCONNECTED);
    assertThat(taken.stream().filter(number -> number != TICK))
        .containsExactlyElementsOf(IntStream.range(0, BURST).boxed().toList());
  }

  @Test
  void heartbeatsGetHalfOfALoopThatTicksWouldFill() {
    member.execute(() -> {
      sendBurst(0);
      floodUntilTheLastHeartbeat();
    });
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(taken).contains(BURST - 1).hasSizeLessThanOrEqualTo(2 * BURST + 40);
    assertThat(taken.indexOf(BURST - 1)).isGreaterThan(3 * BURST / 2);
  }

  @Test
  void whatWaitsIsBoundedAndNothingIsLost() {
    member.execute(() -> {
      sendBurst(1 << 20);
      assertThat(taken).hasSizeGreaterThan(BURST - 17);
    });
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(taken).containsExactlyElementsOf(IntStream.range(0, BURST).boxed().toList());
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    taken.add(body.readInt());
    clockNanos += MICROSECONDS.toNanos(100);
  }

  @Override
  public void disconnected(Peer from) {
    taken.add(DISCONNECTED);
  }

  /** Twenty ticks arrive while each slice waits for its turn. */
  private void floodUntilTheLastHeartbeat() {
    if (!taken.contains(BURST - 1)) {
      member.atEndOfTurn(() -> {
        IntStream.range(0, 20).forEach(_ -> send(Tick.TAG, TICK, 0));
        member.execute(this::floodUntilTheLastHeartbeat);
      });
    }
  }

  private void sendBurst(int paddingBytes) {
    IntStream.range(0, BURST).forEach(number -> send(Heartbeat.TAG, number, paddingBytes));
  }

  private void send(int tag, int number, int paddingBytes) {
    ByteWriter body = new ByteWriter();
    body.writeInt(number);
    inbox.receive(peer, tag, new ByteReader(Arrays.copyOf(body.array(), 4 + paddingBytes)));
  }
}
