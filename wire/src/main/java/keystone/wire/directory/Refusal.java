package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/** Tells a process why the directory will never serve it. */
public record Refusal(String reason) implements Message {
  public static final int TAG = 6;

  public static final Refusal OTHER_CLUSTER =
      new Refusal("it belongs to another cluster than this directory");

  @Override
  public int tag() {
    return TAG;
  }

  public static Refusal read(ByteReader in) {
    return new Refusal(in.readString());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeString(reason);
  }
}
