package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A point in the directory's history. Two histories that have parted can reach the same version,
 * but not in the same office.
 *
 * @param office the random id of the term of office that wrote the version
 */
public record Mark(long office, long version) {
  public static final Mark NONE = new Mark(0, 0);

  public boolean isKnown() {
    return office != 0;
  }

  public Mark orLater(Mark other) {
    return other.version > version ? other : this;
  }

  public static Mark read(ByteReader in) {
    return new Mark(in.readLong(), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeLong(office);
    out.writeVarLong(version);
  }
}
