package keystone.node.primary;

import java.util.ArrayList;
import java.util.List;
import keystone.runtime.Loop;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.health.PeerHealth;
import keystone.wire.storage.Append;
import keystone.wire.storage.AppendReply;

/**
 * Another storage process, as this node's primaries see it: the batch that is gathering for it, its
 * health, and what it last said about its memory.
 */
final class PeerNode {
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  private final Loop loop;
  private final Network.Link link;
  private final PeerHealth health;
  private final int incarnation;
  private final long process;
  private final List<Append.Entry> batch = new ArrayList<>();
  private long batchBytes;
  private boolean urgent;
  private long lastNumber;
  private boolean inTouch;
  private boolean probeWanted;
  private boolean timedSincePoll;
  private int flushAboveBytes = AppendReply.NO_PRESSURE;
  private boolean full;

  PeerNode(Loop loop, Network.Link link, PeerHealth health, int incarnation, long process) {
    this.loop = loop;
    this.link = link;
    this.incarnation = incarnation;
    this.process = process;
    this.health = health;
  }

  int incarnation() {
    return incarnation;
  }

  long process() {
    return process;
  }

  PeerHealth health() {
    return health;
  }

  /** It is not timed until it next answers. */
  void presumeDead() {
    inTouch = false;
    health.broke();
  }

  int flushAboveBytes() {
    return flushAboveBytes;
  }

  boolean isFull() {
    return full;
  }

  boolean isCongested() {
    return link.backlogBytes() > MAX_BACKLOG_BYTES;
  }

  void send(Message message) {
    link.send(message);
  }

  void add(Append.Entry entry, boolean isUrgent) {
    batch.add(entry);
    batchBytes += entry.length();
    urgent |= isUrgent;
    if (batchBytes >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Returns whether there was one. */
  boolean sendBatchIfAny() {
    boolean any = !batch.isEmpty();
    if (any) {
      sendBatch();
    }
    return any;
  }

  /** Has the next poll ask for an answer, unless writes do by then. */
  void probe() {
    probeWanted = true;
  }

  /** Asks for an answer if one is owed or wanted, or if the last may be keeping writes out. */
  void poll() {
    urgent = probeWanted && !timedSincePoll;
    boolean pressed = flushAboveBytes != AppendReply.NO_PRESSURE || full;
    if ((urgent || pressed || health.owesAnswer()) && !isCongested()) {
      sendBatch();
    }
    urgent = false;
    probeWanted = false;
    timedSincePoll = false;
  }

  void heard(AppendReply reply) {
    inTouch = true;
    health.answered(reply.number(), loop.nowNanos());
    flushAboveBytes = reply.flushAboveBytes();
    full = reply.full();
  }

  void close() {
    link.close();
  }

  private void sendBatch() {
    link.send(new Append(process, ++lastNumber, urgent, batch));
    // Any other batch waits for a sync that something else starts. And a first one may wait for a
    // connection, or be ignored by a process that has yet to hear of its partitions.
    if (urgent && inTouch) {
      health.sent(lastNumber, loop.nowNanos());
      timedSincePoll = true;
    }
    batch.clear();
    batchBytes = 0;
    urgent = false;
  }
}
