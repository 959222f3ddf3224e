package keystone.wire.storage;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.change.Premise;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Asks a partition's primary to make its share of a transaction durable, as pending. The holds
 * follow from the changes. It may be sent any number of times, always with the same content.
 *
 * @param premises what must still be true for a short write to be prepared (W11)
 * @param snapshot the version that the transaction read
 */
public record Prepare(
    int partition, List<Premise> premises, TransactionId id, long snapshot, List<Change> changes)
    implements Message {
  /** The most that one partition's share of a transaction may take, encoded. */
  public static final int MAX_BYTES = 64 << 20;

  /** The most premises that one may have. Its primary checks them on its one writing thread. */
  public static final int MAX_PREMISES = 32;

  /** The prepare of a transaction whose version was up to date when it began. */
  public Prepare(int partition, TransactionId id, long snapshot, List<Change> changes) {
    this(partition, List.of(), id, snapshot, changes);
  }

  /** Moves past the start of a message, to the part that is the body of its log record. */
  public static void skipToRecord(ByteReader in) {
    in.readVarInt();
    in.readList(Premise::read);
  }

  public static Prepare read(ByteReader in) {
    return new Prepare(
        in.readVarInt(),
        in.readList(Premise::read),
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
    out.writeVarInt(partition);
    out.writeList(premises, Premise::write);
    id.write(out);
    out.writeVarLong(snapshot);
    ChangeCodec.writeAll(out, changes);
  }
}
