package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * How far a storage process has durably written its log. The directory logs these before whatever
 * relies on those writes, so a folder that returns without them is known for an old one (P7).
 */
public record LogPosition(int incarnation, long end) {
  public static LogPosition read(ByteReader in) {
    return new LogPosition(in.readVarInt(), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(incarnation);
    out.writeVarLong(end);
  }
}
