package keystone.wire.flow;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteWriter;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import org.junit.jupiter.api.Test;

/** It is here, and not beside its subject, because it needs the simulated network. */
class FlowControlTest {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess proxy = simulation.newProcess("proxy");
  private final Network network = new FlowControl(proxy, proxy).networkOf(proxy);
  private final List<Network.Link> links = new ArrayList<>();
  private final List<Long> heldNanos = new ArrayList<>();
  private long lastArrivalNanos;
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
  void aQuietSenderHoldsBackOnlyWhatFollowsAnUnansweredBatch() {
    connect(200, 3);
    offer(2000, 1);
    forget();

    offer(1000, 2);

    assertThat(heldNanos).hasSize(2000).allMatch(nanos -> nanos < MILLISECONDS.toNanos(4));
    // Each peer gets a message every 100 ms, so 3% find another on its way.
    assertThat(heldNanos).filteredOn(nanos -> nanos >= 300_000).hasSizeLessThan(100);
  }

  @Test
  void aBusySenderSendsEachOfManyPeersOneBatchForEachRoundTrip() {
    connect(48, 3);
    offer(200, 100);
    forget();

    offer(1000, 100);

    assertThat(answers).isEqualTo(100_000);
    assertThat(batches).isBetween(48 * 250, 48 * 340);
    assertThat(heldNanos).allMatch(nanos -> nanos < MILLISECONDS.toNanos(4));
  }

  @Test
  void batchesGrowWithTheRoundTrip() {
    connect(48, 8);
    offer(200, 100);
    forget();

    offer(1000, 100);

    assertThat(batches).isBetween(48 * 100, 48 * 130);
  }

  @Test
  void aPeerThatGivesNoCreditIsStillSentEverythingAndHoldsNoOtherUp() {
    connect(48, 3);
    offer(200, 100);
    simulation.network().cut("node0", "proxy");
    forget();

    offer(1000, 100);

    assertThat(heldNanos).hasSize(100_000).allMatch(nanos -> nanos < MILLISECONDS.toNanos(9));
  }

  private void connect(int peers, int tripMillis) {
    for (int peer = 0; peer < peers; peer++) {
      SimProcess node = simulation.newProcess("node" + peer);
      Address address = Address.loopback(100 + peer);
      simulation
          .network()
          .setUplink(node.name(), new SimNetwork.Uplink(MILLISECONDS.toNanos(tripMillis), 0));
      node.listen(
          address,
          (from, _, body) -> {
            Stamp stamp = new Stamp(body.readLong());
            heldNanos.add(simulation.nowNanos() - stamp.sentAtNanos());
            batches += simulation.nowNanos() == lastArrivalNanos ? 0 : 1;
            lastArrivalNanos = simulation.nowNanos();
            from.send(stamp);
          });
      links.add(network.connect(address, (_, _, _) -> answers++));
    }
  }

  /** Sends to peers at random, and waits until all has arrived. */
  private void offer(int millis, int perMillisecond) {
    for (int sent = 0; sent < millis * perMillisecond; sent++) {
      links.get(simulation.random().nextInt(links.size())).send(new Stamp(simulation.nowNanos()));
      simulation.runFor(ofNanos(1_000_000 / perMillisecond));
    }
    simulation.runFor(ofMillis(50));
  }

  private void forget() {
    heldNanos.clear();
    batches = 0;
    answers = 0;
  }
}
