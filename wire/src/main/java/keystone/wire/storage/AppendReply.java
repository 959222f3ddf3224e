package keystone.wire.storage;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Answers an {@link Append}, once all that it logged is durable.
 *
 * @param process the one that every copy id of this message names: {@code ClusterImage.process}
 * @param logEnd how far that process has durably written its log (P7)
 * @param flushAboveBytes the sender is short of memory, and asks for partitions with a longer log
 *     than this to be flushed; or {@link #NO_PRESSURE}
 */
public record AppendReply(
    long process, long number, long logEnd, int flushAboveBytes, Room room, List<Entry> entries)
    implements Message {
  public static final int NO_PRESSURE = Integer.MAX_VALUE;

  /** How an entry fared. One that names the wrong copy or an old epoch gets no answer. */
  public enum Status {
    /** The replica's log is durable, and equal to the primary's, through the index. */
    MATCHED,
    /** The same, from a joiner whose caches are still filling. */
    MATCHED_COLD,
    /** The replica lacks the previous record. Send again, from the one after the index. */
    MISSING
  }

  /**
   * One partition's answer.
   *
   * @param epoch of the entry that is answered, which names the primary's copy
   * @param replicatedIndex what the replica knows to be replicated
   */
  public record Entry(
      int partition, long epoch, int serial, Status status, long index, long replicatedIndex) {
    private static final Status[] STATUSES = Status.values();

    static Entry read(ByteReader in) {
      return new Entry(
          in.readVarInt(),
          in.readVarLong(),
          in.readVarInt(),
          in.readEnum(STATUSES),
          in.readVarLong(),
          in.readVarLong());
    }

    void write(ByteWriter out) {
      out.writeVarInt(partition);
      out.writeVarLong(epoch);
      out.writeVarInt(serial);
      out.writeEnum(status);
      out.writeVarLong(index);
      out.writeVarLong(replicatedIndex);
    }
  }

  public static AppendReply read(ByteReader in) {
    return new AppendReply(
        in.readLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarInt(),
        Room.read(in),
        in.readList(Entry::read));
  }

  @Override
  public int tag() {
    return StorageTags.APPEND_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(process);
    out.writeVarLong(number);
    out.writeVarLong(logEnd);
    out.writeVarInt(flushAboveBytes);
    room.write(out);
    out.writeList(entries, Entry::write);
  }
}
