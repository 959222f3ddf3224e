package keystone.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import keystone.model.io.ByteWriter;
import keystone.node.log.PartitionLog;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.ImageChunk;
import keystone.wire.storage.ImageReply;
import keystone.wire.storage.JoinOffer;
import keystone.wire.storage.JoinReply;
import org.jspecify.annotations.Nullable;

/**
 * The primary's side of bringing one process into a partition's in-sync set (P5). It lasts for one
 * term at most.
 *
 * <p>Writes wait for the joiner only from when it has nearly caught up, answers in time and, on a
 * move, has warmed its caches (P8). Once the directory has been asked, only a change of epoch ends
 * the wait, since the request may still be granted.
 *
 * <p>A benched node joins in the same way, but gets no further than catching up until it has been
 * let back (P12). So it stays current and warm, and the appends show whether it is still slow.
 */
final class Join {
  private static final int RESEND_TICKS = 3;
  private static final int SILENT_TICKS = 30;

  /** A move outlasts a short benching of a member, which would otherwise keep restarting it. */
  private static final int SHORT_TICKS = 30;

  /** What it has not synced stays in its memory, so a benched node is sent no more than this. */
  private static final long MOST_BENCHED_LAG_NANOS = SECONDS.toNanos(1);

  private enum Phase {
    OFFERED,
    SENDING_IMAGE,
    CATCHING_UP,
    AWAITED,
    ASKED
  }

  private final Primaries node;
  private final Primary primary;
  private final int joinerNode;
  private final PeerNode peer;
  private final JoinOffer offer;
  private int reservedBytes;
  private Phase phase = Phase.OFFERED;
  private int serial;
  private byte[] image = {};
  private int imageOffset;
  private @Nullable Follower follower;
  // What the joiner must have before the phase ends.
  private long goalIndex;
  private int silentTicks;
  private int shortTicks;
  private boolean released;

  Join(Primaries node, Primary primary, int joinerNode, int attempt, boolean warm) {
    this.node = node;
    this.primary = primary;
    this.joinerNode = joinerNode;
    this.peer = node.peers().ofNode(joinerNode);
    this.offer = new JoinOffer(primary.partition(), primary.epoch(), attempt, peer.process(), warm);
    this.reservedBytes = primary.log().sizeBytes();
    peer.send(offer);
  }

  @Nullable Follower follower() {
    return follower;
  }

  /** The last record that may count as replicated, as far as the joiner goes. */
  long limitIndex() {
    return follower != null && isAwaited() ? follower.durableIndex() : Long.MAX_VALUE;
  }

  /** Whether writes go on without the joiner even once it has caught up. */
  boolean isBenched() {
    return phase != Phase.ASKED
        && node.image().node(joinerNode).isBenched()
        && !node.joins().isBlocked(primary);
  }

  int joinerNode() {
    return joinerNode;
  }

  /** Whether it is a move that has not asked, in a partition that now needs a repair more (P14). */
  boolean givesWay() {
    return offer.warm()
        && !isAwaited()
        && (shortTicks > SHORT_TICKS || node.joins().isBlocked(primary));
  }

  boolean takesMore() {
    return !peer.health().owesAnswer()
        || peer.health().delayNanos() < MOST_BENCHED_LAG_NANOS
        || !isBenched();
  }

  /** A benched node must not hold up flushes. If it misses records, its join starts again. */
  boolean needs(long index) {
    boolean lacks =
        follower != null
            ? follower.durableIndex() < index
            : phase == Phase.SENDING_IMAGE && goalIndex < index;
    return lacks && !isBenched();
  }

  /** Whether it goes on under the primary's new placement, of the same term (P14). */
  boolean outlivesEpoch() {
    return phase != Phase.OFFERED
        && phase != Phase.ASKED
        && primary.placement().targets().contains(joinerNode);
  }

  /** Gives up its share of the bounds on joins, if it still has it. */
  void release() {
    if (!released) {
      released = true;
      node.joins().release(1, reservedBytes);
      reservedBytes = 0;
    }
  }

  private void releaseBytes() {
    if (reservedBytes > 0) {
      node.joins().release(0, reservedBytes);
      reservedBytes = 0;
    }
  }

  void heard(JoinReply reply) {
    if (phase != Phase.OFFERED || !answers(reply.epoch(), reply.attempt())) {
      return;
    }
    serial = reply.serial();
    silentTicks = 0;
    PartitionLog log = primary.log();
    if (log.has(reply.lastIndex(), reply.lastTerm())) {
      catchUpFrom(reply.lastIndex());
      return;
    }
    ByteWriter out = new ByteWriter(log.sizeBytes() + 64);
    log.writeImage(out);
    image = out.toArray();
    goalIndex = log.lastIndex();
    phase = Phase.SENDING_IMAGE;
    sendChunk();
  }

  void heard(ImageReply reply) {
    if (phase != Phase.SENDING_IMAGE || !answers(reply.epoch(), reply.attempt())) {
      return;
    }
    if (reply.replaying()) {
      silentTicks = 0;
      return;
    }
    if (reply.receivedBytes() <= imageOffset) {
      return;
    }
    imageOffset = reply.receivedBytes();
    silentTicks = 0;
    if (imageOffset < image.length) {
      sendChunk();
    } else {
      image = new byte[0];
      catchUpFrom(goalIndex);
    }
  }

  /**
   * Moves on, after the joiner's answer. Only one of the current epoch shows that it still holds
   * the copy, and will not drop it under a placement that the primary has passed (P6, P14).
   */
  void progress(AppendReply.Entry reply) {
    if (follower == null || phase == Phase.ASKED || reply.epoch() != primary.epoch()) {
      return;
    }
    silentTicks = 0;
    if (follower.durableIndex() < goalIndex) {
      return;
    }
    if (isBenched()) {
      phase = Phase.CATCHING_UP;
      release();
      return;
    }
    if (follower.isCold()) {
      // Warming may take minutes, and the log has been sent.
      releaseBytes();
    }
    boolean wouldDelayWrites = peer.health().isLate() && !node.joins().isBlocked(primary);
    if (phase == Phase.CATCHING_UP && !follower.isCold() && !wouldDelayWrites) {
      phase = Phase.AWAITED;
      goalIndex = primary.log().lastIndex();
    }
    if (phase == Phase.AWAITED && follower.durableIndex() >= goalIndex) {
      phase = Phase.ASKED;
      ask(follower);
    }
  }

  void tick() {
    Placement placement = primary.placement();
    shortTicks =
        node.image().liveCopies(placement) < placement.targets().size() ? shortTicks + 1 : 0;
    if (isBenched()) {
      peer.probe();
      silentTicks = follower == null ? silentTicks : 0;
    } else if (follower != null && phase != Phase.ASKED) {
      follower.probe();
    }
    boolean resend = ++silentTicks % RESEND_TICKS == 0;
    if (follower != null && follower.tick(primary.copy())) {
      primary.queue(true);
    }
    if (phase != Phase.ASKED && isHopeless()) {
      primary.endJoin();
    } else if (resend && phase == Phase.OFFERED) {
      // Offers are not timed, so only a probe can show that the node cannot be reached.
      peer.probe();
      peer.send(offer);
    } else if (resend && phase == Phase.SENDING_IMAGE && !peer.isCongested()) {
      sendChunk();
    } else if (resend && phase == Phase.ASKED && follower != null) {
      ask(follower);
    }
  }

  private boolean isHopeless() {
    boolean gone =
        !node.image().isAlive(id()) || !primary.placement().targets().contains(joinerNode);
    int quietTicks = Math.max(silentTicks, follower == null ? 0 : follower.stalledTicks());
    return gone || (isAwaited() ? node.removals().isStall(quietTicks) : quietTicks > SILENT_TICKS);
  }

  private boolean isAwaited() {
    return phase == Phase.AWAITED || phase == Phase.ASKED;
  }

  private boolean answers(long epoch, int attempt) {
    return epoch == offer.epoch() && attempt == offer.attempt();
  }

  private CopyId id() {
    return new CopyId(joinerNode, peer.incarnation(), serial);
  }

  private void sendChunk() {
    int end = (int) Math.min(image.length, (long) imageOffset + node.transferBytes());
    peer.send(
        new ImageChunk(
            offer.partition(),
            offer.epoch(),
            offer.attempt(),
            offer.process(),
            image.length,
            imageOffset,
            Arrays.copyOfRange(image, imageOffset, end)));
  }

  private void catchUpFrom(long index) {
    follower = new Follower(id(), index);
    goalIndex = primary.log().lastIndex();
    phase = Phase.CATCHING_UP;
    primary.queue(true);
  }

  private void ask(Follower joiner) {
    node.agent()
        .send(new PartitionRequest.AddCopy(offer.partition(), primary.epoch(), joiner.id()));
  }
}
