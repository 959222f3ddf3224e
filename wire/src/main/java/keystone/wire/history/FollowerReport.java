package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.storage.BucketResidue;

/**
 * How far a follower has brought its copy of the history (K19).
 *
 * @param bucket the copy's address, by which the directory knows it
 * @param through the latest version that can be restored from it, or 0
 * @param swept it holds nothing that the cluster had given up when its archive started here
 * @param residue what its store said then
 * @param trouble why the follower is not getting on, or nothing
 */
public record FollowerReport(
    String bucket, long through, long swept, BucketResidue residue, String trouble) {
  /** Every {@link HistoryReply} has them all. */
  public static final int MAX_BUCKETS = 8;

  public static FollowerReport read(ByteReader in) {
    return new FollowerReport(
        in.readString(),
        in.readVarLong(),
        in.readVarLong(),
        BucketResidue.read(in),
        in.readString());
  }

  public void write(ByteWriter out) {
    out.writeString(bucket);
    out.writeVarLong(through);
    out.writeVarLong(swept);
    residue.write(out);
    out.writeString(trouble);
  }
}
