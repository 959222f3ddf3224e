package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.runtime.MemoryLedger.Claim;
import keystone.runtime.MemoryLedger.Share;
import org.jspecify.annotations.Nullable;

/** Charges what one connection has not yet sent to its process's {@link MessageMemory}. */
final class Backlog {
  /** A connection may hold this much by itself, so ordinary traffic touches nothing shared. */
  private static final long FREE_BYTES = 256 << 10;

  /** A peer that stays behind for longer is a slow one, until it next catches up sooner. */
  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(500);

  private final NettyLoop loop;
  private final MessageMemory memory;
  private final Claim prompt;
  private final Claim slow;
  private long chargedBytes;
  private long sinceNanos;
  private boolean wasSlow;
  private boolean hasReplies;

  Backlog(NettyLoop loop) {
    this.loop = loop;
    memory = loop.messageMemory();
    prompt = memory.promptReplies.openTally();
    slow = memory.slowReplies.openTally();
  }

  /** Returns null if a reply fits beside so many unsent bytes without a claim. */
  @Nullable Claim claimFor(long replyBytes, long unsentBytes) {
    if (unsentBytes + replyBytes <= FREE_BYTES) {
      return null;
    }
    hasReplies = true;
    Share share = isSlow() ? memory.slowReplies : memory.promptReplies;
    return share.claim(replyBytes);
  }

  void set(long unsentBytes) {
    long bytes = unsentBytes > FREE_BYTES ? unsentBytes : 0;
    if (bytes == chargedBytes) {
      return;
    }
    if (chargedBytes == 0) {
      sinceNanos = loop.nowNanos();
    } else if (bytes == 0) {
      wasSlow = loop.nowNanos() - sinceNanos > PROMPT_NANOS;
    }
    long growth = bytes - chargedBytes;
    memory.addUnsent(growth);
    chargedBytes = bytes;
    if (hasReplies) {
      // Bytes stay in the room that let them in, and the oldest leave first.
      long promptBytes =
          growth > 0 && isSlow() ? prompt.bytes() : Math.clamp(prompt.bytes() + growth, 0, bytes);
      slow.resize(bytes - promptBytes);
      prompt.resize(promptBytes);
    }
  }

  boolean isCharged() {
    return chargedBytes > 0;
  }

  boolean isInTheWay() {
    return isCharged() && memory.isExhausted();
  }

  private boolean isSlow() {
    return wasSlow || (chargedBytes > 0 && loop.nowNanos() - sinceNanos > PROMPT_NANOS);
  }
}
