package keystone.wire.flow;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteWriter;
import keystone.runtime.Alarm;
import keystone.runtime.Pacer;
import keystone.simkit.PacketQueues;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import org.junit.jupiter.api.Test;

/** It is here, and not beside its subject, because it needs the simulated network. */
class FlowControlTest {
  private final Simulation simulation = takingTurns();
  private final SimProcess proxy = simulation.newProcess("proxy");
  private final Network network = new FlowControl(proxy, proxy).networkOf(proxy);
  private final List<Network.Link> links = new ArrayList<>();
  private final List<Long> heldNanos = new ArrayList<>();
  private final List<SimProcess> nodes = new ArrayList<>();
  private int batches;
  private int answers;

  private record Stamp(long sentAtNanos) implements Message {
    @Override
    public int tag() {
      return 200;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(sentAtNanos);
    }
  }

  @Test
  void aSenderWithFewClientsHoldsNothingBack() {
    connect(200, 5);

    offer(1000, 2);

    assertThat(heldNanos).hasSize(2000).allMatch(nanos -> nanos < 300_000);
    assertThat(nodes).allMatch(node -> node.pacer().periodNanos() == 0);
  }

  @Test
  void aPacedSenderSendsEachOfManyPeersOneBatchForEachPeriod() {
    crowd(2);

    offer(1000, 100);

    assertThat(answers).isEqualTo(100_000);
    assertThat(batches).isBetween(48 * 320, 48 * 340);
    // The sender's period, the packets' queue and the peer's period.
    assertThat(heldNanos).allMatch(nanos -> nanos < MILLISECONDS.toNanos(7));
  }

  @Test
  void dearerPacketsAreHeldLonger() {
    crowd(80);

    offer(1000, 100);

    assertThat(answers).isEqualTo(100_000);
    assertThat(batches).isBetween(48 * 110, 48 * 270);
  }

  @Test
  void dearPacketsAreHeldNoLongerIfTheyWouldStillNotBeShared() {
    crowd(25);
    offer(500, 2);
    forget();

    offer(1000, 2);

    assertThat(heldNanos).hasSize(2000).allMatch(nanos -> nanos < MILLISECONDS.toNanos(5));
  }

  @Test
  void aPeerThatNeverAnswersIsStillSentEverythingAndHoldsNoOtherUp() {
    crowd(2);
    simulation.network().cut("node0", "proxy");

    offer(1000, 100);

    assertThat(heldNanos).hasSize(100_000).allMatch(nanos -> nanos < MILLISECONDS.toNanos(7));
  }

  @Test
  void peersFollowThePeriodAndAShortTimerEndsAHold() {
    crowd(25);
    keepSending(50, 100);
    List<Long> lateNanos = new ArrayList<>();

    assertThat(nodes).allMatch(node -> node.pacer().periodNanos() >= 1_500_000);
    for (long delay = 100_000; delay < Pacer.MAX_PERIOD_NANOS; delay += 100_000) {
      long dueNanos = proxy.nowNanos() + delay;
      proxy.schedule(delay, () -> lateNanos.add(proxy.nowNanos() - dueNanos));
    }
    simulation.runFor(ofMillis(10));

    assertThat(lateNanos).hasSize(29).allMatch(nanos -> nanos <= 10_000);
  }

  @Test
  void timersSendNoBatchesOfTheirOwn() {
    crowd(2);
    List<Long> lateNanos = new ArrayList<>();
    for (int millis = 1; millis < 10; millis++) {
      repeat(MILLISECONDS.toNanos(millis), lateNanos);
    }

    offer(1000, 100);

    assertThat(batches).isBetween(48 * 320, 48 * 340);
    assertThat(lateNanos)
        .isNotEmpty()
        .allMatch(nanos -> nanos >= 0 && nanos <= Pacer.MAX_PERIOD_NANOS);
  }

  @Test
  void aLazyMessageOfAPacedSenderWaitsForCompanyButLeaves() {
    crowd(25);

    proxy.execute(() -> links.getFirst().sendLazily(new Stamp(simulation.nowNanos())));
    simulation.runFor(ofMillis(50));

    assertThat(heldNanos).hasSize(1);
    assertThat(heldNanos.getFirst()).isBetween(Peer.LAZY_NANOS, MILLISECONDS.toNanos(30));
  }

  @Test
  void aPacedLoopsAlarmFindsWhatItsTurnHasGathered() {
    crowd(2);
    List<String> order = new ArrayList<>();
    Alarm alarm = new Alarm(proxy, () -> order.add("alarm"));

    proxy.execute(() -> {
      long dueNanos = proxy.pacer().periodAfter(proxy.nowNanos());
      proxy.schedule(
          dueNanos - proxy.nowNanos(), () -> proxy.atEndOfTurn(() -> order.add("gathered")));
      alarm.setNoLaterThan(dueNanos);
    });
    simulation.runFor(ofMillis(10));

    assertThat(order).containsExactly("gathered", "alarm");
  }

  private void repeat(long delayNanos, List<Long> lateNanos) {
    long dueNanos = proxy.nowNanos() + delayNanos;
    proxy.schedule(
        delayNanos,
        () -> {
          lateNanos.add(proxy.nowNanos() - dueNanos);
          repeat(delayNanos, lateNanos);
        });
  }

  private void crowd(int packetMicros) {
    connect(48, packetMicros);
    proxy.imagineCrowd(MILLISECONDS.toNanos(100));
    offer(500, 100);
    forget();
  }

  private static Simulation takingTurns() {
    Simulation simulation = new Simulation(1);
    simulation.setMaxTurnNanos(10_000);
    return simulation;
  }

  private void connect(int peers, int packetMicros) {
    simulation
        .network()
        .setPackets(
            new PacketQueues(
                simulation,
                packetMicros * 1000L,
                packet -> batches += packet.from().equals("proxy") ? 1 : 0));
    for (int peer = 0; peer < peers; peer++) {
      SimProcess node = simulation.newProcess("node" + peer);
      nodes.add(node);
      Address address = Address.loopback(100 + peer);
      node.listen(
          address,
          (from, _, body) -> {
            Stamp stamp = new Stamp(body.readLong());
            heldNanos.add(simulation.nowNanos() - stamp.sentAtNanos());
            from.send(stamp);
          });
      links.add(network.connect(address, (_, _, _) -> answers++));
    }
  }

  /** Sends to peers at random, and waits until all has arrived. */
  private void offer(int millis, int perMillisecond) {
    keepSending(millis, perMillisecond);
    simulation.runFor(ofMillis(50));
  }

  private void keepSending(int millis, int perMillisecond) {
    for (int sent = 0; sent < millis * perMillisecond; sent++) {
      Network.Link link = links.get(simulation.random().nextInt(links.size()));
      Stamp stamp = new Stamp(simulation.nowNanos());
      proxy.execute(() -> link.send(stamp));
      simulation.runFor(ofNanos(1_000_000 / perMillisecond));
    }
  }

  private void forget() {
    heldNanos.clear();
    batches = 0;
    answers = 0;
  }
}
