package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import keystone.runtime.Loop;
import keystone.runtime.MemoryLedger.Claim;
import org.jspecify.annotations.Nullable;

/**
 * One large message's claim on its process's {@link MessageMemory}. Until that is granted, the rest
 * of the message stays with its sender.
 */
final class Arrival implements AutoCloseable {
  /** A paused or distant sender must not keep all others out. Its message may still go on. */
  private static final long TURN_NANOS = SECONDS.toNanos(1);

  private final NettyLoop loop;
  private final Channel channel;
  private final Claim claim;
  private Loop.@Nullable Timer endOfTurn;
  private boolean isClosed;

  Arrival(NettyLoop loop, Channel channel, int messageBytes) {
    this.loop = loop;
    this.channel = channel;
    claim = loop.messageMemory().arriving.claim(messageBytes);
    if (claim.isWaiting()) {
      channel.config().setAutoRead(false);
      var _ = claim.settled().thenRunAsync(this::begin, loop);
    } else {
      begin();
    }
  }

  private void begin() {
    if (!isClosed) {
      channel.config().setAutoRead(true);
      endOfTurn = loop.schedule(TURN_NANOS, claim::close);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    claim.close();
    if (endOfTurn == null) {
      channel.config().setAutoRead(true);
    } else {
      endOfTurn.cancel();
    }
  }
}
