package keystone.node;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import keystone.blob.BlobInfo;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;

/** Copies buckets, and puts one in another's place. */
final class Buckets {
  private Buckets() {}

  static MemoryBlobStore empty() {
    return new MemoryBlobStore(Runnable::run);
  }

  static MemoryBlobStore copyOf(MemoryBlobStore bucket) {
    return copy(bucket, empty(), _ -> true);
  }

  /** Returns what the bucket held. */
  static MemoryBlobStore swap(MemoryBlobStore bucket, MemoryBlobStore contents) {
    MemoryBlobStore before = copyOf(bucket);
    List.copyOf(bucket.names()).forEach(bucket::delete);
    copy(contents, bucket, _ -> true);
    return before;
  }

  /** Returns the bucket that it has copied to. */
  static MemoryBlobStore copy(MemoryBlobStore from, MemoryBlobStore to, Predicate<String> names) {
    for (BlobInfo object : from.list("").join()) {
      if (names.test(object.name())) {
        byte[] bytes =
            from.get(object.name(), 0, (int) object.sizeBytes(), Urgency.BACKGROUND).join();
        to.put(object.name(), ByteBuffer.wrap(bytes), Priority.BACKGROUND).join();
      }
    }
    return to;
  }
}
