package keystone.wire.storage;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.change.ReadSetEntry;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition's primary to make its share of a transaction, or a part of that, durable as
 * pending. The holds follow from the changes. It may be sent any number of times, always with the
 * same content.
 *
 * @param process the one that may take it, as {@code ClusterImage.process} names it
 * @param team the {@link keystone.model.catalog.Team#badge} of those whose room it takes
 * @param readSet what must still be true for a speculative write to be prepared (W11)
 * @param replaces an earlier prepare of the same work, which is aborted in the same step (W12)
 * @param snapshot the version that the transaction read
 */
public record Prepare(
    long process,
    int partition,
    int team,
    Part part,
    List<ReadSetEntry> readSet,
    @Nullable TransactionId replaces,
    TransactionId id,
    long snapshot,
    List<Change> changes)
    implements ForPrimary {
  /** The most that one partition's share of a transaction may take, encoded. */
  public static final int MAX_BYTES = 64 << 20;

  /**
   * The most read-set entries that one may have. Its primary checks them on its one writing thread.
   */
  public static final int MAX_READ_SET = 32;

  /**
   * Where a prepare stands in a transaction that is sent in rounds (W13).
   *
   * @param number how many parts of this share came before it
   * @param shareBytes the whole share's size, encoded
   * @param remainingBytes the most {@link Room} that this round and the later ones take on one
   *     node. The first round leaves out the records that its deletes have room for (W14)
   * @param divisible the transaction has several shares at one primary's node
   */
  public record Part(int number, int shareBytes, long remainingBytes, boolean divisible) {
    /** The share of a transaction that takes one round. */
    public static final Part WHOLE = new Part(0, 0, 0, false);

    public boolean isWhole() {
      return remainingBytes == 0;
    }

    static Part read(ByteReader in) {
      long remainingBytes = in.readVarLong();
      return remainingBytes == 0
          ? WHOLE
          : new Part(in.readVarInt(), in.readVarInt(), remainingBytes, in.readBoolean());
    }

    void write(ByteWriter out) {
      out.writeVarLong(remainingBytes);
      if (!isWhole()) {
        out.writeVarInt(number);
        out.writeVarInt(shareBytes);
        out.writeBoolean(divisible);
      }
    }
  }

  /** One that names no receiver yet. */
  public Prepare(
      int partition,
      int team,
      Part part,
      List<ReadSetEntry> readSet,
      TransactionId id,
      long snapshot,
      List<Change> changes) {
    this(0, partition, team, part, readSet, null, id, snapshot, changes);
  }

  /** A whole share of the system's own, whose version was up to date when it began. */
  public Prepare(int partition, TransactionId id, long snapshot, List<Change> changes) {
    this(partition, 0, Part.WHOLE, List.of(), id, snapshot, changes);
  }

  @Override
  public Prepare addressedTo(long receiver) {
    return new Prepare(receiver, partition, team, part, readSet, replaces, id, snapshot, changes);
  }

  public Prepare replacing(@Nullable TransactionId earlier) {
    return new Prepare(process, partition, team, part, readSet, earlier, id, snapshot, changes);
  }

  /** Moves past the start of a message, to the part that is the body of its log record. */
  public static void skipToRecord(ByteReader in) {
    in.readLong();
    in.readVarInt();
    in.readVarInt();
    Part.read(in);
    in.readList(ReadSetEntry::read);
    in.readOptional(TransactionId::read);
  }

  public static Prepare read(ByteReader in) {
    return new Prepare(
        in.readLong(),
        in.readVarInt(),
        in.readVarInt(),
        Part.read(in),
        in.readList(ReadSetEntry::read),
        in.readOptional(TransactionId::read),
        TransactionId.read(in),
        in.readVarLong(),
        ChangeCodec.readAll(in));
  }

  @Override
  public int tag() {
    return StorageTags.PREPARE;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(process);
    out.writeVarInt(partition);
    out.writeVarInt(team);
    part.write(out);
    out.writeList(readSet, ReadSetEntry::write);
    out.writeOptional(replaces, TransactionId::write);
    id.write(out);
    out.writeVarLong(snapshot);
    ChangeCodec.writeAll(out, changes);
  }
}
