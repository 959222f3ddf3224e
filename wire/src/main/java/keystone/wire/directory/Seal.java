package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Names a small object that one process has written to one endpoint, beside the seal before it. A
 * bucket that holds the endpoint's latest seal holds all that manifests name there (B8).
 *
 * @param endpoint its position in the list
 * @param tenure that of the bucket's claim. A hand-over begins the numbers afresh
 * @param number 1 for the first
 * @param nonce tells apart the attempts at one number, of which the directory logs only one
 */
public record Seal(int endpoint, int tenure, long number, long nonce) {
  public static Seal read(ByteReader in) {
    return new Seal(in.readVarInt(), in.readVarInt(), in.readVarLong(), in.readLong());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(endpoint);
    out.writeVarInt(tenure);
    out.writeVarLong(number);
    out.writeLong(nonce);
  }
}
