package keystone.proxy.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.read.Rows;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.Unconfirmed;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Footprint;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * What all reads at one transaction's snapshot share. A view may {@link #startEarly start early},
 * and take that snapshot when it comes.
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
  private @Nullable EarlyReads early;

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

  /** Says, before any read, that the snapshot is out of date and another is on its way (T7). */
  public void startEarly(EarlyReads reads) {
    early = reads;
  }

  /** Until {@link #awaitVersion} has returned, it may lack acknowledged writes. */
  public Snapshot snapshot() {
    return snapshot;
  }

  /** The version of the statement's result: the snapshot's, or an older one that is as good. */
  public long oldestVersion() {
    return early == null ? snapshot.version() : early.since();
  }

  /** Says that it will write nothing, so that if it runs long a pin is all that it needs. */
  public void willOnlyRead() {
    if (!onlyReads && !closed) {
      onlyReads = true;
      snapshot.countReaders(1);
    }
  }

  /**
   * Waits for the snapshot that holds every write acknowledged before the statement began.
   *
   * @throws Unconfirmed if the statement has run under another catalog or other rights
   */
  public void awaitVersion() {
    if (early != null && early.isWaiting()) {
      snapshot = early.awaitSnapshot();
      snapshot.countReaders(onlyReads ? 1 : 0);
      early = early.isUnused() ? null : early;
    }
  }

  /** As {@link #awaitVersion}, if that need not wait. */
  public void catchUp() {
    if (early != null && early.hasArrived()) {
      awaitVersion();
    }
  }

  /**
   * Waits until all that has been read is known to be a snapshot that the client may see.
   *
   * @throws Unconfirmed if it is not
   */
  public void confirm() {
    awaitVersion();
    if (early != null && !early.standAt(snapshot)) {
      settle();
    }
  }

  /** As {@link #confirm}, and for all later reads too. It may cost a round trip more. */
  public void settle() {
    awaitVersion();
    if (early != null) {
      early.recheck(this);
      early.awaitRechecks();
      early = null;
    }
  }

  /**
   * Call it after {@link #confirm}, if the client may send another statement. Once a flush had
   * passed the older version, no replica could tell what had changed since, and settling would
   * fail.
   */
  public void keepReadyToSettle() {
    if (early != null && !closed) {
      early.recheckUnlessClosedSoon(this);
    }
  }

  /** Whether it has started early, and {@link #settle} has yet to be called. */
  public boolean isEarly() {
    return early != null;
  }

  /** Whether {@link #confirm} may yet cost less than {@link #settle}. */
  public boolean mayAvoidRecheck() {
    return early != null && !early.isRechecking();
  }

  /** Lets go of the snapshot. It never blocks, and may be called again. */
  public void close() {
    if (!closed) {
      closed = true;
      if (early != null) {
        early.close();
      }
      snapshot.countReaders(onlyReads ? -1 : 0);
      snapshot.release();
    }
  }

  boolean hasVersion() {
    return early == null || !early.isWaiting();
  }

  /** Waits for the version, unless the hop may go without it. */
  void admit(Hop hop) {
    catchUp();
    if (early != null && early.isWaiting() && !early.admit(hop)) {
      awaitVersion();
    }
  }

  /** Whether the answer to an early request may be used. */
  boolean keepEarly(Hop asked, ReadReply reply) {
    return early != null && early.keep(asked, reply);
  }

  void noteAnswer(ReadReply reply) {
    if (early != null && reply.unchangedSince() > early.since()) {
      early.recheck(this);
    }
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
