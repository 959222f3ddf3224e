package keystone.node.primary;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keystone.runtime.Alarm;
import keystone.runtime.Loop;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.directory.LogPosition;
import keystone.wire.health.PeerHealth;
import keystone.wire.storage.Append;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.Room;

/**
 * Another storage process, as this node's primaries see it: the partitions that wait to send to it,
 * its health, and what it last said about its memory.
 */
final class PeerNode {
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  /** A process that leaves its first batches unanswered for this many polls is timed even so. */
  private static final int FIRST_ANSWER_POLLS = 20;

  /** Less than a join waits for an answer, so that one which has failed so is not begun again. */
  private static final int SILENT_POLLS = 20;

  private final Loop loop;
  private final Network.Link link;
  private final PeerHealth health;
  private final int incarnation;
  private final long process;
  private final Runnable onWaiting;
  private final Alarm nextRound;
  private final ArrayDeque<Turn> line = new ArrayDeque<>();
  private final List<Append.Entry> batch = new ArrayList<>();

  /** Whether to send a batch even if it is empty. */
  private boolean wanted;

  private boolean urgent;
  private int urgentTurns;
  private long lastNumber;

  // The unanswered batch for which the next one waits, or 0, and for how long at most (P19).
  private long awaitedNumber;
  private long awaitedUntilNanos;

  private long logEnd;
  private boolean inTouch;
  private int pollsSinceFirstBatch = -1;
  private int unansweredPolls;
  private boolean probeWanted;
  private boolean timedSincePoll;
  private int flushAboveBytes = AppendReply.NO_PRESSURE;
  private Room room = Room.UNKNOWN;
  private long wantedBytes;

  private record Turn(Primary primary, Follower follower) {}

  PeerNode(
      Loop loop,
      Network.Link link,
      PeerHealth health,
      int incarnation,
      long process,
      Runnable onWaiting,
      Alarm nextRound) {
    this.nextRound = nextRound;
    this.onWaiting = onWaiting;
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

  /** As far as its answers have shown. */
  LogPosition logPosition() {
    return new LogPosition(incarnation, logEnd);
  }

  PeerHealth health() {
    return health;
  }

  /** It is not timed until it next answers, or has had long enough to. */
  void presumeDead() {
    inTouch = false;
    pollsSinceFirstBatch = -1;
    unansweredPolls = 0;
    health.broke();
  }

  int flushAboveBytes() {
    return flushAboveBytes;
  }

  Room room() {
    return room;
  }

  /** Has the next batch ask the node to flush, and so draws a fresh answer about its room. */
  void wantRoom(long bytes) {
    wantedBytes = Math.max(wantedBytes, bytes);
  }

  /** Whether it has long owed an answer, and given none. */
  boolean isSilent() {
    return unansweredPolls > SILENT_POLLS;
  }

  boolean isCongested() {
    return link.backlogBytes() > MAX_BACKLOG_BYTES;
  }

  void send(Message message) {
    link.send(message);
  }

  void lineUp(Primary primary, Follower follower, boolean isUrgent) {
    urgent |= isUrgent;
    urgentTurns += isUrgent ? 1 : 0;
    if (!follower.linedUp) {
      follower.linedUp = true;
      line.add(new Turn(primary, follower));
      onWaiting.run();
    }
  }

  boolean hasWaiting() {
    return wanted || !line.isEmpty();
  }

  /**
   * Sends all that waits, unless the link is congested or it is held for a moment. Returns whether
   * a client waits for what leaves now or after that moment.
   */
  boolean sendIfRoom() {
    if (!hasWaiting() || isCongested()) {
      return false;
    }
    if (awaitedNumber != 0 && !wanted && loop.nowNanos() - awaitedUntilNanos < 0) {
      nextRound.setNoLaterThan(awaitedUntilNanos);
      return urgent;
    }
    boolean wasUrgent = urgent;
    do {
      sendBatch();
    } while (!line.isEmpty() && !isCongested());
    urgent &= hasWaiting();
    // A paced peer syncs once in a period, and answers just after. More batches would only cost
    // packets, unless prepares are too few to share one.
    awaitedNumber = urgentTurns > 1 ? lastNumber : 0;
    awaitedUntilNanos = loop.nowNanos() + loop.pacer().periodNanos();
    urgentTurns = 0;
    return wasUrgent;
  }

  /** TCP repairs a loss quickly only if another packet follows, in either direction. */
  void probeNow() {
    wanted = true;
    urgent = true;
    onWaiting.run();
  }

  /** Has the next poll ask for an answer, unless writes do by then. */
  void probe() {
    probeWanted = true;
  }

  /** Asks for an answer if one is owed or wanted, or if the last may be keeping writes out. */
  void poll() {
    boolean asked = inTouch ? health.owesAnswer() : pollsSinceFirstBatch >= 0;
    unansweredPolls += asked && !isSilent() ? 1 : 0;
    probeWanted |= isSilent();
    if (!inTouch && pollsSinceFirstBatch >= 0) {
      inTouch = ++pollsSinceFirstBatch > FIRST_ANSWER_POLLS;
      probeWanted = true;
    }
    boolean timed = probeWanted && !timedSincePoll;
    boolean pressed = flushAboveBytes != AppendReply.NO_PRESSURE || wantedBytes > 0;
    urgent |= timed;
    wanted |= timed || pressed || health.owesAnswer();
    probeWanted = false;
    timedSincePoll = false;
    if (wanted) {
      onWaiting.run();
    }
  }

  void heard(AppendReply reply) {
    inTouch = true;
    awaitedNumber = reply.number() >= awaitedNumber ? 0 : awaitedNumber;
    unansweredPolls = 0;
    health.answered(reply.number(), loop.nowNanos());
    flushAboveBytes = reply.flushAboveBytes();
    room = reply.room();
    logEnd = Math.max(logEnd, reply.logEnd());
  }

  void close() {
    link.close();
  }

  private void sendBatch() {
    for (long bytes = 0; bytes < MAX_BATCH_BYTES && !line.isEmpty(); ) {
      Turn turn = line.remove();
      turn.follower.linedUp = false;
      Append.Entry entry = turn.primary.nextEntry(turn.follower);
      if (entry != null) {
        batch.add(entry);
        bytes += entry.length();
      }
    }
    Append append = new Append(process, ++lastNumber, urgent, wantedBytes, batch);
    if (urgent || wanted) {
      link.send(append);
    } else {
      link.sendLazily(append);
    }
    // Any other batch waits for a sync that something else starts. And a first one may wait for a
    // connection, or be ignored by a process that has yet to hear of its partitions.
    if (urgent && inTouch) {
      health.sent(lastNumber, loop.nowNanos());
      timedSincePoll = true;
    }
    if (urgent && !inTouch) {
      pollsSinceFirstBatch = Math.max(0, pollsSinceFirstBatch);
    }
    batch.clear();
    wantedBytes = 0;
    wanted = false;
  }
}
