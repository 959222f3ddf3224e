package keystone.directory.client;

import java.util.List;
import keystone.model.TransactionId;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Mark;

/**
 * A version to read at, with the routing, schema and commit decisions as of it. Immutable, so any
 * thread may use it, and it stays right even if its session expires.
 *
 * @param session the session that was live at this version, for new transaction ids
 * @param slowProxies the sessions of those to which drivers should send no work (P17)
 * @param mark one of the same history, at this version or after it
 */
public record ReadVersion(
    long version,
    long session,
    ClusterImage image,
    KnownDecisions decisions,
    List<Long> slowProxies,
    Mark mark) {
  /** One at which no proxy is slow, of no known history. */
  public ReadVersion(long version, long session, ClusterImage image, KnownDecisions decisions) {
    this(version, session, image, decisions, List.of(), Mark.NONE);
  }

  /**
   * Judges a transaction that a replica lists as pending in a read at this version.
   *
   * @return its commit version if it committed at or before this version, and otherwise 0
   */
  public long commitVersion(TransactionId pending) {
    return decisions.commitVersion(pending);
  }
}
