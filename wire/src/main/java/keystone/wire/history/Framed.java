package keystone.wire.history;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.runtime.Checked;

/** An object that is one {@link Checked} frame: a format byte, a format level, and its fields. */
public final class Framed {
  private Framed() {}

  public static ByteBuffer encode(int format, int level, Consumer<ByteWriter> fields) {
    ByteWriter payload = new ByteWriter();
    payload.writeByte(format);
    payload.writeLevel(level);
    fields.accept(payload);
    ByteWriter frame = new ByteWriter();
    Checked.write(payload.toArray(), frame);
    return frame.buffer();
  }

  public static ByteReader open(byte[] object, String name, int newestFormat) {
    byte[] payload = Checked.read(new ByteReader(object));
    if (payload == null) {
      throw damaged(name);
    }
    ByteReader in = new ByteReader(payload);
    in.readFormat(name, newestFormat);
    in.readLevel(name);
    return in;
  }

  static FormatException damaged(String name) {
    return new FormatException("the object " + name + " is damaged: it fails its checksum");
  }
}
