package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Names a small object that one process has written to one endpoint, beside the upload barrier
 * before it. A bucket that holds the endpoint's latest upload barrier holds all that manifests name
 * there (B8).
 *
 * @param endpoint its position in the list
 * @param ownerEpoch that of the bucket's owner record. A hand-over begins the numbers afresh
 * @param number 1 for the first
 * @param nonce tells apart the attempts at one number, of which the directory logs only one
 */
public record UploadBarrier(int endpoint, int ownerEpoch, long number, long nonce) {
  public static UploadBarrier read(ByteReader in) {
    return new UploadBarrier(in.readVarInt(), in.readVarInt(), in.readVarLong(), in.readLong());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(endpoint);
    out.writeVarInt(ownerEpoch);
    out.writeVarLong(number);
    out.writeLong(nonce);
  }
}
