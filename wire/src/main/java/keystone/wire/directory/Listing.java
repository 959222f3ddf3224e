package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What commits tell every proxy about an index: its {@link Outliers}, or its {@link WrittenValues}.
 *
 * @param hashes null if there are too many to list
 */
public record Listing(int index, long @Nullable [] hashes) {
  public static Listing unlisted(int index) {
    return new Listing(index, null);
  }

  /** How many it lists, but at least one. */
  public int weight() {
    return hashes == null ? 1 : hashes.length;
  }

  public static Listing read(ByteReader in) {
    return new Listing(in.readVarInt(), in.readOptional(Listing::readHashes));
  }

  private static long[] readHashes(ByteReader in) {
    long[] hashes = new long[in.readCount()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = in.readLong();
    }
    return hashes;
  }

  public void write(ByteWriter out) {
    out.writeVarInt(index);
    out.writeOptional(
        hashes,
        (listed, to) -> {
          to.writeVarInt(listed.length);
          for (long hash : listed) {
            to.writeLong(hash);
          }
        });
  }
}
