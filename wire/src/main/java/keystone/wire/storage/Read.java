package keystone.wire.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.wire.Message;

/**
 * One node's share of a hop, for any number of its partitions. Each request gets one {@link
 * ReadReply}; to get the next chunk, send the request again with the reply's cursor.
 *
 * <p>A <em>target</em> is a row of the input or, for a scan, a position in {@code partitions}.
 *
 * @param requestId echoed in the reply; unique on the connection
 * @param version the version to read at, or {@link #LATEST}
 * @param timeoutMillis how long from now an answer is still of use
 * @param background yields to other reads when the blob store is contended
 * @param partitions for a scan, the partitions to read; otherwise empty
 * @param process the one that every copy id of this request names: {@code ClusterImage.process}
 * @param serials for each target, the serial of the copy id that is asked
 * @param verdicts the commit versions of transactions that an earlier reply listed as pending, and
 *     that committed at or before {@code version}
 * @param ownChanges the reader's uncommitted changes to the targets, in order
 */
public record Read(
    long requestId,
    long version,
    int team,
    int timeoutMillis,
    boolean background,
    ReadSpec spec,
    ReadInput input,
    int[] partitions,
    long process,
    int[] serials,
    Map<TransactionId, Long> verdicts,
    List<Change> ownChanges,
    ReadCursor cursor)
    implements Message {
  /** In place of a version: whatever the replica knows to have committed (T7). */
  public static final long LATEST = Long.MAX_VALUE;

  /** What a refusal needs. It comes first, so that a read can be refused without being decoded. */
  public record Head(long requestId, int firstTarget, int targetCount, Projection projection) {
    public static Head read(ByteReader in) {
      return new Head(in.readVarLong(), in.readVarInt(), in.readVarInt(), Projection.read(in));
    }

    void write(ByteWriter out) {
      out.writeVarLong(requestId);
      out.writeVarInt(firstTarget);
      out.writeVarInt(targetCount);
      projection.write(out);
    }
  }

  public Head head() {
    return new Head(requestId, cursor.target(), serials.length, spec.projection());
  }

  public static Read read(ByteReader in) {
    return new Read(
        Head.read(in).requestId(),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarInt(),
        in.readBoolean(),
        ReadSpec.read(in),
        ReadInput.read(in),
        in.readIntArray(),
        in.readLong(),
        in.readIntArray(),
        readVerdicts(in),
        ChangeCodec.readAll(in),
        ReadCursor.read(in));
  }

  @Override
  public int tag() {
    return StorageTags.READ;
  }

  @Override
  public void write(ByteWriter out) {
    head().write(out);
    out.writeVarLong(version);
    out.writeVarInt(team);
    out.writeVarInt(timeoutMillis);
    out.writeBoolean(background);
    spec.write(out);
    input.write(out);
    out.writeIntArray(partitions);
    out.writeLong(process);
    out.writeIntArray(serials);
    out.writeVarInt(verdicts.size());
    for (Map.Entry<TransactionId, Long> verdict : verdicts.entrySet()) {
      verdict.getKey().write(out);
      out.writeVarLong(verdict.getValue());
    }
    ChangeCodec.writeAll(out, ownChanges);
    cursor.write(out);
  }

  private static Map<TransactionId, Long> readVerdicts(ByteReader in) {
    int count = in.readCount();
    if (count == 0) {
      return Map.of();
    }
    Map<TransactionId, Long> verdicts = HashMap.newHashMap(count);
    for (int i = 0; i < count; i++) {
      verdicts.put(TransactionId.read(in), in.readVarLong());
    }
    return verdicts;
  }
}
