package keystone.proxy.bolt;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;
import keystone.proxy.waiting.Sweeper;
import keystone.runtime.Loop;

/**
 * Sends empty chunks to a client that is waiting for an answer. HELLO's reply tells drivers to give
 * up on a connection after so much silence, which then means that the proxy is paused or cut off.
 */
final class KeepAlive {
  private static final int CHUNKS_PER_TIMEOUT = 4;

  private final Channel channel;
  private final BooleanSupplier clientWaits;
  private final Sweeper sender;
  private boolean stopped;

  KeepAlive(Channel channel, Loop loop, int silenceSeconds, BooleanSupplier clientWaits) {
    this.channel = channel;
    this.clientWaits = clientWaits;
    this.sender =
        new Sweeper(loop, SECONDS.toNanos(silenceSeconds) / CHUNKS_PER_TIMEOUT, this::send);
  }

  /** The client has sent something. An idle connection has no timer. */
  void heard() {
    sender.ensureRunning();
  }

  /** For good, since the connection is leaving this loop. */
  void stop() {
    stopped = true;
  }

  /** The channel is only ever given whole messages, so a chunk here falls between two. */
  private boolean send() {
    boolean waits = !stopped && channel.isActive() && clientWaits.getAsBoolean();
    if (waits && channel.isWritable()) {
      channel.writeAndFlush(Unpooled.copyShort(0), channel.voidPromise());
    }
    return waits;
  }
}
