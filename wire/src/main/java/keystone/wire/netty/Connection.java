package keystone.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.runtime.MemoryLedger.Claim;
import keystone.wire.Address;
import keystone.wire.ConnectionLevel;
import keystone.wire.Message;
import keystone.wire.Packets;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer over a channel: gathers a turn's messages into one write, and delivers what arrives. */
abstract class Connection implements Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int KEPT_BUFFER_BYTES = 1 << 20;
  private static final int SMALL_BUFFER_BYTES = 64 << 10;
  private static final int SPARSE_FLUSHES_TO_SHRINK = 10;

  /** A refused peer dials again fifty times a second, so the whole process shares one limit. */
  private static final long WARNING_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static volatile long lastWarningNanos = System.nanoTime() - WARNING_GAP_NANOS;

  private final NettyLoop loop;
  private final Receiver receiver;
  private final Runnable flush = this::flush;
  private final Backlog backlog;
  private ByteWriter output = new ByteWriter();
  private @Nullable Handler current;
  private ConnectionLevel level;
  private boolean flushQueued;
  private boolean lazyFlushPlanned;
  private int sparseFlushes;

  Connection(NettyLoop loop, Receiver receiver) {
    this.loop = loop;
    this.receiver = receiver;
    backlog = new Backlog(loop);
    level = new ConnectionLevel(loop.level());
  }

  /** There is output, and no channel to carry it. */
  abstract void needChannel();

  /** The address that this side has dialled, if it has. */
  abstract @Nullable Address address();

  /** Whether the other side, if it dialled this address, has reached the process that it meant. */
  abstract boolean answersTo(Address meant);

  @Override
  public final void send(Message message) {
    if (buffer(message)) {
      queueFlush();
    }
  }

  @Override
  public final void sendLazily(Message message) {
    if (buffer(message) && !flushQueued && !lazyFlushPlanned) {
      lazyFlushPlanned = true;
      loop.schedule(LAZY_NANOS, this::flushLazily);
    }
  }

  private void queueFlush() {
    if (!flushQueued) {
      flushQueued = true;
      loop.atFlush(flush);
    }
  }

  private boolean buffer(Message message) {
    boolean room = hasRoom();
    if (room) {
      Frames.write(output, level.forSending(), message);
      chargeBacklog();
    }
    return room;
  }

  private boolean hasRoom() {
    if (backlogBytes() > MAX_BACKLOG_BYTES || backlog.isInTheWay()) {
      // Breaking the connection tells both ends that something was lost.
      LOG.warn("Dropping the connection to {}, which is too far behind", this);
      loop.atEndOfTurn(this::broke);
      detach();
      return false;
    }
    return true;
  }

  @Override
  public final long backlogBytes() {
    ChannelOutboundBuffer unsent =
        current == null ? null : current.channel.unsafe().outboundBuffer();
    return output.size() + (unsent == null ? 0 : unsent.totalPendingWriteBytes());
  }

  @Override
  public final @Nullable Claim claimRoomFor(long replyBytes) {
    return backlog.claimFor(replyBytes, backlogBytes());
  }

  private void chargeBacklog() {
    backlog.set(backlogBytes());
  }

  @Override
  public final Packets packets() {
    Handler handler = current;
    return handler == null ? Packets.NONE : Sockets.packets(handler.channel);
  }

  @Override
  public String toString() {
    return current == null ? "a closed peer" : String.valueOf(current.channel.remoteAddress());
  }

  final void attach(Channel channel) {
    Handler handler = new Handler(channel);
    current = handler;
    Sockets.failFast(channel);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8 << 10, 16 << 10, 512 << 10));
    channel.pipeline().addLast(handler);
    Security.protect(channel);
  }

  /** Closes the channel, without telling the receiver. */
  final void detach() {
    Handler old = current;
    current = null;
    level = new ConnectionLevel(loop.level());
    discardOutput();
    if (old != null) {
      old.endArrival();
      old.channel.close();
    }
  }

  final void discardOutput() {
    clearOutput();
    chargeBacklog();
  }

  private void clearOutput() {
    // One large message must not leave a large buffer on each of a thousand quiet connections.
    int capacity = output.array().length;
    sparseFlushes =
        capacity > SMALL_BUFFER_BYTES && output.size() < capacity / 64 ? sparseFlushes + 1 : 0;
    if (capacity > KEPT_BUFFER_BYTES || sparseFlushes == SPARSE_FLUSHES_TO_SHRINK) {
      output = new ByteWriter();
    }
    output.truncate(0);
  }

  private void broke() {
    if (!loop.eventLoop().isShuttingDown()) {
      receiver.disconnected(this);
    }
  }

  private void flush() {
    flushQueued = false;
    write();
  }

  private void flushLazily() {
    lazyFlushPlanned = false;
    queueFlush();
  }

  private void write() {
    if (output.size() == 0) {
      return;
    }
    if (current == null) {
      needChannel();
    } else if (current.greeted) {
      Channel channel = current.channel;
      ByteBuf bytes =
          channel.alloc().directBuffer(output.size()).writeBytes(output.array(), 0, output.size());
      chargeBacklog();
      clearOutput();
      if (backlog.isCharged()) {
        channel.writeAndFlush(bytes).addListener(written -> chargeAfter(written, channel));
      } else {
        channel.writeAndFlush(bytes, channel.voidPromise());
      }
    }
  }

  private void chargeAfter(Future<?> written, Channel channel) {
    // The channel counts the bytes as unsent until its listeners have returned.
    loop.execute(this::chargeBacklog);
    if (!written.isSuccess()) {
      channel.close();
    }
  }

  /** The life of one channel. It is ignored once another has replaced it. */
  private final class Handler extends ChannelInboundHandlerAdapter {
    final Channel channel;
    final Frames frames = new Frames(level, Connection.this::answersTo);
    boolean greeted;
    private @Nullable Arrival arrival;

    Handler(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.write(Frames.greeting(loop.level().supported()), context.voidPromise());
      Address dialled = address();
      if (dialled != null) {
        context.write(Frames.addressee(dialled, loop.level().supported()), context.voidPromise());
      }
      context.flush();
      greeted = true;
      write();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
      ByteBuf bytes = (ByteBuf) data;
      try {
        frames.append(bytes);
      } finally {
        bytes.release();
      }
      ByteReader frame;
      boolean endedOne = false;
      while (isCurrent() && (frame = frames.next()) != null) {
        endedOne = true;
        receiver.receive(Connection.this, frame.readByte(), frame);
      }
      if (endedOne) {
        endArrival();
        frames.trim();
      } else if (isCurrent() && frames.isMidFrame()) {
        receiver.arriving(Connection.this);
      }
      if (arrival != null) {
        arrival.noteProgress();
      } else if (isCurrent() && frames.awaitedLargeBytes() > 0) {
        arrival = new Arrival(loop, channel, frames.awaitedLargeBytes());
      }
    }

    void endArrival() {
      if (arrival != null) {
        arrival.close();
        arrival = null;
      }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      if (isCurrent()) {
        detach();
        NettyLoop.runGuarded(Connection.this::broke);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof FormatException || cause instanceof AccountCheck.Stranger) {
        warnOfClosing(cause.getMessage());
      } else if (cause instanceof DecoderException) {
        warnOfClosing(
            cause.getCause() instanceof NotSslRecordException
                ? "it does not use TLS"
                : "TLS failed: " + cause.getMessage());
      } else if (!(cause instanceof IOException)) {
        NettyLoop.fail(cause);
      }
      context.close();
    }

    private void warnOfClosing(@Nullable String reason) {
      long now = System.nanoTime();
      if (now - lastWarningNanos > WARNING_GAP_NANOS) {
        lastWarningNanos = now;
        LOG.warn("Closing the connection to {}: {}", Connection.this, reason);
      }
    }

    private boolean isCurrent() {
      return equals(current);
    }
  }
}
