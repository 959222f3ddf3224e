package keystone.model.change;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * How a transaction's changes show its idempotency key. One partition stores the key's record (W9).
 * Each one that it writes logs a <em>witness</em>, from which a rebuild can make the record again
 * (Q6).
 *
 * <p>A witness holds the pair of the record and a vertex that the transaction writes. So it stores
 * nothing, and conflicts only with what the transaction conflicts with anyway. In place of a type,
 * it tells whether the key is <em>revocable</em>: whether its record lists the partitions written.
 */
public final class UsedKeys {
  public static final int LABEL = Catalog.FIRST_INTERNAL_LABEL;

  /** That of the list of staged deletes (I3). */
  public static final int DELETE_LIST = Catalog.FIRST_INTERNAL_LABEL + 1;

  /** It is 0 below level 3. */
  private static final int REVOCABLE = 1;

  private UsedKeys() {}

  /** The partitions in which these change what users see, in ascending order. */
  public static List<Integer> partitionsWritten(List<Change> changes, int partitionCount) {
    BitSet written = new BitSet();
    for (Change change : changes) {
      if (isVisible(change)) {
        written.set(change.vertex().partition(partitionCount));
      }
    }
    return written.stream().boxed().toList();
  }

  /** If there are several shares, puts a witness first in each that changes what users see. */
  public static void addWitnesses(
      VertexId record, boolean revocable, Collection<List<Change>> shares) {
    if (shares.size() == 1) {
      return;
    }
    for (List<Change> share : shares) {
      share.stream()
          .filter(UsedKeys::isVisible)
          .findFirst()
          .ifPresent(write -> share.addFirst(witness(write.vertex(), record, revocable)));
    }
  }

  public static boolean storesRecord(Change change) {
    return change instanceof Change.PutVertex && change.vertex().label() == LABEL;
  }

  public static Change witness(VertexId written, VertexId record, boolean revocable) {
    return new Change.HoldPair(written, revocable ? REVOCABLE : 0, record, false);
  }

  public static boolean isRevocable(Change witness) {
    return witness instanceof Change.HoldPair pair && pair.type() == REVOCABLE;
  }

  /** The record that a change is a witness of, if it is one. */
  public static @Nullable VertexId witnessedBy(Change change) {
    return change instanceof Change.HoldPair pair && pair.far().label() == LABEL
        ? pair.far()
        : null;
  }

  public static List<Change> withoutWitness(List<Change> share) {
    return share.stream().filter(change -> witnessedBy(change) == null).toList();
  }

  /** Users see a listed delete too, since the cluster completes it. */
  private static boolean isVisible(Change change) {
    int label = change.vertex().label();
    return (label < Catalog.FIRST_INTERNAL_LABEL || label == DELETE_LIST)
        && !(change instanceof Change.HoldPair || change instanceof Change.HoldName);
  }
}
