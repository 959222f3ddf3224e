package keystone.node.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.node.log.LogMarks;
import keystone.node.log.PartitionLog;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.runtime.SwapOut;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.store.partition.Prepared;
import keystone.wire.storage.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One partition's log, and the data that replaying it gives.
 *
 * <p>Prepares and outcomes take effect when the copy {@linkplain #catchUp catches up} with its log,
 * which a backup may put off (P18). Truncation aborts the prepares that it drops, and leaves the
 * outcomes in effect, since those are final (P4). A manifest takes effect only once it is
 * replicated, so truncation never has to bring back what a flush let go.
 */
public final class Copy {
  /** A primary's list of commits takes 30 bytes for two records, and one copy in three has one. */
  private static final long COMMIT_BYTES_PER_RECORD = 5;

  /** About what a byte of the log comes to take in the memory table. */
  static final int TABLE_BYTES_PER_LOG_BYTE = 2;

  private final Partition data;
  private final SequencedMap<TransactionId, Pending> pending = new LinkedHashMap<>();
  private final List<LoggedManifest> uninstalled = new ArrayList<>();
  private final LogMarks marks = new LogMarks();
  private PartitionLog log;
  private long appliedIndex;
  private long replicatedIndex;
  private long importVersion;
  private long commitVersion;
  private long deferredVersion;
  private @Nullable TransactionId lastCommit;

  /** A transaction that is logged, with no outcome yet. */
  public static final class Pending {
    private final List<Prepared> parts = new ArrayList<>(1);
    private final long snapshot;
    private final long firstIndex;
    // Its first parts, which are no longer in the list if their outcome was truncated.
    private int decidedParts;
    private boolean imports;
    private long ageNanos;

    private Pending(long snapshot, long firstIndex) {
      this.snapshot = snapshot;
      this.firstIndex = firstIndex;
    }

    public long snapshot() {
      return snapshot;
    }

    /** How many of its prepares are logged here (W13). */
    public int parts() {
      return decidedParts + parts.size();
    }

    /** Adds to the time that a primary has watched it, and returns the total. */
    public long age(long byNanos) {
      ageNanos += byNanos;
      return ageNanos;
    }
  }

  /** A manifest record after the log's base. */
  public record LoggedManifest(long index, Manifest manifest) {}

  /** Applies only the sealed records. Call {@link #catchUp} for the rest. */
  Copy(Partition data, PartitionLog log) {
    this.data = data;
    this.log = log;
    this.replicatedIndex = log.baseIndex();
    this.appliedIndex = log.baseIndex();
    for (Records records = log.sealedRecords(); records.next(); ) {
      if (records.kind() == RecordKind.MANIFEST) {
        data.install(Manifest.read(records.body()));
      } else {
        apply(records);
      }
    }
  }

  public PartitionLog log() {
    return log;
  }

  public LogMarks marks() {
    return marks;
  }

  /** No commit that has been applied has a higher version. */
  public long commitVersion() {
    return commitVersion;
  }

  /** The transaction of the last commit that was applied, if any. */
  public @Nullable TransactionId lastCommit() {
    return lastCommit;
  }

  public Partition data() {
    return data;
  }

  /** The pending transactions, oldest first. Do not change it. */
  public SequencedMap<TransactionId, Pending> pending() {
    return pending;
  }

  /** The manifests that are logged but not yet in effect, oldest first. Do not change it. */
  public List<LoggedManifest> uninstalled() {
    return uninstalled;
  }

  /** The manifest that the next one must build on. */
  public Manifest latestManifest() {
    return uninstalled.isEmpty() ? data.manifest() : uninstalled.getLast().manifest;
  }

  /** The index of the latest manifest record, or 0. */
  public long latestManifestIndex() {
    return uninstalled.isEmpty() ? log.baseIndex() : uninstalled.getLast().index;
  }

  /** The newest manifest that is replicated but not yet in effect. */
  public @Nullable LoggedManifest installable() {
    for (int i = uninstalled.size() - 1; i >= 0; i--) {
      if (uninstalled.get(i).index <= replicatedIndex) {
        return uninstalled.get(i);
      }
    }
    return null;
  }

  /** The last record that this node knows to be on every in-sync replica. */
  public long replicatedIndex() {
    return replicatedIndex;
  }

  /** Returns whether that has made a manifest {@link #installable}. */
  public boolean noteReplicated(long index) {
    long before = replicatedIndex;
    replicatedIndex = Math.max(before, index);
    LoggedManifest newest = installable();
    return newest != null && newest.index > before;
  }

  /** The size of the log besides its manifest, which is nearly the same on every replica. */
  public int flushableBytes() {
    return log.sizeBytes() - log.manifestBytes();
  }

  /** The version of the latest import that is committed here, or 0. */
  public long importVersion() {
    return importVersion;
  }

  /** Whether an import is pending, or committed but not yet in the manifest. */
  public boolean hasUnsettledImport() {
    return importVersion > data.manifest().version()
        || pending.values().stream().anyMatch(transaction -> transaction.imports);
  }

  long newestVersion() {
    return Math.max(Math.max(commitVersion, deferredVersion), latestManifest().version());
  }

  /** What a flush would free of the heap, once the whole log has been applied. */
  public long memoryBytes() {
    return log.memoryBytes()
        + COMMIT_BYTES_PER_RECORD * log.recordsOnHeap()
        + data.memoryBytes()
        + (long) TABLE_BYTES_PER_LOG_BYTE * log.bytesAfter(appliedIndex);
  }

  long swappedBytes() {
    return (long) log.swappedBytes() + data.view().memory().swappedBytes();
  }

  /** The size of the records that cannot be swapped out until they are known to be replicated. */
  long unreplicatedBytes() {
    return log.bytesAfter(Math.clamp(replicatedIndex, log.baseIndex(), log.lastIndex()));
  }

  /** Plans to swap out what can no longer change (F8). All of it is let go by the next flush. */
  List<SwapOut> swapOut() {
    catchUp();
    return List.of(log.swapOut(replicatedIndex), data.swapOut());
  }

  /** Loads what applying the next record will touch. The result means nothing. */
  int touch() {
    return data.view().memory().touchTail() + pending.size();
  }

  /** Looks over newly logged records, and returns whether applying them can be put off (P18). */
  boolean mayDefer(Records records) {
    while (records.next()) {
      if (records.kind() == RecordKind.MANIFEST) {
        return false;
      }
      if (records.kind() == RecordKind.OUTCOME) {
        ByteReader body = records.body();
        TransactionId.read(body);
        deferredVersion = Math.max(deferredVersion, body.readVarLong());
      }
    }
    return true;
  }

  void catchUp() {
    catchUp(Integer.MAX_VALUE);
  }

  /** Applies about so many bytes more of the log, and returns whether that was all of it. */
  public boolean catchUp(int maxBytes) {
    if (appliedIndex < log.lastIndex()) {
      long lastIndex = log.lastIndexWithin(appliedIndex, maxBytes);
      for (Records records = log.recordsBetween(appliedIndex + 1, lastIndex); records.next(); ) {
        appliedIndex++;
        apply(records);
        markIfDue();
      }
    }
    return appliedIndex == log.lastIndex();
  }

  /** Applies the log's last record, which the caller has already decoded. */
  void applyLastPrepare(TransactionId id, long snapshot, List<Change> changes) {
    appliedIndex++;
    applyPrepare(id, snapshot, changes);
    markIfDue();
  }

  private void applyPrepare(TransactionId id, long snapshot, List<Change> changes) {
    Pending transaction = pending.computeIfAbsent(id, _ -> new Pending(snapshot, appliedIndex));
    for (Change change : changes) {
      transaction.imports |= change instanceof Change.AttachSegment;
    }
    transaction.parts.add(data.prepare(id, changes));
  }

  /**
   * Switches to a replicated manifest, and seals the log there (F2). Returns whether it was cut. A
   * merge's manifest lets no transaction go, so a log that is long enough to have marks stays
   * whole.
   */
  boolean install(LoggedManifest logged) {
    catchUp();
    long version = logged.manifest.version();
    boolean cuts = version > data.manifest().version() || marks.isEmpty();
    data.install(logged.manifest);
    if (cuts) {
      long fromIndex = marks.latest(logged.index - 1, version).pendingFromIndex();
      log = log.sealedThrough(logged.index, version, fromIndex);
      marks.keepBetween(logged.index + 1, log.lastIndex());
    }
    while (!uninstalled.isEmpty() && uninstalled.getFirst().index <= logged.index) {
      long index = uninstalled.removeFirst().index;
      if (!cuts) {
        log.sealInPlace(index);
      }
    }
    return cuts;
  }

  /** Drops the records after an index, none of which is replicated (P4). */
  void truncateAfter(long index) {
    catchUp();
    log.truncateAfter(index);
    appliedIndex = index;
    marks.keepBetween(0, index);
    uninstalled.removeIf(manifest -> manifest.index > index);
    Map<TransactionId, Pending> before = new LinkedHashMap<>(pending);
    pending.clear();
    for (PartitionLog.Undecided left :
        log.undecided(marks.latest(index, Long.MAX_VALUE).pendingFromIndex())) {
      Pending transaction = before.get(left.id());
      if (transaction != null && transaction.firstIndex <= index) {
        before.remove(left.id());
        transaction.decidedParts = Math.min(transaction.decidedParts, left.parts());
        while (transaction.parts() > left.parts()) {
          data.abort(transaction.parts.removeLast());
        }
      } else {
        transaction = new Pending(left.snapshot(), left.firstIndex());
        transaction.decidedParts = left.parts();
      }
      pending.put(left.id(), transaction);
    }
    before.values().forEach(dropped -> dropped.parts.forEach(data::abort));
  }

  private void markIfDue() {
    if (LogMarks.isDue(appliedIndex)) {
      long pendingFrom =
          pending.isEmpty() ? appliedIndex + 1 : pending.firstEntry().getValue().firstIndex;
      marks.add(new LogMarks.Mark(appliedIndex, commitVersion, pendingFrom));
    }
  }

  private void apply(Records record) {
    ByteReader body = record.body();
    switch (record.kind()) {
      case NEW_TERM -> {}
      case PREPARE -> {
        TransactionId id = TransactionId.read(body);
        long snapshot = body.readVarLong();
        List<Change> changes = ChangeCodec.readAll(body);
        applyPrepare(id, snapshot, changes);
      }
      case OUTCOME -> applyOutcome(TransactionId.read(body), body.readVarLong());
      case MANIFEST -> uninstalled.add(new LoggedManifest(appliedIndex, Manifest.read(body)));
    }
  }

  private void applyOutcome(TransactionId id, long version) {
    Pending decided = pending.remove(id);
    if (decided == null) {
      throw new IllegalStateException("the log has an outcome for " + id + ", but no prepare");
    }
    if (version == Outcome.ABORTED) {
      decided.parts.forEach(data::abort);
    } else {
      for (int i = 0; i < decided.parts.size(); i++) {
        data.commit(decided.parts.get(i), version);
      }
      commitVersion = Math.max(commitVersion, version);
      lastCommit = id;
      importVersion = decided.imports ? Math.max(importVersion, version) : importVersion;
    }
  }
}
