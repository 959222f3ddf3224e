package keystone.wire.directory;

import java.util.function.Function;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;
import keystone.wire.Message;

/**
 * Announces a storage process. It is a compare-and-set on the node's incarnation, so that a late
 * message from a dead process cannot displace a live one.
 *
 * @param diskId random, made when the process finds its folder empty
 * @param replaces the latest incarnation that it has seen for its name, or 0
 * @param levels those that its build supports (V4)
 */
public record Registration(
    long clusterId,
    NodeProfile profile,
    long diskId,
    long processNonce,
    int replaces,
    Levels levels)
    implements Message {
  public static final int TAG = 3;

  @Override
  public int tag() {
    return TAG;
  }

  public static Registration read(ByteReader in) {
    return read(in, Levels::read);
  }

  /** For the directory's log, whose earlier formats hold no levels. */
  public static Registration read(ByteReader in, Function<ByteReader, Levels> levels) {
    return new Registration(
        in.readLong(),
        NodeProfile.read(in),
        in.readLong(),
        in.readLong(),
        in.readVarInt(),
        levels.apply(in));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(clusterId);
    profile.write(out);
    out.writeLong(diskId);
    out.writeLong(processNonce);
    out.writeVarInt(replaces);
    levels.write(out);
  }
}
