package keystone.directory.admission;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * All that a member keeps on disk.
 *
 * @param term the highest that it has seen
 * @param snapshot empty if there is none
 * @param entries those after the snapshot, encoded
 */
public record StoredLog(
    long term, LogEnd snapshotEnd, byte[] snapshot, List<byte[]> entries, LogEnd end) {
  public static final StoredLog EMPTY = ofSnapshot(LogEnd.NONE, new byte[0]);

  public static StoredLog ofSnapshot(LogEnd end, byte[] snapshot) {
    return new StoredLog(end.term(), end, snapshot, List.of(), end);
  }

  public StoredLog inTerm(long newTerm) {
    return new StoredLog(newTerm, snapshotEnd, snapshot, entries, end);
  }

  StoredLog withSnapshot(byte[] other) {
    return new StoredLog(term, snapshotEnd, other, entries, end);
  }

  static StoredLog read(ByteReader in) {
    return new StoredLog(
        in.readVarLong(),
        LogEnd.read(in),
        in.readBytes(),
        in.readList(ByteReader::readBytes),
        LogEnd.read(in));
  }

  void write(ByteWriter out) {
    out.writeVarLong(term);
    snapshotEnd.write(out);
    out.writeBytes(snapshot);
    out.writeList(entries, (entry, to) -> to.writeBytes(entry));
    end.write(out);
  }
}
