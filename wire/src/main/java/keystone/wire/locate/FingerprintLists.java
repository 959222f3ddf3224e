package keystone.wire.locate;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** How messages hold fingerprints. */
public final class FingerprintLists {
  private FingerprintLists() {}

  public static long[] read(ByteReader in) {
    long[] fingerprints = new long[in.readCount()];
    for (int i = 0; i < fingerprints.length; i++) {
      fingerprints[i] =
          (long) in.readVarInt() << Integer.SIZE | Integer.toUnsignedLong(in.readInt());
    }
    return fingerprints;
  }

  public static void write(long[] fingerprints, ByteWriter out) {
    out.writeVarInt(fingerprints.length);
    for (long fingerprint : fingerprints) {
      out.writeVarInt((int) (fingerprint >>> Integer.SIZE));
      out.writeInt((int) fingerprint);
    }
  }
}
