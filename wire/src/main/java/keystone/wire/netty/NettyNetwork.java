package keystone.wire.netty;

import io.netty.channel.Channel;
import java.util.List;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Receiver;
import keystone.wire.flow.BatchReceiver;

/** The real {@link Network}: one TCP connection for each link, closed with the loop. */
public final class NettyNetwork implements Network {
  private final NettyLoop loop;

  public NettyNetwork(NettyLoop loop) {
    this.loop = loop;
    Security.requireProtection();
  }

  /** Listens on one address for several loops, each with the receiver at its own position. */
  public static void listen(
      Address address, List<NettyLoop> loops, List<? extends Receiver> receivers) {
    Sockets.listen(
        address,
        Security.isOn(),
        loops,
        (channel, position) -> new Accepted(loops.get(position), receivers.get(position), channel));
  }

  @Override
  public void listen(Address address, Receiver receiver) {
    listen(address, List.of(loop), List.of(receiver));
  }

  @Override
  public Link connect(Address address, Receiver receiver) {
    return new Dialled(loop, receiver, address);
  }

  /** A connection that the other side made. Once it breaks, what is sent to it is dropped. */
  private static final class Accepted extends Connection {
    Accepted(NettyLoop loop, Receiver receiver, Channel channel) {
      super(loop, new BatchReceiver(loop.pacer(), receiver));
      attach(channel);
    }

    @Override
    void needChannel() {
      discardOutput();
    }
  }
}
