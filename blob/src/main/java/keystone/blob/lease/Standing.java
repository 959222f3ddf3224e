package keystone.blob.lease;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import keystone.blob.BlobException;
import keystone.blob.Endpoint;
import keystone.model.io.FormatException;
import keystone.wire.directory.OwnerRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket's markers mean for a cluster (B2).
 *
 * @param reason a clause for operators. It is empty if the bucket is the cluster's
 */
public record Standing(Kind kind, String reason) {
  private static final String TAKE = "'keystone admin take-bucket'";

  public static final Standing UNREAD =
      new Standing(Kind.UNKNOWN, "it has yet to read the bucket's marker");

  /** A late write has replaced the marker, in a bucket that has had a current one. */
  static final Standing SET_BACK = new Standing(Kind.LAGGING, "");

  /** With several endpoints, the last in this order counts. */
  public enum Kind {
    OURS,
    /** The directory has renewed the owner record, and the marker is yet to follow. */
    LAGGING,
    /** The cluster has no bucket yet, and this one has its first marker. */
    CHOSEN,
    /** The cluster has no bucket yet, and this one is nobody's. */
    VACANT,
    /** Most endpoints answered, and their markers permit writes. */
    MOSTLY_OURS,

    /** The store did not answer. */
    UNKNOWN,
    /** It is an old copy of this cluster's bucket. */
    OUTDATED,
    /** Another copy of this cluster may be using it. */
    IN_USE,
    /** It is not this cluster's, or not as the flags describe it. */
    WRONG,
    HANDED_OVER
  }

  public boolean permitsWrites() {
    return kind == Kind.OURS || kind == Kind.LAGGING;
  }

  /** Whether it takes an operator, or another bucket at the endpoint, to get a better answer. */
  public boolean isFault() {
    return kind.compareTo(Kind.UNKNOWN) > 0;
  }

  void requireWritable() {
    if (!permitsWrites()) {
      throw new BlobException(BlobException.Kind.UNAVAILABLE, reason);
    }
  }

  /** What all endpoints' standings come to. */
  static Standing worstOf(List<Standing> each) {
    Standing worst = Collections.max(each, Comparator.comparing(Standing::kind));
    long permitting = each.stream().filter(Standing::permitsWrites).count();
    long unknown = each.stream().filter(one -> one.kind == Kind.UNKNOWN).count();
    return unknown > 0 && permitting > unknown && permitting + unknown == each.size()
        ? new Standing(Kind.MOSTLY_OURS, worst.reason)
        : worst;
  }

  static Standing ofFailure(Throwable failure) {
    return BlobException.unwrap(failure) instanceof FormatException unreadable
        ? new Standing(Kind.WRONG, String.valueOf(unreadable.getMessage()))
        : new Standing(
            BlobException.of(failure).retryable() ? Kind.UNKNOWN : Kind.WRONG,
            "cannot read the bucket's marker: " + BlobException.of(failure).getMessage());
  }

  /**
   * Judges one endpoint's marker. The owner record may be renewed while the marker is read, so it
   * is given as it was before and after.
   */
  static Standing of(
      Endpoint at, int endpoints, @Nullable Marker marker, OwnerRecord before, OwnerRecord after) {
    if (marker == null) {
      return before.serial() == 0
          ? new Standing(Kind.VACANT, "the storage nodes have yet to agree on a bucket")
          : new Standing(
              Kind.WRONG,
              at
                  + " lacks this cluster's marker. Check --blob-bucket, and the list and order of --blob-endpoint");
    }
    OwnerRecord found = marker.ownerRecord();
    if (found.ownerEpoch() > after.ownerEpoch() && !found.holder().equals(after.members())) {
      return new Standing(
          Kind.HANDED_OVER,
          "an operator has handed %s over to the cluster whose directory is at %s"
              .formatted(at, found.holder()));
    }
    if (!marker.bucket().equals(at.bucket()) || marker.endpoints() != endpoints) {
      return new Standing(
          Kind.WRONG,
          "the cluster's objects are in the bucket '%s' on %d endpoints, but the flags name '%s' on %d"
              .formatted(marker.bucket(), marker.endpoints(), at.bucket(), endpoints));
    }
    return ofRecord(at, found, before, after);
  }

  private static Standing ofRecord(
      Endpoint at, OwnerRecord found, OwnerRecord before, OwnerRecord after) {
    if (after.isDisplaced()) {
      return inUse(
          "%s is in use by a cluster whose directory is at %s, and this one's is at %s"
              .formatted(at, after.holder(), after.members()));
    }
    if (found.ownerEpoch() < after.ownerEpoch()) {
      return outdated(at + " has the marker of a cluster that had it before this one");
    }
    boolean forked = found.serial() == after.serial() && found.token() != after.token();
    if (found.ownerEpoch() != after.ownerEpoch() || found.serial() > after.serial() || forked) {
      return inUse(
          "%s has been used by another or a later copy of this cluster, whose directory is at %s"
              .formatted(at, found.holder()));
    }
    if (after.serial() == 0) {
      return new Standing(Kind.CHOSEN, "the directory has yet to record the cluster's bucket");
    }
    if (found.serial() < before.serial() - 1) {
      return outdated(at + " is an old copy of this cluster's bucket");
    }
    return new Standing(found.serial() == after.serial() ? Kind.OURS : Kind.LAGGING, "");
  }

  static Standing outdated(String reason) {
    return new Standing(
        Kind.OUTDATED, reason + ". If the cluster is to use it even so, run " + TAKE);
  }

  private static Standing inUse(String reason) {
    return new Standing(
        Kind.IN_USE,
        reason + ". This cluster writes and deletes nothing there until an operator runs " + TAKE);
  }
}
