package keystone.wire.netty;

import java.util.concurrent.atomic.AtomicLong;
import keystone.runtime.MemoryLedger;
import keystone.runtime.MemoryLedger.Share;
import keystone.wire.Peer;

/**
 * The memory that all of a process's connections share. A message that arrives is on the heap. One
 * that is sent is there until the end of its turn, and then in direct memory. Thread-safe.
 */
public final class MessageMemory {
  /** For a process that has no plan of its own for its heap. */
  static final MessageMemory USUAL =
      new MessageMemory(
          Runtime.getRuntime().maxMemory() / 16, Runtime.getRuntime().maxMemory() / 16);

  final Share arriving;

  /** Peers that take their replies slowly have half of the room, and hold up only each other. */
  final Share promptReplies;

  final Share slowReplies;

  private final AtomicLong unsentBytes = new AtomicLong();
  private final long mostUnsentBytes;

  /** The JVM allows as much direct memory as heap, and ends the process beyond that. */
  public MessageMemory(long arrivingBytes, long replyBytes) {
    this(
        arrivingBytes,
        replyBytes,
        Math.max(Peer.MAX_BACKLOG_BYTES, Runtime.getRuntime().maxMemory() / 2));
  }

  MessageMemory(long arrivingBytes, long replyBytes, long mostUnsentBytes) {
    this.mostUnsentBytes = mostUnsentBytes;
    arriving = new MemoryLedger(arrivingBytes).newShare(0);
    promptReplies = new MemoryLedger(replyBytes / 2).newShare(0);
    slowReplies = new MemoryLedger(replyBytes / 2).newShare(0);
  }

  void addUnsent(long bytes) {
    unsentBytes.addAndGet(bytes);
  }

  /** Whether the connections that are behind must be dropped, to keep the process alive. */
  boolean isExhausted() {
    return unsentBytes.get() > mostUnsentBytes;
  }
}
