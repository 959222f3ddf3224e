package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/** The leader's answer to a process whose build does not support the active level (V4). */
public record WrongLevel(int active) implements Message {
  public static final int TAG = 60;

  @Override
  public int tag() {
    return TAG;
  }

  public static WrongLevel read(ByteReader in) {
    return new WrongLevel(in.readByte());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeByte(active);
  }
}
