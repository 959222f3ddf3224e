package keystone.node.primary;

import keystone.model.io.ByteReader;
import keystone.node.log.PartitionLog;
import keystone.node.replica.Copy;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.Append;
import keystone.wire.storage.AppendReply;

/**
 * How much of a partition's log one other replica has been sent, and has made durable. Records are
 * sent once, without waiting for answers. If answers stop, an empty append finds out whether it was
 * records or answers that were lost.
 */
final class Follower {
  private final CopyId id;
  private long sentIndex;
  private long durableIndex = -1;
  private long toldReplicatedIndex;
  private boolean probeDue = true;
  private boolean cold;
  private int stalledTicks;

  /** Whether it is in line for its node's next batch. */
  boolean linedUp;

  /** Starts by guessing that the replica has the log through an index. */
  Follower(CopyId id, long guessedIndex) {
    this.id = id;
    this.sentIndex = guessedIndex;
  }

  CopyId id() {
    return id;
  }

  /** The last record that it has acknowledged in this term, or -1. */
  long durableIndex() {
    return durableIndex;
  }

  long sentIndex() {
    return sentIndex;
  }

  boolean isCold() {
    return cold;
  }

  /** For how many ticks it has owed an acknowledgement, and given none. */
  int stalledTicks() {
    return stalledTicks;
  }

  boolean hasUnsent(PartitionLog log) {
    return probeDue || sentIndex < log.lastIndex();
  }

  void probe() {
    probeDue = true;
  }

  Append.Entry nextEntry(int partition, long epoch, Copy copy, int boundBytes) {
    PartitionLog log = copy.log();
    // What is sealed was replicated, so it is there even if no answer has said so.
    long previous = Math.max(sentIndex, log.baseIndex());
    sentIndex = log.lastIndexWithin(previous, boundBytes);
    probeDue = false;
    ByteReader records = log.encodedAfter(previous, sentIndex);
    return new Append.Entry(
        partition,
        epoch,
        id.serial(),
        previous,
        log.termAt(previous),
        copy.replicatedIndex(),
        records.array(),
        records.position(),
        records.remaining());
  }

  void heard(AppendReply.Entry reply) {
    if (reply.status() == AppendReply.Status.MISSING) {
      sentIndex = Math.min(sentIndex, Math.max(durableIndex, reply.index()));
      return;
    }
    cold = reply.status() == AppendReply.Status.MATCHED_COLD;
    toldReplicatedIndex = Math.max(toldReplicatedIndex, reply.replicatedIndex());
    if (reply.index() > durableIndex || cold) {
      durableIndex = Math.max(durableIndex, reply.index());
      sentIndex = Math.max(sentIndex, durableIndex);
      stalledTicks = 0;
    }
  }

  /**
   * Returns whether to send to it again. It must also learn that a manifest is replicated, even if
   * no write follows, or it would go on reading objects that are to be deleted.
   */
  boolean tick(Copy copy) {
    boolean behind = durableIndex < copy.log().lastIndex();
    stalledTicks = behind ? stalledTicks + 1 : 0;
    probeDue |= stalledTicks > 1 || cold || lacksWordOfManifest(copy);
    return probeDue;
  }

  /** Whether a tick would do nothing. */
  boolean isAtRest(Copy copy) {
    return durableIndex >= copy.log().lastIndex()
        && stalledTicks == 0
        && !probeDue
        && !cold
        && !lacksWordOfManifest(copy);
  }

  private boolean lacksWordOfManifest(Copy copy) {
    return toldReplicatedIndex < Math.min(copy.replicatedIndex(), copy.latestManifestIndex());
  }
}
