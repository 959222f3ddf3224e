package keystone.node.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.node.log.PartitionLog;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.store.partition.Prepared;
import keystone.wire.storage.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One partition's log, and the data that replaying it gives.
 *
 * <p>Prepares and outcomes take effect as soon as they are logged. Nothing is ever undone: when a
 * log is truncated, a new copy is made by replay (P4). A manifest takes effect only once it is
 * replicated, so truncation never has to bring back changes that a flush let go.
 */
public final class Copy {
  /** A primary's list of commits takes 30 bytes for two records, and one copy in three has one. */
  private static final long COMMIT_BYTES_PER_RECORD = 5;

  private final Partition data;
  private final SequencedMap<TransactionId, Pending> pending = new LinkedHashMap<>();
  private final List<LoggedManifest> uninstalled = new ArrayList<>();
  private PartitionLog log;
  private long replicatedIndex;
  private long importVersion;
  private long commitVersion;
  private int manifestBytes;

  /** A transaction that is logged, with no outcome yet. */
  public static final class Pending {
    private final List<Prepared> parts = new ArrayList<>(1);
    private final long snapshot;
    private boolean imports;
    private long ageNanos;

    private Pending(long snapshot) {
      this.snapshot = snapshot;
    }

    public long snapshot() {
      return snapshot;
    }

    /** How many of its prepares are logged here (W13). */
    public int parts() {
      return parts.size();
    }

    /** Adds to the time that a primary has watched it, and returns the total. */
    public long age(long byNanos) {
      ageNanos += byNanos;
      return ageNanos;
    }
  }

  /** A manifest record after the log's base. */
  public record LoggedManifest(long index, Manifest manifest) {}

  Copy(Partition data, PartitionLog log, long replicatedIndex) {
    this.data = data;
    this.log = log;
    this.replicatedIndex = Math.max(replicatedIndex, log.baseIndex());
    for (Records records = log.sealedRecords(); records.next(); ) {
      if (records.kind() == RecordKind.MANIFEST) {
        data.install(Manifest.read(records.body()));
        manifestBytes = records.end();
      } else {
        apply(records, log.baseIndex());
      }
    }
    applyAfter(log.baseIndex());
  }

  public PartitionLog log() {
    return log;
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

  public void noteReplicated(long index) {
    replicatedIndex = Math.max(replicatedIndex, index);
  }

  /** The size of the log besides its manifest, which is the same on every replica. */
  public int flushableBytes() {
    return log.sizeBytes() - manifestBytes;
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
    return Math.max(commitVersion, latestManifest().version());
  }

  /** What a flush would free. */
  public long memoryBytes() {
    return log.memoryBytes()
        - manifestBytes
        + COMMIT_BYTES_PER_RECORD * log.recordCount()
        + data.memoryBytes();
  }

  /** Loads what the next record will touch. The result means nothing. */
  public int touch() {
    return log.touchTail() + data.view().memory().touchTail() + pending.size();
  }

  void applyAfter(long previousIndex) {
    long index = previousIndex;
    for (Records records = log.recordsAfter(previousIndex); records.next(); ) {
      apply(records, ++index);
    }
  }

  void applyPrepare(TransactionId id, long snapshot, List<Change> changes) {
    Pending transaction = pending.computeIfAbsent(id, _ -> new Pending(snapshot));
    for (Change change : changes) {
      transaction.imports |= change instanceof Change.AttachSegment;
    }
    transaction.parts.add(data.prepare(id, changes));
  }

  /** Switches to a replicated manifest, and cuts the log there (F2). */
  void install(LoggedManifest logged) {
    data.install(logged.manifest);
    manifestBytes = log.offsetAfter(logged.index) - log.offsetAfter(logged.index - 1);
    log = log.sealedThrough(logged.index, logged.manifest.version());
    uninstalled.removeIf(other -> other.index <= logged.index);
  }

  private void apply(Records record, long index) {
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
      case MANIFEST -> uninstalled.add(new LoggedManifest(index, Manifest.read(body)));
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
      importVersion = decided.imports ? Math.max(importVersion, version) : importVersion;
    }
  }
}
