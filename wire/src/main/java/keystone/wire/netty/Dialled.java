package keystone.wire.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Receiver;
import org.jspecify.annotations.Nullable;

/**
 * A connection that this side makes when it has something to send, and makes again if it breaks.
 */
final class Dialled extends Connection implements Network.Link {
  private static final long DIAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int DIAL_TIMEOUT_MILLIS = 1000;

  /** So often in a row of failures, a dial waits as long as a connection would for an answer. */
  private static final int DIALS_PER_PATIENT_ONE = 8;

  private final NettyLoop loop;
  private final Address address;
  private final HostNames names;

  /** Starts the next dial, or gives up on the lookup with which the current one began. */
  private Loop.@Nullable Timer nextDial;

  private long lastDialNanos;
  private int failedDials;

  Dialled(NettyLoop loop, Receiver receiver, Address address) {
    this(loop, receiver, address, HostNames.SYSTEM);
  }

  Dialled(NettyLoop loop, Receiver receiver, Address address, HostNames names) {
    super(loop, receiver);
    this.names = names;
    this.loop = loop;
    this.address = address;
    this.lastDialNanos = loop.nowNanos() - DIAL_GAP_NANOS;
  }

  @Override
  public Address address() {
    return address;
  }

  @Override
  boolean answersTo(Address meant) {
    return false;
  }

  @Override
  public void close() {
    if (nextDial != null) {
      nextDial.cancel();
      nextDial = null;
    }
    detach();
  }

  @Override
  void needChannel() {
    if (nextDial == null && !loop.eventLoop().isShuttingDown()) {
      nextDial = loop.schedule(lastDialNanos + DIAL_GAP_NANOS - loop.nowNanos(), this::dial);
    }
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private void dial() {
    lastDialNanos = loop.nowNanos();
    Loop.Timer timeout =
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(DIAL_TIMEOUT_MILLIS), () -> connect(null));
    nextDial = timeout;
    var _ =
        names
            .lookUp(address.host())
            .whenComplete((host, _) -> {
              loop.execute(() -> {
                if (timeout.equals(nextDial) && !loop.eventLoop().isShuttingDown()) {
                  timeout.cancel();
                  connect(host);
                }
              });
            });
  }

  /** A host that was not found fails like one that refuses the connection. */
  private void connect(@Nullable InetAddress host) {
    nextDial = null;
    Channel channel = Sockets.newClient();
    boolean isPatient = (failedDials + 1) % DIALS_PER_PATIENT_ONE == 0;
    channel
        .config()
        .setOption(
            ChannelOption.CONNECT_TIMEOUT_MILLIS,
            isPatient ? Sockets.UNACKNOWLEDGED_LIMIT_MILLIS : DIAL_TIMEOUT_MILLIS);
    attach(channel);
    loop.eventLoop().register(channel);
    if (host == null) {
      channel.close();
      return;
    }
    ChannelFuture connected = channel.connect(new InetSocketAddress(host, address.port()));
    connected.addListener(_ -> {
      failedDials = connected.isSuccess() ? 0 : failedDials + 1;
      if (!connected.isSuccess()) {
        channel.close();
      }
    });
  }
}
