package keystone.faults.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a bad network does to one TCP connection: bytes come late, but all of them and in order, or
 * else the connection breaks. For the channel's own thread.
 */
final class HeldWrites {
  private static final AttributeKey<HeldWrites> KEY = AttributeKey.valueOf("keystone.faults");
  private static final long LATE_NANOS = MILLISECONDS.toNanos(60);
  private static final double LOSS = 0.02;

  /** A later packet shows a loss to the sender, which repairs it a round trip after that. */
  private static final long FAST_RETRANSMIT_NANOS = MILLISECONDS.toNanos(2);

  /** Linux's shortest timeout, which a lost packet waits for if none follows it. */
  private static final long RETRANSMIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  /** How long the servers let TCP go unacknowledged. */
  private static final long BREAK_NANOS = MILLISECONDS.toNanos(3000);

  private static final long CUT_CHECK_NANOS = MILLISECONDS.toNanos(20);

  private static final int TCP_INFO_BYTES = 256;
  private static final int TOTAL_RETRANS = 100;
  private static final int DATA_SEGS_OUT = 156;

  private static final class Write {
    final Object message;
    final ChannelPromise promise;
    long dueNanos;

    Write(Object message, ChannelPromise promise, long dueNanos) {
      this.message = message;
      this.promise = promise;
      this.dueNanos = dueNanos;
    }
  }

  private final Channel channel;
  private final AtomicInteger writes = new AtomicInteger();
  private final AtomicInteger losses = new AtomicInteger();
  private final Queue<Write> queue = new ArrayDeque<>();

  /** The latest write, if it was lost. */
  private @Nullable Write lost;

  private long nextCheckNanos = System.nanoTime();

  private HeldWrites(Channel channel) {
    this.channel = channel;
  }

  static @Nullable HeldWrites of(Channel channel, boolean create) {
    if (create && !channel.hasAttr(KEY)) {
      channel.attr(KEY).set(new HeldWrites(channel));
    }
    return channel.hasAttr(KEY) ? channel.attr(KEY).get() : null;
  }

  /** Returns false if the write may leave at once. */
  boolean hold(Object message, ChannelPromise promise, boolean late, boolean lossy) {
    long delayNanos = late ? LATE_NANOS : 0;
    if (lost != null) {
      long repairedNanos = delayNanos + FAST_RETRANSMIT_NANOS;
      lost.dueNanos = Math.min(lost.dueNanos, System.nanoTime() + repairedNanos);
      releaseIn(repairedNanos);
      lost = null;
    }
    boolean isLost = lossy && ThreadLocalRandom.current().nextDouble() < LOSS;
    writes.incrementAndGet();
    losses.addAndGet(isLost ? 1 : 0);
    delayNanos += isLost ? RETRANSMIT_TIMEOUT_NANOS : 0;
    if (delayNanos == 0 && queue.isEmpty() && !isCut()) {
      return false;
    }
    Write write = new Write(message, promise, System.nanoTime() + delayNanos);
    queue.add(write);
    lost = isLost ? write : null;
    releaseIn(delayNanos);
    return true;
  }

  /** Linux's {@code tcp_info}, with the counts that it would have if the losses were real. */
  ByteBuffer tcpInfo() {
    return ByteBuffer.allocate(TCP_INFO_BYTES)
        .order(ByteOrder.nativeOrder())
        .putInt(TOTAL_RETRANS, losses.get())
        .putInt(DATA_SEGS_OUT, writes.get());
  }

  private void releaseIn(long nanos) {
    channel.eventLoop().schedule(this::release, nanos, NANOSECONDS);
  }

  private void release() {
    long nowNanos = System.nanoTime();
    Write first;
    while ((first = queue.peek()) != null && first.dueNanos <= nowNanos) {
      if (!channel.isActive()) {
        discard(queue.remove());
      } else if (!isCut()) {
        queue.remove();
        channel.unsafe().write(first.message, first.promise);
      } else if (nowNanos - first.dueNanos > BREAK_NANOS) {
        channel.unsafe().close(channel.voidPromise());
      } else {
        // One check is enough for the whole queue.
        if (nowNanos >= nextCheckNanos) {
          nextCheckNanos = nowNanos + CUT_CHECK_NANOS;
          releaseIn(CUT_CHECK_NANOS);
        }
        break;
      }
    }
    channel.unsafe().flush();
  }

  private static void discard(Write write) {
    ReferenceCountUtil.release(write.message);
    if (!write.promise.isVoid()) {
      write.promise.tryFailure(new ClosedChannelException());
    }
  }

  private boolean isCut() {
    return channel.remoteAddress() instanceof InetSocketAddress to && Agent.isCut(to.getPort());
  }
}
