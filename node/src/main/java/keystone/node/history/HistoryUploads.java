package keystone.node.history;

import java.nio.ByteBuffer;
import java.util.function.LongFunction;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.history.HistoryLayout;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;

/**
 * Uploads the objects of history. Its methods block the calling fiber. What they leave in vain is
 * swept with the archive.
 */
record HistoryUploads(Loop loop, BlobStore blobs) {
  static HistoryLayout layoutOf(ClusterImage image) {
    return new HistoryLayout(image.clusterId(), image.ownerRecord().ownerEpoch());
  }

  /** Returns the object's name, which is made from a nonce. */
  String put(LongFunction<String> names, ByteBuffer content) {
    String name;
    do {
      name = names.apply(loop.random().nextLong());
    } while (blobs.avoids(name));
    Fiber.await(blobs.put(name, content, Priority.DURABILITY));
    return name;
  }

  ChangeFileRef put(HistoryLayout layout, ChangeFile file, long after, long through) {
    ByteBuffer bytes = file.encode();
    int sizeBytes = bytes.remaining();
    LongFunction<String> names =
        file.asksForEnds()
            ? nonce -> layout.changesThatAsk(after, through, nonce)
            : nonce -> layout.changes(after, through, nonce);
    return file.ref(put(names, bytes), sizeBytes, after, through);
  }
}
