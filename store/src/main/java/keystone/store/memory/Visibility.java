package keystone.store.memory;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * Which changes one read sees. It never waits for a pending transaction: it goes by the reader's
 * verdict if there is one, and otherwise leaves the change out and notes the transaction, so that
 * the reader can check that it had not committed.
 */
public final class Visibility {
  /** In place of a version, for a change that the read does not see. */
  public static final long HIDDEN = -1;

  private final long version;
  private final Map<TransactionId, Long> verdicts;
  private @Nullable Set<TransactionId> undecided;
  private long newestSeen;

  /** Sees what committed at or before a version, given the commit versions of some pending ones. */
  public Visibility(long version, Map<TransactionId, Long> verdicts) {
    this.version = version;
    this.verdicts = verdicts;
  }

  public long version() {
    return version;
  }

  /** The entry's commit version if it is seen, or {@link #HIDDEN}. */
  public long of(Entry entry) {
    byte state = entry.state();
    if (state == Entry.COMMITTED) {
      return ofCommitted(entry.version());
    }
    return state == Entry.PENDING ? ofPending(entry.transaction()) : HIDDEN;
  }

  /** As {@link #of}, for anything that is known to have committed at a version. */
  public long ofCommitted(long committedAt) {
    if (committedAt > version) {
      return HIDDEN;
    }
    newestSeen = Math.max(newestSeen, committedAt);
    return committedAt;
  }

  /** As {@link #of}, for a transaction that this replica holds as pending. */
  public long ofPending(TransactionId id) {
    Long committedAt = verdicts.get(id);
    if (committedAt != null) {
      return ofCommitted(committedAt);
    }
    if (undecided == null) {
      undecided = new LinkedHashSet<>();
    }
    undecided.add(id);
    return HIDDEN;
  }

  /** The highest commit version of all that was seen, or 0. */
  public long newestSeen() {
    return newestSeen;
  }

  /** The pending transactions that were met, and had no verdict. */
  public List<TransactionId> undecided() {
    return undecided == null ? List.of() : List.copyOf(undecided);
  }
}
