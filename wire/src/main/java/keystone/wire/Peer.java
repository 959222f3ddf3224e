package keystone.wire;

import keystone.runtime.MemoryLedger.Claim;
import org.jspecify.annotations.Nullable;

/** The other end of a conversation. Use it only on the loop that it came from. */
public interface Peer {
  /** The longest that a lazy message waits. */
  long LAZY_NANOS = 20_000_000;

  /** A connection with more than this unsent is dropped. */
  long MAX_BACKLOG_BYTES = 128L << 20;

  /**
   * Encodes the message now, and sends it at the end of the loop's turn with all the others.
   *
   * <p>Delivery is best effort: any message may be lost, and protocols must also survive duplicates
   * and reordering. Messages to a peer that has stopped reading are dropped beyond a bound.
   */
  void send(Message message);

  /**
   * The same, for a message that no client waits for. It leaves with the next one that is sent, or
   * after a while.
   */
  default void sendLazily(Message message) {
    send(message);
  }

  /** Bytes that were sent but have not yet left this process, for pacing bulk transfers. */
  long backlogBytes();

  /**
   * Whether an earlier large answer is still on its way. The peer does not know, and asks for it
   * again and again, until the copies would break the connection.
   */
  default boolean isStillSending() {
    return backlogBytes() > 256 << 10;
  }

  /**
   * Claims room among all the replies that this process has yet to send, or returns null if one of
   * this size needs none. Send it once the claim is granted, and close the claim in any case.
   */
  default @Nullable Claim claimRoomFor(long replyBytes) {
    return null;
  }

  /** Asks the system, so it is not for a hot path. Unlike the rest, any thread may call it. */
  default Packets packets() {
    return Packets.NONE;
  }
}
