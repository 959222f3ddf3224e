package keystone.directory.client;

import keystone.model.TransactionId;
import keystone.wire.directory.ClusterImage;

/**
 * A version to read at, with the routing, schema and commit decisions as of it. Immutable, so any
 * thread may use it, and it stays right even if its session expires.
 *
 * @param session the session that was live at this version, for new transaction ids
 */
public record ReadVersion(
    long version, long session, ClusterImage image, KnownDecisions decisions) {
  /**
   * Judges a transaction that a replica lists as pending in a read at this version.
   *
   * @return its commit version if it committed at or before this version, and otherwise 0
   */
  public long commitVersion(TransactionId pending) {
    return decisions.commitVersion(pending);
  }
}
