package keystone.node.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import keystone.directory.client.NodeAgent;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.node.log.LogEntries;
import keystone.node.log.PartitionLog;
import keystone.node.log.Records;
import keystone.store.partition.Partition;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in one partition: its promise, its copy id's serial, and its copy if it has a
 * whole one. Every change goes to the write-ahead log from here; callers wait for the sync before
 * they tell anyone. Call it on the node's loop, unless a method says otherwise.
 */
public final class Replica {
  /** A backup defers no more of its log than this, which takes about 0.1 ms to apply (P18). */
  private static final int MAX_DEFERRED_BYTES = 4 << 10;

  private final Replicas node;
  private final int partition;
  private long promisedEpoch;
  private int serial;
  private int lastSerial;
  private @Nullable Copy copy;
  private long imageFile;
  // These repeat what the copy knows, so that a tick touches only this object for each partition.
  private long memoryBytes;
  private long swappedBytes;
  private int logBytes;
  private int flushableBytes;
  private boolean hasUninstalled;
  private boolean led;
  // A backup decides afresh for each stretch of its log whether to defer.
  private int stretchBytes;
  private boolean readInLastStretch;
  private int reads;
  private volatile boolean readsAnnounced;
  private volatile @Nullable Served served;

  /** Read as one, so that a serial is never paired with another copy's data (R2). */
  public static final class Served {
    private final int serial;
    private final Partition data;
    private volatile boolean behind;
    private volatile boolean readInStretch;

    private Served(int serial, Partition data) {
      this.serial = serial;
      this.data = data;
    }

    public Partition data() {
      return data;
    }

    /** If so, a read that has just come must wait for a {@link Replica#catchUp} (P18). */
    public boolean isBehind() {
      return behind;
    }

    /** A store would take the object out of the readers' caches, even if it changed nothing. */
    private void setBehind(boolean isBehind) {
      if (behind != isBehind) {
        behind = isBehind;
      }
    }
  }

  Replica(Replicas node, int partition) {
    this.node = node;
    this.partition = partition;
  }

  /** The copy with this serial, if that is the one held now. Any thread may call. */
  public @Nullable Served forRead(int askedSerial) {
    Served current = served;
    if (current == null || current.serial != askedSerial) {
      return null;
    }
    if (!current.readInStretch) {
      current.readInStretch = true;
    }
    return current;
  }

  /** The data of the copy with this serial, with its whole log applied, if that is held now. */
  public @Nullable Partition served(int askedSerial) {
    if (copy == null || serial != askedSerial) {
      return null;
    }
    catchUp();
    return copy.data();
  }

  /** Applies any records that have been deferred (P18). */
  public void catchUp() {
    Served current = served;
    if (current != null && current.behind) {
      apply(current);
    }
  }

  /** The copy's data, if the placement has it in its in-sync set. */
  public @Nullable Partition inSync(Placement placement, NodeAgent agent) {
    CopyId id = placement.copyOn(agent.node());
    return id == null || id.incarnation() != agent.incarnation() ? null : served(id.serial());
  }

  /** Any thread may call. The count is only an estimate, so a lost update does no harm. */
  public void countReads(int count) {
    reads += count;
    announceReads();
  }

  public boolean hasReads() {
    return reads != 0;
  }

  /** Returns the reads counted since the last call. */
  public int takeReadCount() {
    int count = reads;
    reads = 0;
    return count;
  }

  public int partition() {
    return partition;
  }

  public long promisedEpoch() {
    return promisedEpoch;
  }

  public int serial() {
    return serial;
  }

  public @Nullable Copy copy() {
    return copy;
  }

  /** As {@link Copy#memoryBytes}, or 0. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /** That, and what has been swapped out. */
  public long unflushedBytes() {
    return memoryBytes + swappedBytes;
  }

  public boolean isSwapped() {
    return swappedBytes > 0;
  }

  /** Whether it has a copy with a manifest that is not yet in effect. */
  public boolean hasUninstalled() {
    return hasUninstalled;
  }

  int logBytes() {
    return logBytes;
  }

  public int flushableBytes() {
    return flushableBytes;
  }

  boolean isLed() {
    return led;
  }

  /** Says whether this node is the partition's primary. */
  public void setLed(boolean isLed) {
    node.addToTotals(this, -1);
    led = isLed;
    node.addToTotals(this, 1);
    node.changed(this);
  }

  /** The copy of a replica that is known to have one. */
  public Copy heldCopy() {
    if (copy == null) {
      throw new IllegalStateException("partition " + partition + " has no copy here");
    }
    return copy;
  }

  /** Says that the copy's records through an index are on every in-sync replica. */
  public void noteReplicated(long index) {
    node.agendas().logAdvanced(partition);
    if (heldCopy().noteReplicated(index)) {
      node.installable(this);
    }
  }

  /** The oldest file of the write-ahead log that the copy needs. */
  public long imageFile() {
    return imageFile;
  }

  /**
   * Refuses older epochs from now on (P1). With no copy there is nothing for a restart to guard.
   */
  public void promise(long epoch) {
    if (epoch > promisedEpoch) {
      promisedEpoch = epoch;
      if (copy != null) {
        node.entries().promise(partition, epoch);
      }
    }
  }

  /** Takes a copy id that this process has never used, keeping any old copy for now (P5, P6). */
  public void takeNewSerial() {
    takeSerial(++lastSerial);
  }

  public void takeSerial(int newSerial) {
    catchUp();
    serial = newSerial;
    publish();
  }

  /** Starts a copy of a whole log. Either {@link #adopt} it, or close its data. */
  public Copy newCopy(PartitionLog log) {
    Partition data = node.newData(partition);
    data.onHiddenRowsRead(this::announceReads);
    return new Copy(data, log);
  }

  /** Replaces any copy with a new one, and applies what is left of its log. */
  public void adopt(Copy next) {
    replace(next);
    saveImage();
  }

  public void drop() {
    replace(null);
    takeNewSerial();
    node.entries().drop(partition);
  }

  /** Logs and applies encoded records. */
  public void append(byte[] bytes, int offset, int length) {
    log(bytes, offset, length);
    heldCopy().catchUp();
    account();
  }

  /**
   * Logs a primary's records. Unless the copy is being read, it applies many at once later, which
   * is much cheaper than a few at a time among other partitions' (P18).
   */
  public void follow(byte[] bytes, int offset, int length) {
    Served current = requireNonNull(served);
    log(bytes, offset, length);
    stretchBytes += length;
    if (stretchBytes > MAX_DEFERRED_BYTES
        || !heldCopy().mayDefer(new Records(bytes, offset, length))) {
      stretchBytes = 0;
      readInLastStretch = current.readInStretch;
      current.readInStretch = false;
      apply(current);
    } else if (isBeingRead(current)) {
      apply(current);
    } else {
      current.setBehind(true);
      accountForDeferred(length);
    }
  }

  /** Loads what {@link #follow} will touch. The result means nothing. */
  public int touch() {
    Served current = served;
    if (copy == null || current == null) {
      return 0;
    }
    return copy.log().touchTail() + (isBeingRead(current) ? copy.touch() : 0);
  }

  private void apply(Served current) {
    heldCopy().catchUp();
    current.setBehind(false);
    account();
  }

  private boolean isBeingRead(Served current) {
    return readInLastStretch || current.readInStretch;
  }

  /** Logs and applies a prepare record that the caller has already decoded. */
  public void appendPrepare(
      ByteWriter record, TransactionId id, long snapshot, List<Change> changes) {
    log(record.array(), 0, record.size());
    heldCopy().applyLastPrepare(id, snapshot, changes);
    account();
  }

  /** Drops records that the primary lacks, and their effects (P4). An append must follow. */
  public void truncateAfter(long index) {
    Copy held = heldCopy();
    if (index < held.replicatedIndex()) {
      throw new IllegalStateException(
          "partition %d was told to drop records after %d, but they are replicated through %d"
              .formatted(partition, index, held.replicatedIndex()));
    }
    held.truncateAfter(index);
    node.agendas().changed(partition);
  }

  /** Switches to a replicated manifest. If that cuts the log short, it is saved afresh. */
  public void install(Copy.LoggedManifest manifest) {
    if (heldCopy().install(manifest)) {
      saveImage();
    } else {
      node.entries().seal(partition, manifest.index(), manifest.manifest().version());
    }
    account();
    node.changed(this);
  }

  /** Writes the whole log again, so that older files are not needed once that is durable. */
  public void saveImage() {
    imageFile = node.entries().image(partition, node.count(), promisedEpoch, heldCopy().log());
  }

  void restore(LogEntries.Saved saved) {
    promisedEpoch = saved.promisedEpoch();
    imageFile = saved.imageFile();
    replace(newCopy(saved.log()));
  }

  private void log(byte[] bytes, int offset, int length) {
    PartitionLog log = heldCopy().log();
    long previousIndex = log.lastIndex();
    log.append(bytes, offset, length);
    node.entries().records(partition, log, previousIndex);
  }

  private void replace(@Nullable Copy next) {
    if (next != null) {
      next.catchUp();
    }
    Copy old = copy;
    copy = next;
    node.copyReplaced(this);
    publish();
    account();
    node.changed(this);
    if (old != null) {
      old.data().close();
    }
  }

  /** Any thread may call. */
  private void announceReads() {
    if (!readsAnnounced) {
      readsAnnounced = true;
      node.agendas().changedByRead(this);
    }
  }

  void readsDelivered() {
    readsAnnounced = false;
  }

  private void publish() {
    served = copy == null ? null : new Served(serial, copy.data());
  }

  /** As {@link #account} would, without the cache misses of asking the copy. */
  private void accountForDeferred(int length) {
    node.addToTotals(this, -1);
    memoryBytes += (1L + Copy.TABLE_BYTES_PER_LOG_BYTE) * length;
    logBytes += length;
    flushableBytes += length;
    node.addToTotals(this, 1);
    node.accounted(this);
  }

  void account() {
    node.addToTotals(this, -1);
    memoryBytes = copy == null ? 0 : copy.memoryBytes();
    swappedBytes = copy == null ? 0 : copy.swappedBytes();
    logBytes = copy == null ? 0 : copy.log().sizeBytes();
    flushableBytes = copy == null ? 0 : copy.flushableBytes();
    hasUninstalled = copy != null && !copy.uninstalled().isEmpty();
    node.addToTotals(this, 1);
    if (hasUninstalled) {
      node.changed(this);
    } else {
      node.accounted(this);
    }
  }
}
