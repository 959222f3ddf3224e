package keystone.store.history;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.Level;
import keystone.wire.directory.Mark;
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
 * @param mark a point of the writer's history, at or after its backup. Its size is fixed, since
 *     each worker writes the plan again while others may read it
 */
public record Notice(Mark mark, Set<String> objects) {
  private static final int FORMAT = 1;

  public static Notice decode(byte[] object, String name) {
    ByteReader in = Framed.open(object, name, FORMAT);
    return new Notice(
        new Mark(in.readLong(), in.readLong()), new HashSet<>(in.readList(ByteReader::readString)));
  }

  public ByteBuffer encode() {
    return Framed.encode(
        FORMAT,
        Level.FIRST.number(),
        out -> {
          out.writeLong(mark.office());
          out.writeLong(mark.version());
          out.writeList(objects, (object, to) -> to.writeString(object));
        });
  }
}
