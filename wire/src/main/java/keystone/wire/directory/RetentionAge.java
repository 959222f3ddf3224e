package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A process's word that time has passed since a retention moved, whatever the time of day (E2).
 *
 * @param clockSeconds the time that the retention moved to, since 1970
 * @param ageMillis how long the process has known of that move, by its monotonic clock
 */
public record RetentionAge(int type, long clockSeconds, long ageMillis) {
  public static RetentionAge read(ByteReader in) {
    return new RetentionAge(in.readVarInt(), in.readSignedVarLong(), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(type);
    out.writeSignedVarLong(clockSeconds);
    out.writeVarLong(ageMillis);
  }
}
