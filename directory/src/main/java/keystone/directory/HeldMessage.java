package keystone.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of a message, which gives it to its receiver when it is run. */
record HeldMessage(Receiver receiver, Peer from, int tag, ByteReader body) implements Runnable {
  /** The most that one queue of them holds, which is seconds of a thousand nodes' heartbeats. */
  static final long MAX_QUEUED_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HeldMessage.class);
  private static final long OVERHEAD_BYTES = 128;

  HeldMessage {
    body = body.copyOfRest();
  }

  /** About how much of the heap it takes to hold a message. */
  static long weight(ByteReader body) {
    return (long) OVERHEAD_BYTES + body.remaining();
  }

  @Override
  public void run() {
    try {
      receiver.receive(from, tag, body);
    } catch (FormatException e) {
      LOG.warn("Ignoring a message: {}", e.getMessage());
    }
  }
}
