package keystone.proxy.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.read.Rows;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Footprint;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * What all reads at one transaction's snapshot share. A {@link SpeculativeRead} starts a view
 * before that snapshot has come.
 */
public final class ReadView {
  /** Each request carries them all, so old ones are dropped. A node asks again if it must. */
  private static final int MAX_SHARED_VERDICTS = 32;

  final Lifeline lifeline;
  final Runnable onColdRead;
  private Snapshot snapshot;
  private MemoryBudget.@Nullable Account memory;
  private boolean onlyReads;
  private boolean closed;

  /** Null once all that has been read is known to be the snapshot's. */
  @Nullable SpeculativeRead speculation;

  /** The ranges fetched for it, which are wasted if a read fails. */
  long coldReads;

  private Map<TransactionId, Long> verdicts = Map.of();

  /**
   * Takes over the caller's hold on the snapshot. The callback hears of each request that waits for
   * a disk or the blob store, and not for a core.
   */
  public ReadView(Snapshot snapshot, Lifeline lifeline, Runnable onColdRead) {
    this.onColdRead = onColdRead;
    this.snapshot = snapshot;
    this.lifeline = lifeline;
  }

  /** Makes replies count against an account until the reader takes them. */
  public void chargeRepliesTo(MemoryBudget.Account account) {
    memory = account;
  }

  /** While a speculation waits for its version, this may lack acknowledged writes. */
  public Snapshot snapshot() {
    return snapshot;
  }

  /** Says that it will write nothing, so that if it runs long a pin is all that it needs. */
  public void willOnlyRead() {
    if (!onlyReads && !closed) {
      onlyReads = true;
      snapshot.countReaders(1);
    }
  }

  /** The oldest version that the statement's result may turn out to be of. */
  public long oldestVersion() {
    return (speculation == null ? snapshot : speculation.known()).version();
  }

  /** Waits for the snapshot that holds every write acknowledged before the statement began. */
  public void awaitVersion() {
    if (speculation != null) {
      speculation.awaitVersion();
    }
  }

  /** Lets go of the snapshot. It never blocks, and may be called again. */
  public void close() {
    if (!closed) {
      closed = true;
      if (speculation != null) {
        speculation.close();
      }
      snapshot.countReaders(onlyReads ? -1 : 0);
      snapshot.release();
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Takes over the hold on the snapshot that a speculation has waited for. */
  void moveTo(Snapshot current) {
    snapshot = current;
    snapshot.countReaders(onlyReads ? 1 : 0);
  }

  /** Returns what it charged, or throws the account's refusal. */
  long charge(Rows rows) {
    if (memory == null) {
      return 0;
    }
    long bytes = Footprint.ofChunk(rows);
    memory.charge(bytes);
    return bytes;
  }

  void release(long bytes) {
    if (memory != null) {
      memory.release(bytes);
    }
  }

  /**
   * Whether to ask again later when no replica can answer. A young query does better to start again
   * at a new version, or to be shed. Pins are few, so their reads add little to an overload.
   */
  boolean waitsOut(ReadReply.Reason refusal) {
    return switch (refusal) {
      case WRONG_COPY, UNAVAILABLE, OVERLOADED -> snapshot.isLasting() || snapshot.isPinned();
      case TOO_OLD, TOO_LARGE, FAILED -> false;
    };
  }

  /** What earlier reads learned, which spares a later one that meets the same pending writes. */
  Map<TransactionId, Long> verdicts() {
    return verdicts;
  }

  /**
   * Adds to a request's verdicts those of the pending transactions that the snapshot must see.
   * Returns null if there are none, in which case the answer that listed them stands.
   */
  @Nullable Map<TransactionId, Long> judge(
      List<TransactionId> pending, Map<TransactionId, Long> given) {
    Map<TransactionId, Long> all = null;
    for (TransactionId id : pending) {
      long version = snapshot.commitVersion(id);
      if (version != 0) {
        if (all == null) {
          all = new HashMap<>(given);
        }
        all.put(id, version);
      }
    }
    if (all != null) {
      verdicts = all.size() <= MAX_SHARED_VERDICTS ? all : Map.of();
    }
    return all;
  }
}
