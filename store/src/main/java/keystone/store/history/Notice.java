package keystone.store.history;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.Level;
import keystone.wire.history.Framed;

/**
 * Tells other runs what a backup is about to do with some objects of a bucket (K11). A
 * <em>plan</em> names those that a backup needs, from before it copies any. A <em>removal</em>
 * names those that a run may delete. {@link HistoryLayout} has their names. Each is {@link Framed}:
 *
 * <pre>
 * int64 office, int64 version, list of object names
 * </pre>
 *
 * @param office with the version, a mark of the directory's history at or after a plan's backup.
 *     Its size is fixed, since each worker writes the plan again while others may read it
 */
public record Notice(long office, long version, Set<String> objects) {
  private static final int FORMAT = 1;

  public static Notice removal(Set<String> objects) {
    return new Notice(0, 0, objects);
  }

  public static Notice decode(byte[] object, String name) {
    ByteReader in = Framed.open(object, name, FORMAT);
    return new Notice(
        in.readLong(), in.readLong(), new HashSet<>(in.readList(ByteReader::readString)));
  }

  public ByteBuffer encode() {
    return Framed.encode(
        FORMAT,
        Level.FIRST.number(),
        out -> {
          out.writeLong(office);
          out.writeLong(version);
          out.writeList(objects, (object, to) -> to.writeString(object));
        });
  }
}
