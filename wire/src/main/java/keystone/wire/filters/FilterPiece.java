package keystone.wire.filters;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;

/**
 * Leaves some of a filter's bits with a node or, if it has none, asks for them. The answer is of
 * the same kind, and has bits only if they were asked for and are held.
 */
public record FilterPiece(long id, long name, byte[] bits) implements Message {

  public static FilterPiece read(ByteReader in) {
    return new FilterPiece(in.readLong(), in.readLong(), in.readBytes());
  }

  @Override
  public int tag() {
    return StorageTags.FILTER_PIECE;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(name);
    out.writeBytes(bits);
  }
}
