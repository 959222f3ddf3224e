package keystone.wire.storage;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;

/**
 * Says that a {@link Read} must wait, for cold data or for its team's turn. So every read gets some
 * answer at once, and a proxy can tell a cold read from a late node (R9).
 *
 * @param resident as in {@link ReadReply}
 * @param queued from {@link Level#THIRD} on, whether it waits only for the node's core. If it then
 *     misses, a second notice says so
 */
public record SetAside(long requestId, boolean resident, boolean queued) implements Message {
  public static SetAside read(ByteReader in) {
    return new SetAside(
        in.readVarLong(), in.readBoolean(), in.has(Level.THIRD) && in.readBoolean());
  }

  @Override
  public int tag() {
    return StorageTags.SET_ASIDE;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(requestId);
    out.writeBoolean(resident);
    if (out.has(Level.THIRD)) {
      out.writeBoolean(queued);
    }
  }
}
