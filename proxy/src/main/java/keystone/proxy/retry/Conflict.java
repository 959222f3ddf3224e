package keystone.proxy.retry;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.change.Change;

/** Another transaction changed, or is changing, what this one changes. */
public final class Conflict extends RetryReason {
  /** No element to queue at. */
  public static final long NO_ELEMENT = 0;

  private static final long serialVersionUID = 1L;

  private final long element;
  private final transient List<Change> changes;

  public Conflict(long element, List<Change> changes) {
    super(ErrorCode.CONFLICT, "The transaction conflicts with a concurrent one");
    this.element = element;
    this.changes = changes;
  }

  /** Those that were refused together. At least one of them has a rival. */
  public List<Change> changes() {
    return changes;
  }

  /** What they probably contend for, as a hash, or {@link #NO_ELEMENT}. */
  public long element() {
    return element;
  }
}
