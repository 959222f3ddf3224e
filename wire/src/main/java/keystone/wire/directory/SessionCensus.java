package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Tells a node that has asked which sessions have ended for good. Every partition has confirmed
 * that it holds no import of theirs that is not in its manifest (C3).
 *
 * @param imageVersion that of the image at the same moment
 * @param ownerEpoch that of the bucket's owner record then
 * @param lastId the highest id so far
 * @param unretired the live sessions, and those that are still being cleaned up
 */
public record SessionCensus(long imageVersion, int ownerEpoch, long lastId, List<Long> unretired)
    implements Message {
  public static final int TAG = 40;

  @Override
  public int tag() {
    return TAG;
  }

  public static SessionCensus read(ByteReader in) {
    return new SessionCensus(
        in.readVarLong(), in.readVarInt(), in.readVarLong(), in.readList(ByteReader::readVarLong));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(imageVersion);
    out.writeVarInt(ownerEpoch);
    out.writeVarLong(lastId);
    out.writeList(unretired, (id, to) -> to.writeVarLong(id));
  }
}
