package keystone.wire.history;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;

/**
 * Asks a node for the transactions that have committed in some of its copies (A1).
 *
 * @param process the one that may answer
 * @param ends those of the catalog at the last version
 * @param verdicts the commit versions of transactions that an earlier answer listed as pending
 */
public record ReadChanges(
    long id,
    long process,
    long through,
    EndProperties ends,
    List<Cursor> cursors,
    Map<TransactionId, Long> verdicts)
    implements Message {
  /** A copy, and the version after which its changes are wanted. */
  public record Cursor(int partition, int serial, long after) {
    static Cursor read(ByteReader in) {
      return new Cursor(in.readVarInt(), in.readVarInt(), in.readVarLong());
    }

    void write(ByteWriter out) {
      out.writeVarInt(partition);
      out.writeVarInt(serial);
      out.writeVarLong(after);
    }
  }

  @Override
  public int tag() {
    return StorageTags.READ_CHANGES;
  }

  public static ReadChanges read(ByteReader in) {
    return new ReadChanges(
        in.readLong(),
        in.readLong(),
        in.readVarLong(),
        EndProperties.read(in),
        in.readList(Cursor::read),
        in.readList(from -> Map.entry(TransactionId.read(from), from.readVarLong())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(process);
    out.writeVarLong(through);
    ends.write(out);
    out.writeList(cursors, Cursor::write);
    out.writeList(
        verdicts.entrySet(),
        (verdict, to) -> {
          verdict.getKey().write(to);
          to.writeVarLong(verdict.getValue());
        });
  }
}
