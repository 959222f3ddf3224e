package keystone.wire.directory;

import java.util.Locale;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A copy of the history in another bucket, as the directory has timed it (K19).
 *
 * @param restorable whether it has a checkpoint, and is of the cluster's history
 * @param lagMillis the age of the oldest write that it lacks, or 0
 * @param unprunedMillis for how long it has held history that the cluster has given up, or 0
 * @param trouble what its follower last complained of, or nothing
 */
public record FollowerStatus(
    String bucket, boolean restorable, long lagMillis, long unprunedMillis, String trouble) {
  /** As sentences for operators. */
  public String describe() {
    String lag =
        lagMillis == 0
            ? "has every write"
            : String.format(Locale.ROOT, "lacks the writes of the last %.1f s", lagMillis / 1e3);
    long unprunedMinutes = unprunedMillis / 60_000;
    return "The copy in %s %s."
            .formatted(
                bucket,
                restorable ? lag : "holds nothing of this cluster's history that can be restored")
        + (restorable && unprunedMinutes > 0
            ? " It has been due for pruning for " + unprunedMinutes + " min."
            : "")
        + (trouble.isEmpty() ? "" : " Its follower says: " + trouble);
  }

  static FollowerStatus read(ByteReader in) {
    return new FollowerStatus(
        in.readString(), in.readBoolean(), in.readVarLong(), in.readVarLong(), in.readString());
  }

  void write(ByteWriter out) {
    out.writeString(bucket);
    out.writeBoolean(restorable);
    out.writeVarLong(lagMillis);
    out.writeVarLong(unprunedMillis);
    out.writeString(trouble);
  }
}
