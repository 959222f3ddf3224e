package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;
import keystone.wire.Message;

/**
 * Carries an {@link AdminCommand}. Only the leader answers.
 *
 * @param office names the leader's term of office, and is 0 until it is known. A leader obeys only
 *     what names its own, and nothing that it has answered, so a late repeat cannot undo a later
 *     command
 * @param levels those that the sender's build supports
 */
public record AdminRequest(long id, long office, Levels levels, AdminCommand command)
    implements Message {
  public static final int TAG = 7;

  @Override
  public int tag() {
    return TAG;
  }

  public static AdminRequest read(ByteReader in) {
    return new AdminRequest(in.readLong(), in.readLong(), Levels.read(in), AdminCommand.read(in));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(office);
    levels.write(out);
    command.write(out);
  }
}
