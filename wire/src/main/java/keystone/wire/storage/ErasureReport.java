package keystone.wire.storage;

import java.util.List;
import keystone.model.catalog.Expiry;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * How far a node has come in erasing what was deleted by a version (X1 to X3).
 *
 * @param version the highest that it has been asked for
 * @param node -1 if it has not registered yet
 * @param obstacle what keeps its copies from counting as purged, or empty
 * @param scrubbed whether its log and disk cache hold nothing from before that
 * @param swept the partitions whose folders it has swept since, whether or not it still leads them
 * @param mayReturn how many objects that it has deleted had an upload that was never answered
 * @param youngTerms how many of its swept partitions had another primary so lately that such an
 *     upload of that one may still arrive
 * @param residue what the store has said, once this node has been told to ask it
 */
public record ErasureReport(
    long version,
    int node,
    String obstacle,
    boolean scrubbed,
    int[] swept,
    int mayReturn,
    int youngTerms,
    @Nullable BucketResidue residue)
    implements Message {
  /**
   * Asks a node, at its core address, to hurry and to report. It is repeated until all is done.
   *
   * @param process the one that is meant. Another cluster's cutoffs would have it drop live edges
   * @param cutoffs those that held at the version, which the catalog soon forgets
   * @param allPurged whether every node has reported no obstacle, so that it may scrub and sweep
   * @param toSweep partitions that the node leads
   * @param survey whether all else is done, and this node is to ask the store what it keeps
   */
  public record Request(
      long process,
      long version,
      List<Expiry> cutoffs,
      boolean allPurged,
      int[] toSweep,
      boolean survey)
      implements Message {
    public static Request read(ByteReader in) {
      return new Request(
          in.readLong(),
          in.readVarLong(),
          in.readList(Expiry::read),
          in.readBoolean(),
          in.readIntArray(),
          in.readBoolean());
    }

    @Override
    public int tag() {
      return StorageTags.ERASE;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(process);
      out.writeVarLong(version);
      out.writeList(cutoffs, Expiry::write);
      out.writeBoolean(allPurged);
      out.writeIntArray(toSweep);
      out.writeBoolean(survey);
    }
  }

  public static ErasureReport read(ByteReader in) {
    return new ErasureReport(
        in.readVarLong(),
        in.readVarInt(),
        in.readString(),
        in.readBoolean(),
        in.readIntArray(),
        in.readVarInt(),
        in.readVarInt(),
        in.readBoolean() ? BucketResidue.read(in) : null);
  }

  @Override
  public int tag() {
    return StorageTags.ERASE_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(version);
    out.writeVarInt(node);
    out.writeString(obstacle);
    out.writeBoolean(scrubbed);
    out.writeIntArray(swept);
    out.writeVarInt(mayReturn);
    out.writeVarInt(youngTerms);
    out.writeBoolean(residue != null);
    if (residue != null) {
      residue.write(out);
    }
  }
}
