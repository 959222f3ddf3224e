package keystone.wire.netty;

import io.netty.channel.Channel;
import java.util.List;
import java.util.function.Predicate;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Receiver;
import keystone.wire.flow.BatchReceiver;
import org.jspecify.annotations.Nullable;

/** The real {@link Network}: one TCP connection for each link, closed with the loop. */
public final class NettyNetwork implements Network {
  private final NettyLoop loop;
  private final Predicate<Address> answersTo;

  /** For a process that answers to any address. */
  public NettyNetwork(NettyLoop loop) {
    this(loop, _ -> true);
  }

  /** Where it listens, it hangs up on those who dialled an address that fails the test. */
  public NettyNetwork(NettyLoop loop, Predicate<Address> answersTo) {
    this.answersTo = answersTo;
    this.loop = loop;
    Security.requireProtection();
  }

  /** Listens on one address for several loops, each with the receiver at its own position. */
  public static void listen(
      Address address,
      Predicate<Address> answersTo,
      List<NettyLoop> loops,
      List<? extends Receiver> receivers) {
    Sockets.listen(
        address,
        Security.isOn(),
        loops,
        (channel, position) ->
            new Accepted(loops.get(position), receivers.get(position), answersTo, channel));
  }

  @Override
  public void listen(Address address, Receiver receiver) {
    listen(address, answersTo, List.of(loop), List.of(receiver));
  }

  @Override
  public Link connect(Address address, Receiver receiver) {
    return new Dialled(loop, receiver, address);
  }

  /** A connection that the other side made. Once it breaks, what is sent to it is dropped. */
  private static final class Accepted extends Connection {
    private final Predicate<Address> answersTo;

    Accepted(NettyLoop loop, Receiver receiver, Predicate<Address> answersTo, Channel channel) {
      super(loop, new BatchReceiver(loop, receiver));
      this.answersTo = answersTo;
      attach(channel);
    }

    @Override
    @Nullable Address address() {
      return null;
    }

    @Override
    boolean answersTo(Address meant) {
      return answersTo.test(meant);
    }

    @Override
    void needChannel() {
      discardOutput();
    }
  }
}
