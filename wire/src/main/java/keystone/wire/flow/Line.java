package keystone.wire.flow;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.runtime.PacketGap;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link FlowControl}'s connection to one address, and the messages that wait for it. Any loop
 * adds messages. The flow control's own loop does the rest.
 */
final class Line implements Receiver {
  /** A batch of this size gains nothing by waiting for more. */
  static final int FULL_BATCH_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Line.class);

  /** What the connection may hold unsent. The rest waits here. */
  private static final long MAX_UNSENT_BYTES = 4 << 20;

  private static final int KEPT_BUFFER_BYTES = 64 << 10;

  private final Loop loop;
  private final PacketGap gap;
  private final Network.Link connection;

  private final Map<Integer, End> ends = new ConcurrentHashMap<>();
  private long gatheringSinceNanos;
  private boolean passedOver;

  /** Whether it is on its flow control's list of lines to look at again. */
  boolean listed;

  private volatile long unsentBytes;

  // Guarded by this.
  private final ArrayDeque<ByteWriter> full = new ArrayDeque<>(0);
  private ByteWriter gathering = new ByteWriter();
  private long fullBytes;
  private int urgent;

  /** One loop's end of a line. It is called on the flow control's loop. */
  interface End {
    void deliver(int tag, ByteReader body);

    void broke();
  }

  Line(Loop loop, Network network, Address address, PacketGap gap) {
    this.gap = gap;
    this.loop = loop;
    this.connection = network.connect(address, this);
  }

  void join(int link, End end) {
    ends.put(link, end);
  }

  void leave(int link) {
    ends.remove(link);
    loop.execute(() -> {
      if (ends.isEmpty()) {
        discard();
        connection.close();
      }
    });
  }

  synchronized void add(int link, Message message, boolean isUrgent) {
    Batch.append(gathering, link, loop.level().number(), message);
    urgent += isUrgent ? 1 : 0;
    if (gathering.size() >= FULL_BATCH_BYTES) {
      full.add(gathering);
      fullBytes += gathering.size();
      gathering = new ByteWriter();
      urgent = 0;
    }
  }

  synchronized long backlogBytes() {
    return gathering.size() + fullBytes + unsentBytes;
  }

  /**
   * Sends what there is room for, and returns how many urgent messages had gathered for its last
   * packet. If a backlog remains the caller must look again: nobody else will.
   */
  synchronized int sendIfRoom(long nowNanos, long periodNanos) {
    if (fullBytes > Peer.MAX_BACKLOG_BYTES && full.size() > 1) {
      LOG.warn("Dropping the connection to {}, which is too far behind", connection.address());
      connection.close();
      loop.execute(() -> disconnected(connection));
      discard();
    }
    while (!full.isEmpty() && connection.backlogBytes() < MAX_UNSENT_BYTES) {
      fullBytes -= full.getFirst().size();
      connection.send(new Batch(full.remove()));
    }
    if (!passedOver) {
      gatheringSinceNanos = nowNanos;
    }
    int sent = 0;
    if (gathering.size() > 0 && full.isEmpty() && hasRoom(nowNanos, periodNanos)) {
      if (periodNanos > 0 && urgent > 0) {
        connection.send(new Period(periodNanos, nowNanos));
      }
      connection.send(new Batch(gathering));
      sent = urgent;
      startBatch();
    }
    passedOver = gathering.size() > 0;
    long heldBytes = connection.backlogBytes();
    // What was sent just now leaves at the end of this turn, and is not worth another look.
    unsentBytes = heldBytes > FULL_BATCH_BYTES ? heldBytes : 0;
    return sent;
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (tag == Period.TAG) {
      gap.noteRoundTrip(loop.nowNanos() - Period.read(body).sentAtNanos());
      return;
    }
    if (tag != Reply.TAG) {
      throw new FormatException("a shared connection takes no message with the tag " + tag);
    }
    End end = ends.get(body.readVarInt());
    if (end != null) {
      end.deliver(body.readByte(), body);
    }
  }

  @Override
  public void disconnected(Peer peer) {
    discard();
    ends.values().forEach(End::broke);
  }

  /** A message that no client waits for is worth a packet of its own only to an unpaced sender. */
  private boolean hasRoom(long nowNanos, long periodNanos) {
    return connection.backlogBytes() < MAX_UNSENT_BYTES
        && (urgent > 0 || periodNanos == 0 || nowNanos - gatheringSinceNanos >= Peer.LAZY_NANOS);
  }

  private synchronized void discard() {
    full.clear();
    fullBytes = 0;
    startBatch();
  }

  /** One burst must not leave a large buffer on each of a thousand quiet lines. */
  private synchronized void startBatch() {
    if (gathering.array().length > KEPT_BUFFER_BYTES) {
      gathering = new ByteWriter();
    }
    gathering.truncate(0);
    urgent = 0;
  }
}
