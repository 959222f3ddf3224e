package keystone.wire.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import keystone.wire.Address;
import keystone.wire.Packets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TCP sockets: epoll where there is one, and NIO elsewhere. */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final int BACKLOG = 4096;
  static final int UNACKNOWLEDGED_LIMIT_MILLIS = 3000;
  private static final long MAX_UNSENT_BYTES = 256 << 10;

  // Linux's struct tcp_info, as far as tcpi_dsack_dups. What an older kernel lacks reads as zero.
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", 6, 11, 220);
  private static final int TOTAL_RETRANS = 100;
  private static final int DATA_SEGS_OUT = 156;
  private static final int DSACK_DUPS = 216;

  static {
    if (!Epoll.isAvailable() && System.getProperty("os.name").equals("Linux")) {
      LOG.warn(
          "Using NIO, under which a dead connection can hang for 15 minutes, since epoll is unavailable: {}",
          Epoll.unavailabilityCause().toString());
    }
  }

  private Sockets() {}

  /**
   * Listens, and deals connections out among loops in turn.
   *
   * @param setUp fills a new channel's pipeline, before its first byte and on the loop that it was
   *     dealt to, whose position it is given
   * @return the listening channel, which closes with the first loop
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static Channel listen(
      Address address, List<NettyLoop> loops, ObjIntConsumer<Channel> setUp) {
    return listen(address, false, loops, setUp);
  }

  /**
   * The same, for a port that may check who connects. Only one that does may listen beyond
   * loopback, unless the process has been told that the network is trusted.
   */
  public static Channel listen(
      Address address,
      boolean authenticated,
      List<NettyLoop> loops,
      ObjIntConsumer<Channel> setUp) {
    return listen(address, authenticated, null, loops, setUp);
  }

  /**
   * The same, for a port whose clients speak first.
   *
   * @param acceptLimit after about this long, a connection that has not been accepted is reset,
   *     even if the process is paused. It is only logged if the system does not allow that
   */
  public static Channel listen(
      Address address,
      boolean authenticated,
      @Nullable Duration acceptLimit,
      List<NettyLoop> loops,
      ObjIntConsumer<Channel> setUp) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    Security.checkExposure(address, resolved, authenticated);
    Channel server =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    boolean hasDeadline = acceptLimit != null && AcceptDeadline.impose(server, acceptLimit);
    if (acceptLimit != null && !hasDeadline) {
      LOG.info(
          "New connections to {} will wait out a pause of this process. Resetting them takes a"
              + " socket filter, which needs Linux, and on recent kernels CAP_NET_ADMIN",
          address);
    }
    server.config().setOption(ChannelOption.SO_REUSEADDR, true);
    server.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    server.pipeline().addLast(new Acceptor(loops, hasDeadline, setUp));
    loops.getFirst().eventLoop().register(server).syncUninterruptibly();
    ChannelFuture bound = server.bind(resolved).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      server.close();
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
    return server;
  }

  static IoHandlerFactory ioHandlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** An unconnected socket, of the kind that a {@link NettyLoop} can register. */
  public static Channel newClient() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** The kernel would otherwise take megabytes at once, and hide how fast they leave. */
  public static void showProgress(Channel channel) {
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    }
  }

  /** Breaks a connection that is cut off, so that TCP's back-off cannot outlast the cut. */
  static void failFast(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_LIMIT_MILLIS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 30);
    }
  }

  /** Closes a connection about two minutes after its far machine has gone. A live one may idle. */
  private static void probeWhenIdle(Channel channel) {
    try {
      channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
      if (Epoll.isAvailable()) {
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 60);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 10);
        channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, 6);
      }
    } catch (ChannelException closedMeanwhile) {
      // Its first read will tell.
    }
  }

  /** A packet that the far end got twice was only late, as when its process stood still. */
  static Packets packets(Channel channel) {
    if (!Epoll.isAvailable() || !channel.isActive()) {
      return Packets.NONE;
    }
    try {
      ByteBuffer info = channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
      return new Packets(
          Integer.toUnsignedLong(info.getInt(DATA_SEGS_OUT)),
          (long) info.getInt(TOTAL_RETRANS) - info.getInt(DSACK_DUPS));
    } catch (ChannelException closedMeanwhile) {
      return Packets.NONE;
    }
  }

  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final List<NettyLoop> loops;
    private final ObjIntConsumer<Channel> setUp;
    private final boolean hasDeadline;
    private int next;

    Acceptor(List<NettyLoop> loops, boolean hasDeadline, ObjIntConsumer<Channel> setUp) {
      this.loops = loops;
      this.hasDeadline = hasDeadline;
      this.setUp = setUp;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel channel = (Channel) accepted;
      int position = next;
      next = (next + 1) % loops.size();
      NettyLoop loop = loops.get(position);
      loop.execute(() -> {
        // Not sooner, since the deadline should also cover a loop that stands still.
        if (hasDeadline) {
          AcceptDeadline.lift(channel);
        }
        probeWhenIdle(channel);
        setUp.accept(channel, position);
        loop.eventLoop().register(channel);
      });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ChannelConfig server = context.channel().config();
      // Without a free file handle the connection stays in the backlog, and would fail again at
      // once.
      if (server.isAutoRead()) {
        LOG.warn("Cannot accept a connection: {}", cause.toString());
        server.setAutoRead(false);
        context.executor().schedule(() -> server.setAutoRead(true), 1, TimeUnit.SECONDS);
      }
    }
  }
}
