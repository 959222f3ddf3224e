package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import keystone.runtime.Loop;
import keystone.runtime.MemoryLedger.Claim;
import org.jspecify.annotations.Nullable;

/**
 * One large message's claim on its process's {@link MessageMemory}. Until that is granted, the rest
 * of the message stays with its sender. A sender that stops halfway is hung up on, if others wait
 * for its room.
 */
final class Arrival implements AutoCloseable {
  private static final long LOOK_NANOS = SECONDS.toNanos(1);

  /** One look may come straight after a pause of this process. */
  private static final int IDLE_LOOKS = 2;

  private final NettyLoop loop;
  private final Channel channel;
  private final Claim claim;
  private Loop.@Nullable Timer nextLook;
  private int idleLooks;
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
      nextLook = loop.schedule(LOOK_NANOS, this::look);
    }
  }

  void noteProgress() {
    idleLooks = 0;
  }

  private void look() {
    if (++idleLooks > IDLE_LOOKS && claim.keepsOthersWaiting()) {
      channel.close();
    } else {
      nextLook = loop.schedule(LOOK_NANOS, this::look);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    claim.close();
    if (nextLook == null) {
      channel.config().setAutoRead(true);
    } else {
      nextLook.cancel();
    }
  }
}
