package keystone.proxy.cluster;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import keystone.directory.client.ReadVersion;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Mark;

/**
 * A version that some of one loop's transactions read at. Until each has released it, {@link
 * RunningSnapshots} keeps it readable.
 */
public final class Snapshot {
  private final ReadVersion version;
  private final long catalogEdition;
  private final long schemaEdition;
  private final AtomicLong sequences;
  private final LongSupplier nextSequence;
  private int holders;
  private volatile boolean released;
  private volatile boolean lasting;
  private volatile boolean pinned;
  private int readers;
  private boolean ofCheckpoint;
  long takenNanos;

  /** The sequences number the transactions of the version's session. */
  public Snapshot(
      ReadVersion version, long catalogEdition, long schemaEdition, AtomicLong sequences) {
    this(version, catalogEdition, schemaEdition, sequences, sequences::getAndIncrement);
  }

  private Snapshot(
      ReadVersion version,
      long catalogEdition,
      long schemaEdition,
      AtomicLong sequences,
      LongSupplier nextSequence) {
    this.nextSequence = nextSequence;
    this.schemaEdition = schemaEdition;
    this.catalogEdition = catalogEdition;
    this.version = version;
    this.sequences = sequences;
  }

  public long version() {
    return version.version();
  }

  /** None if it is a checkpoint's. */
  public Mark mark() {
    return version.mark();
  }

  public ClusterImage image() {
    return version.image();
  }

  public Catalog catalog() {
    return version.image().catalog();
  }

  /** Whether a statement has the same rights, schema and cutoffs at the other snapshot. */
  public boolean hasCatalogOf(Snapshot other) {
    return catalogEdition == other.catalogEdition;
  }

  /** The same, for a statement that reads no edge, and so meets no cutoff. */
  public boolean hasSchemaOf(Snapshot other) {
    return schemaEdition == other.schemaEdition;
  }

  /** 0 until the cluster has formed. */
  public int partitionCount() {
    return version.image().partitionCount();
  }

  /** The version of the latest change to a partition's placement. */
  public long placementChangedAt(int partition) {
    return version.image().placement(partition).changedAt();
  }

  /** A pending transaction's commit version, if this snapshot must see it, and otherwise 0. */
  public long commitVersion(TransactionId pending) {
    return version.commitVersion(pending);
  }

  /** Takes an id, which must in the end be reported as finished. */
  public TransactionId newTransactionId() {
    return new TransactionId(version.session(), nextSequence.getAsLong());
  }

  /**
   * The same version, for a commit whose id must be followed by so many that no transaction has
   * (D20). It needs no release, and does not keep the version readable.
   *
   * @param finish reports such an id as finished
   */
  public Snapshot withSpareIds(int count, Consumer<TransactionId> finish) {
    return new Snapshot(
        version,
        catalogEdition,
        schemaEdition,
        sequences,
        () -> {
          long first = sequences.getAndAdd(1L + count);
          for (int spare = 1; spare <= count; spare++) {
            finish.accept(new TransactionId(version.session(), first + spare));
          }
          return first;
        });
  }

  /** Each transaction that was given this snapshot calls this once. */
  public void release() {
    if (--holders <= 0) {
      released = true;
    }
  }

  /** Adds a holder. */
  public void hold() {
    holders++;
  }

  /** Counts holders that will write nothing. Each takes itself off before it releases. */
  public void countReaders(int change) {
    readers += change;
  }

  /** Has it pinned at once, for a long read that should hold no flush back. */
  public void makeLasting() {
    lasting = true;
  }

  public boolean isOfCheckpoint() {
    return ofCheckpoint;
  }

  void markOfCheckpoint() {
    ofCheckpoint = true;
  }

  public boolean isLasting() {
    return lasting;
  }

  /** Whether it has run for long enough to be pinned, so that starting again would be a loss. */
  public boolean isPinned() {
    return pinned;
  }

  void markPinned() {
    pinned = true;
  }

  /** Asked from another thread, as a hint: a stale answer costs a writer one replay at most. */
  boolean isOnlyRead() {
    return readers >= holders;
  }

  /** Any thread may ask. */
  boolean isReleased() {
    return released;
  }

  /** As {@link ReadVersion#slowProxies}. */
  public List<Long> slowProxies() {
    return version.slowProxies();
  }
}
