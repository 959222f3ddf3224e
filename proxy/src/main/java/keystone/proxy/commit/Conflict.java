package keystone.proxy.commit;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.change.Change;
import keystone.proxy.cluster.StaleSnapshot;

/** Another transaction changed, or is changing, what this one changes. */
public final class Conflict extends StaleSnapshot {
  private static final long serialVersionUID = 1L;

  private final long element;
  private final transient List<Change> changes;

  Conflict(long element, List<Change> changes) {
    super(ErrorCode.CONFLICT, "The transaction conflicts with a concurrent one");
    this.element = element;
    this.changes = changes;
  }

  /** Those that were refused together. At least one of them has a rival. */
  public List<Change> changes() {
    return changes;
  }

  /** What they probably contend for, as {@link Contention} names it. */
  public long element() {
    return element;
  }
}
