package keystone.wire.storage;

import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Comes before each {@link ReadReply} of a node whose core loop has no time to spare for reads. A
 * proxy then sends even short ones to the read address (R13).
 */
public record Busy() implements Message {
  @Override
  public int tag() {
    return StorageTags.BUSY;
  }

  @Override
  public void write(ByteWriter out) {}
}
