package keystone.wire.directory;

import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/** A member tells a storage node that it has just begun to lead. It is only a hint. */
public record NewLeader() implements Message {
  public static final int TAG = 9;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {}
}
