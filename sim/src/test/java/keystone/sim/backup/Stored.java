package keystone.sim.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;

/** Looks at the bytes of a bucket's objects. */
final class Stored {
  private Stored() {}

  static byte[] contents(BlobStore bucket, BlobInfo object) {
    return bucket
        .get(object.name(), 0, (int) object.sizeBytes(), Urgency.BACKGROUND)
        .join()
        .clone();
  }

  /** The names of the objects in which a text occurs. */
  static List<String> holdersOf(BlobStore bucket, String text) {
    return bucket.list("").join().stream()
        .filter(object -> new String(contents(bucket, object), ISO_8859_1).contains(text))
        .map(BlobInfo::name)
        .toList();
  }
}
