package keystone.bulk.table;

import keystone.bulk.BulkException;

/** Rows that cannot be loaded. All members of a crew throw it at the same step. */
public final class BadRows extends BulkException {
  private static final long serialVersionUID = 1;

  BadRows(String message) {
    super(message);
  }
}
