package keystone.wire.storage;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Log records from the primaries on one node to their replicas on another, for many partitions at
 * once. With no entries, it only asks how full the receiver's memory is.
 *
 * @param process the one that every copy id of this message names: {@code ClusterImage.process}
 * @param number rises with each batch, and is echoed, so that the sender can tell a slow peer
 * @param urgent a client is waiting, so the receiver starts a sync; otherwise it may wait for one
 * @param wantedBytes the room that a write has lately been refused, so that the receiver makes it;
 *     or 0
 */
public record Append(
    long process, long number, boolean urgent, long wantedBytes, List<Entry> entries)
    implements Message {
  /**
   * One partition's records, which may be none. The epoch names the sender's copy, since an epoch
   * has one primary.
   *
   * @param serial the serial of the receiver's copy id
   * @param previousIndex the record before the first, which the receiver must have with this term
   * @param replicatedIndex the last record that is known to be on every in-sync replica
   * @param bytes holds the encoded records from {@code offset}; it is borrowed, not copied
   */
  public record Entry(
      int partition,
      long epoch,
      int serial,
      long previousIndex,
      long previousTerm,
      long replicatedIndex,
      byte[] bytes,
      int offset,
      int length) {
    static Entry read(ByteReader in) {
      int length = in.readVarInt();
      return new Entry(
          in.readVarInt(),
          in.readVarLong(),
          in.readVarInt(),
          in.readVarLong(),
          in.readVarLong(),
          in.readVarLong(),
          in.array(),
          in.skip(length),
          length);
    }

    void write(ByteWriter out) {
      out.writeVarInt(length);
      out.writeVarInt(partition);
      out.writeVarLong(epoch);
      out.writeVarInt(serial);
      out.writeVarLong(previousIndex);
      out.writeVarLong(previousTerm);
      out.writeVarLong(replicatedIndex);
      out.writeRaw(bytes, offset, length);
    }
  }

  /** The entries' bytes are valid only as long as the reader's. */
  public static Append read(ByteReader in) {
    return new Append(
        in.readLong(),
        in.readVarLong(),
        in.readBoolean(),
        in.readVarLong(),
        in.readList(Entry::read));
  }

  @Override
  public int tag() {
    return StorageTags.APPEND;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(process);
    out.writeVarLong(number);
    out.writeBoolean(urgent);
    out.writeVarLong(wantedBytes);
    out.writeList(entries, Entry::write);
  }
}
