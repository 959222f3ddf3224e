package keystone.wire.flow;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;

/**
 * Divides a process's peers among several {@link FlowControl}s, each on a thread of its own, so
 * that all its loops share one connection to each address. Hand-offs cost more than sharing saves
 * while the process has few peers, or one loop does its work. A loop then uses its own connections.
 */
public final class SharedConnections {
  private final List<FlowControl> shared;
  private final int fewAddresses;
  private final Map<Address, Integer> positions = new ConcurrentHashMap<>();
  private final AtomicInteger addresses = new AtomicInteger();

  public SharedConnections(List<FlowControl> shared, int fewAddresses) {
    this.shared = shared;
    this.fewAddresses = fewAddresses;
  }

  /**
   * Makes the network of a loop that has this network of its own.
   *
   * @param worksAlone whether the other loops have next to nothing to send just now
   */
  public Network networkOf(Loop loop, Network own, BooleanSupplier worksAlone) {
    Network alone = new FlowControl(loop, own).networkOf(loop);
    List<Network> together = shared.stream().map(flow -> flow.networkOf(loop)).toList();
    return new Network() {
      @Override
      public Link connect(Address address, Receiver receiver) {
        int position =
            positions.computeIfAbsent(address, _ -> addresses.getAndIncrement() % shared.size());
        return new EitherLink(alone, together.get(position), worksAlone, address, receiver);
      }

      @Override
      public void listen(Address address, Receiver receiver) {
        own.listen(address, receiver);
      }
    };
  }

  private final class EitherLink implements Network.Link, Receiver {
    private final Network.Link alone;
    private final Network.Link together;
    private final BooleanSupplier worksAlone;
    private final Receiver receiver;

    EitherLink(
        Network alone,
        Network together,
        BooleanSupplier worksAlone,
        Address address,
        Receiver receiver) {
      this.worksAlone = worksAlone;
      this.alone = alone.connect(address, this);
      this.together = together.connect(address, this);
      this.receiver = receiver;
    }

    @Override
    public void send(Message message) {
      current().send(message);
    }

    @Override
    public void sendLazily(Message message) {
      current().sendLazily(message);
    }

    @Override
    public long backlogBytes() {
      return current().backlogBytes();
    }

    @Override
    public Address address() {
      return alone.address();
    }

    @Override
    public void close() {
      alone.close();
      together.close();
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      receiver.receive(this, tag, body);
    }

    @Override
    public void disconnected(Peer peer) {
      receiver.disconnected(this);
    }

    private Network.Link current() {
      return addresses.get() > fewAddresses && !worksAlone.getAsBoolean() ? together : alone;
    }
  }
}
