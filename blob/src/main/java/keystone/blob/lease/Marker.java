package keystone.blob.lease;

import java.nio.ByteBuffer;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Checked;
import keystone.wire.directory.OwnerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The bucket's copy of a cluster's owner record (B1): the object {@code <cluster>/claim-<position>}
 * on each endpoint. Unlike data, it is overwritten. It holds a {@link Checked} frame, and then
 * zeros up to 4 KiB, so that one ranged read fetches it.
 *
 * <pre>
 * byte format, string bucket name, varint number of endpoints, {@link OwnerRecord}
 * </pre>
 */
public record Marker(String bucket, int endpoints, OwnerRecord ownerRecord) {
  static final int SIZE_BYTES = 4096;
  private static final int FORMAT = 1;

  /** Returns null for one that is damaged. */
  static @Nullable Marker decode(byte[] object) {
    byte[] payload = Checked.read(new ByteReader(object));
    if (payload == null) {
      return null;
    }
    ByteReader in = new ByteReader(payload);
    in.readFormat("the bucket's marker", FORMAT);
    return new Marker(in.readString(), in.readVarInt(), OwnerRecord.read(in));
  }

  ByteBuffer encode() {
    ByteWriter payload = new ByteWriter();
    payload.writeByte(FORMAT);
    payload.writeString(bucket);
    payload.writeVarInt(endpoints);
    ownerRecord.write(payload);
    ByteWriter frame = new ByteWriter();
    Checked.write(payload.toArray(), frame);
    return ByteBuffer.allocate(SIZE_BYTES).put(0, frame.toArray());
  }
}
