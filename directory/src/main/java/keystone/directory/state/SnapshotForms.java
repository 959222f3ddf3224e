package keystone.directory.state;

import java.util.Objects;
import keystone.model.io.ByteReader;
import keystone.model.io.Level;
import keystone.wire.Message;

/**
 * A member holds its snapshot with the checkpoints' catalogs as differences, at any format level,
 * and members of this build send it so. But below level 4, a build of that level may read its file
 * or ask for its state, and must find every catalog whole.
 */
public final class SnapshotForms {
  private SnapshotForms() {}

  /** All that remains of the input, as a member holds it. Only format 5 has whole catalogs. */
  public static byte[] compact(ByteReader in) {
    return in.remaining() > 0 && in.rest().readByte() == CapturedState.FORMAT_OF_WHOLE_CATALOGS
        ? DirectoryState.read(in).snapshot()
        : in.readRaw(in.remaining());
  }

  /**
   * As every build of its level reads it. It stays compact if the other form would not fit in a
   * message, since no member of an earlier build could then join the rest.
   */
  public static byte[] forItsLevel(byte[] snapshot) {
    if (snapshot.length == 0
        || snapshot[0] != CapturedState.FORMAT
        || Level.FOURTH.isIn(snapshot[1])) {
      return snapshot;
    }
    return Objects.requireNonNullElse(
        DirectoryState.restore(snapshot).capture().encodeWhole(Message.MAX_BYTES), snapshot);
  }
}
