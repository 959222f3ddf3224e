package keystone.wire;

import keystone.model.io.ByteReader;

/** Takes the messages of a connection, on its loop. */
public interface Receiver {
  /** Handles one message. The body's bytes are valid only during the call. */
  void receive(Peer from, int tag, ByteReader body);

  /** More of a large message has come, and not yet all. Any others wait behind it. */
  default void arriving(Peer from) {}

  /**
   * A hint that a connection broke or was refused, so messages may have been lost. It comes at once
   * when a process dies, but not when it is paused or cut off, so timers are still needed.
   */
  default void disconnected(Peer peer) {}
}
