package keystone.directory.state;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogDifference;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ImageDelta;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DirectoryState} on its way into a snapshot. The image and the checkpoints' catalogs are
 * large and immutable, and so are left to any thread.
 *
 * <p>Those catalogs are a count, and then each one's checkpoint's version and the catalog. Format 5
 * has them whole, the earliest first. Format 6 has the latest first, each as its difference from
 * the one before it, or from the image's.
 *
 * @param before the encoded tables that precede the catalogs
 * @param after those that follow them
 */
record CapturedState(
    ClusterImage image, byte[] before, NavigableMap<Long, Catalog> catalogs, byte[] after) {
  static final int FORMAT = 6;
  static final int FORMAT_OF_WHOLE_CATALOGS = ImageDelta.FORMAT;

  byte[] encode() {
    ByteWriter out = start(FORMAT);
    Catalog base = image.catalog();
    for (Map.Entry<Long, Catalog> entry : catalogs.reversed().entrySet()) {
      out.writeVarLong(entry.getKey());
      CatalogDifference.between(base, entry.getValue()).write(out);
      base = entry.getValue();
    }
    out.writeRaw(after, 0, after.length);
    return out.toArray();
  }

  /** In format 5, in the only large array that it takes, or null if that would pass the limit. */
  byte @Nullable [] encodeWhole(int maxBytes) {
    ByteWriter start = start(FORMAT_OF_WHOLE_CATALOGS);
    long[] sizeBytes = {start.size() + (long) after.length};
    forEachWhole(one -> sizeBytes[0] += one.size());
    if (sizeBytes[0] > maxBytes) {
      return null;
    }
    ByteWriter out = new ByteWriter((int) sizeBytes[0]);
    out.writeRaw(start.array(), 0, start.size());
    forEachWhole(one -> out.writeRaw(one.array(), 0, one.size()));
    out.writeRaw(after, 0, after.length);
    return out.array();
  }

  private void forEachWhole(Consumer<ByteWriter> encoded) {
    ByteWriter out = new ByteWriter();
    catalogs.forEach((version, catalog) -> {
      out.truncate(0);
      out.writeVarLong(version);
      catalog.write(out);
      encoded.accept(out);
    });
  }

  private ByteWriter start(int format) {
    ByteWriter out = new ByteWriter();
    out.writeByte(format);
    out.writeLevel(image.level());
    image.since(0).write(out);
    out.writeRaw(before, 0, before.length);
    out.writeVarInt(catalogs.size());
    return out;
  }

  /** In either format they come to share what they have in common, with the image's too. */
  static Map<Long, Catalog> readCatalogs(ByteReader in, int format, Catalog ofImage) {
    Map<Long, Catalog> catalogs = new TreeMap<>();
    Catalog last = ofImage;
    for (int left = in.readCount(); left > 0; left--) {
      long version = in.readVarLong();
      last =
          format < FORMAT
              ? Catalog.read(in).sharing(last)
              : CatalogDifference.read(in).applyTo(last);
      catalogs.put(version, last);
    }
    return catalogs;
  }
}
