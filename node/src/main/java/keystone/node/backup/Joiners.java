package keystone.node.backup;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.node.log.PartitionLog;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.replica.WarmthWait;
import keystone.wire.Peer;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import keystone.wire.storage.ImageChunk;
import keystone.wire.storage.ImageReply;
import keystone.wire.storage.JoinOffer;
import keystone.wire.storage.JoinReply;
import org.jspecify.annotations.Nullable;

/**
 * The newcomer's side of joins (P5, P6). An image gathers in memory, is replayed between the loop's
 * other work, and replaces the old copy in one entry of the write-ahead log, so a partial copy
 * never exists. Call it on the node's loop only.
 */
public final class Joiners {
  private static final long WARMTH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long PROGRESS_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** About a millisecond of work. */
  private static final int REPLAY_STEP_BYTES = 64 << 10;

  private final NodeParts node;
  private final IntConsumer leaveOffice;
  private final BooleanSupplier bucketOutOfReach;
  private final BooleanSupplier nodeIsWarming;
  private final Int2ObjectMap<Attempt> attempts = new Int2ObjectOpenHashMap<>();
  private final BitSet toLead = new BitSet();
  private long[] seenEpochs = {};

  /** The latest offer for a partition, kept while its join may go on. */
  private static final class Attempt {
    final JoinOffer offer;
    final JoinReply reply;
    @Nullable ByteWriter image;
    int receivedBytes;
    boolean answerable;
    boolean replaying;
    long reportedAtNanos;
    boolean warmingStarted;
    boolean warm;

    Attempt(JoinOffer offer, JoinReply reply) {
      this.offer = offer;
      this.reply = reply;
      this.warm = !offer.warm();
    }
  }

  /**
   * @param leaveOffice is told of a partition in which another primary has shown a later epoch
   * @param nodeIsWarming whether proxies are being told to pass this whole node over
   */
  public Joiners(
      NodeParts node,
      IntConsumer leaveOffice,
      BooleanSupplier bucketOutOfReach,
      BooleanSupplier nodeIsWarming) {
    this.nodeIsWarming = nodeIsWarming;
    this.bucketOutOfReach = bucketOutOfReach;
    this.node = node;
    this.leaveOffice = leaveOffice;
  }

  /** Only a later offer than all before it takes a new copy id: an earlier one's may be in use. */
  public void offer(Peer from, JoinOffer offer) {
    Replica replica = node.replicas().find(offer.partition());
    if (replica == null
        || offer.process() != node.replicas().process()
        || offer.epoch() < Math.max(replica.promisedEpoch(), seenEpochs[offer.partition()])) {
      return;
    }
    Attempt latest = attempts.get(offer.partition());
    if (latest == null
        || offer.epoch() > latest.offer.epoch()
        || offer.attempt() > latest.offer.attempt()) {
      Attempt next = begin(replica, offer);
      next.answerable = latest == null;
      if (latest != null) {
        // Each attempt may add an image to the log's buffer, so a stalled disk must allow only one.
        node.wal()
            .whenDurable(() -> {
              next.answerable = true;
              from.send(next.reply);
            });
        node.wal().syncSoon();
        return;
      }
      latest = next;
    }
    if (latest.offer.equals(offer) && latest.answerable) {
      from.send(latest.reply);
    }
  }

  public void chunk(Peer from, ImageChunk chunk) {
    Attempt attempt = attempts.get(chunk.partition());
    if (attempt == null
        || chunk.process() != attempt.offer.process()
        || chunk.epoch() != attempt.offer.epoch()
        || chunk.attempt() != attempt.offer.attempt()) {
      return;
    }
    Replica replica = node.replicas().get(chunk.partition());
    if (chunk.epoch() < replica.promisedEpoch() || attempt.replaying) {
      return;
    }
    if (chunk.offset() != attempt.receivedBytes) {
      acknowledge(from, attempt);
      return;
    }
    ByteWriter image = attempt.image == null ? new ByteWriter(chunk.bytes().length) : attempt.image;
    image.writeRaw(chunk.bytes(), 0, chunk.bytes().length);
    attempt.receivedBytes = image.size();
    attempt.replaying = image.size() >= chunk.totalBytes();
    attempt.image = attempt.replaying ? null : image;
    if (attempt.replaying) {
      attempt.reportedAtNanos = node.loop().nowNanos();
      PartitionLog log = PartitionLog.readImage(new ByteReader(image.array(), 0, image.size()));
      replay(from, attempt, replica, replica.newCopy(log));
    } else {
      acknowledge(from, attempt);
    }
  }

  /**
   * Refuses offers of an earlier epoch than a placement's from now on. A join that began in one
   * goes on while its term lasts, and this node is wanted but not yet in the set (P14).
   */
  public void placementSeen(Placement placement, int self) {
    if (seenEpochs.length == 0) {
      seenEpochs = new long[node.replicas().count()];
    }
    seenEpochs[placement.partition()] = placement.epoch();
    toLead.set(placement.partition(), placement.targets().getFirst() == self);
    Attempt attempt = attempts.get(placement.partition());
    if (attempt == null || attempt.offer.epoch() >= placement.epoch()) {
      return;
    }
    CopyId member = placement.copyOn(self);
    if (attempt.offer.epoch() < placement.term()
        || !placement.targets().contains(self)
        || (member != null && member.serial() == attempt.reply.serial())) {
      attempts.remove(placement.partition());
    }
  }

  /**
   * Switches a joiner to its newest replicated manifest at once (P5). Nobody reads it yet, and the
   * objects of the one that it came with may have been deleted long ago.
   */
  void installIfJoining(Replica replica) {
    if (!attempts.isEmpty() && attempts.containsKey(replica.partition())) {
      Copy.LoggedManifest manifest = replica.heldCopy().installable();
      if (manifest != null) {
        replica.install(manifest);
      }
    }
  }

  /** Whether a move should wait. The first call, which follows an append, starts the wait. */
  boolean isWarming(int partition) {
    Attempt attempt = attempts.isEmpty() ? null : attempts.get(partition);
    if (attempt == null || attempt.warm) {
      return false;
    }
    if (!attempt.warmingStarted) {
      attempt.warmingStarted = true;
      awaitWarmth(
          attempt,
          new WarmthWait(
              node,
              node.replicas().get(partition),
              () -> toLead.get(partition) && bucketOutOfReach.getAsBoolean()));
    }
    return !attempt.warm;
  }

  private void awaitWarmth(Attempt attempt, WarmthWait wait) {
    // The reads of a primary that is passed over would go to standbys, which are cold.
    boolean isPassedOver = toLead.get(attempt.offer.partition()) && nodeIsWarming.getAsBoolean();
    attempt.warm = wait.isOver() && !isPassedOver;
    if (!attempt.warm && attempt.equals(attempts.get(attempt.offer.partition()))) {
      node.loop().schedule(WARMTH_POLL_NANOS, () -> awaitWarmth(attempt, wait));
    }
  }

  private Attempt begin(Replica replica, JoinOffer offer) {
    leaveOffice.accept(offer.partition());
    replica.promise(offer.epoch());
    replica.takeNewSerial();
    node.wal().syncLater();
    Copy old = replica.copy();
    Attempt attempt =
        new Attempt(
            offer,
            new JoinReply(
                offer.partition(),
                offer.epoch(),
                offer.attempt(),
                replica.serial(),
                old == null ? 0 : old.log().lastTerm(),
                old == null ? JoinReply.NO_COPY : old.log().lastIndex()));
    attempts.put(offer.partition(), attempt);
    return attempt;
  }

  /** The old copy stays if it is ahead of the image, or if the join has ended meanwhile. */
  private void replay(Peer primary, Attempt attempt, Replica replica, Copy next) {
    Copy old = replica.copy();
    if (!attempt.equals(attempts.get(replica.partition()))
        || attempt.offer.epoch() < replica.promisedEpoch()
        || attempt.reply.serial() != replica.serial()
        || (old != null && old.log().isAheadOf(next.log()))) {
      next.data().close();
      attempt.replaying = false;
      attempt.receivedBytes = 0;
    } else if (next.catchUp(REPLAY_STEP_BYTES)) {
      replica.adopt(next);
      node.wal().syncLater();
      attempt.replaying = false;
      acknowledge(primary, attempt);
    } else {
      if (node.loop().nowNanos() - attempt.reportedAtNanos >= PROGRESS_GAP_NANOS) {
        attempt.reportedAtNanos = node.loop().nowNanos();
        acknowledge(primary, attempt);
      }
      node.loop().schedule(0, () -> replay(primary, attempt, replica, next));
    }
  }

  private static void acknowledge(Peer primary, Attempt attempt) {
    JoinOffer offer = attempt.offer;
    primary.send(
        new ImageReply(
            offer.partition(),
            offer.epoch(),
            offer.attempt(),
            attempt.receivedBytes,
            attempt.replaying));
  }
}
