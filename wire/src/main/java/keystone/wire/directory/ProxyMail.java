package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * One proxy's question for another, or its answer. Proxies have no connections to each other, so
 * the directory's leader passes it on unread.
 *
 * @param from a session
 * @param to likewise
 */
public record ProxyMail(long from, long to, long id, boolean isAnswer, byte[] body)
    implements Message {
  public static final int TAG = 30;

  @Override
  public int tag() {
    return TAG;
  }

  public static ProxyMail read(ByteReader in) {
    return new ProxyMail(
        in.readVarLong(), in.readVarLong(), in.readLong(), in.readBoolean(), in.readBytes());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(from);
    out.writeVarLong(to);
    out.writeLong(id);
    out.writeBoolean(isAnswer);
    out.writeBytes(body);
  }
}
