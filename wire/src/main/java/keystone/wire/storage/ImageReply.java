package keystone.wire.storage;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Says how much of an image a joiner has. It promises no durability: an append's reply does.
 *
 * @param replaying it has all of it, and is still at work
 */
public record ImageReply(
    int partition, long epoch, int attempt, int receivedBytes, boolean replaying)
    implements Message {
  public static ImageReply read(ByteReader in) {
    return new ImageReply(
        in.readVarInt(), in.readVarLong(), in.readVarInt(), in.readVarInt(), in.readBoolean());
  }

  @Override
  public int tag() {
    return StorageTags.IMAGE_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarInt(partition);
    out.writeVarLong(epoch);
    out.writeVarInt(attempt);
    out.writeVarInt(receivedBytes);
    out.writeBoolean(replaying);
  }
}
