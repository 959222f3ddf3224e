package keystone.wire.storage;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Says that a {@link Read} must wait, for cold data or for its team's turn. So every read gets some
 * answer at once, and a proxy can tell a cold read from a late node (R9).
 *
 * @param resident as in {@link ReadReply}
 */
public record SetAside(long requestId, boolean resident) implements Message {
  public static SetAside read(ByteReader in) {
    return new SetAside(in.readVarLong(), in.readBoolean());
  }

  @Override
  public int tag() {
    return StorageTags.SET_ASIDE;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(requestId);
    out.writeBoolean(resident);
  }
}
