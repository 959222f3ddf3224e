package keystone.sim.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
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

  /** Gives what puts a bucket back to how it is now. */
  static Runnable snapshot(BlobStore bucket) {
    MemoryBlobStore saved = copyOf(bucket);
    return () -> {
      bucket.list("").join().forEach(object -> bucket.delete(object.name()).join());
      copy(saved, bucket, _ -> true);
    };
  }

  static MemoryBlobStore copyOf(BlobStore bucket) {
    MemoryBlobStore copy = new MemoryBlobStore(Runnable::run);
    copy(bucket, copy, _ -> true);
    return copy;
  }

  static void copy(BlobStore from, BlobStore to, Predicate<String> names) {
    for (BlobInfo object : from.list("").join()) {
      if (names.test(object.name())) {
        to.put(object.name(), ByteBuffer.wrap(contents(from, object)), Priority.DURABILITY).join();
      }
    }
  }
}
