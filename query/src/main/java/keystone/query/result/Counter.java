package keystone.query.result;

import java.util.Locale;

/** The kinds of update that a statement counts. */
public enum Counter {
  NODES_CREATED,
  NODES_DELETED,
  RELATIONSHIPS_CREATED,
  RELATIONSHIPS_DELETED,
  PROPERTIES_SET,
  LABELS_ADDED,
  LABELS_REMOVED,
  INDEXES_ADDED,
  INDEXES_REMOVED,
  CONSTRAINTS_ADDED,
  CONSTRAINTS_REMOVED,
  /** Those written with a time before their cutoff. Drivers know only its notification. */
  RELATIONSHIPS_EXPIRED;

  private final String boltName = name().toLowerCase(Locale.ROOT).replace('_', '-');

  /** Its key in Bolt's {@code stats}. */
  public String boltName() {
    return boltName;
  }
}
