package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Why the directory does not serve, from a member that is waiting to compare logs.
 *
 * @param needsRepair whether the members' folders are at fault, so that waiting will not help
 */
public record Standstill(String reason, boolean needsRepair) implements Message {
  public static final int TAG = 20;

  @Override
  public int tag() {
    return TAG;
  }

  public static Standstill read(ByteReader in) {
    return new Standstill(in.readString(), in.readBoolean());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeString(reason);
    out.writeBoolean(needsRepair);
  }
}
