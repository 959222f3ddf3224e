package keystone.wire.directory;

import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/** Asks a follower to pass a tick on to the leader, which the proxy does not hear from (T9). */
public record ForwardedTick(Tick tick) implements Message {
  public static final int TAG = 22;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public int level(int offered) {
    return tick.level(offered);
  }

  @Override
  public void write(ByteWriter out) {
    tick.write(out);
  }
}
