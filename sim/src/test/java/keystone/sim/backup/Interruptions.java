package keystone.sim.backup;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;

/** A command's views of a bucket, in which something happens before uploads of certain names. */
final class Interruptions {
  private Interruptions() {}

  static BlobStore fatalAt(BlobStore bucket, String upload) {
    return before(
        bucket,
        upload,
        () -> {
          throw new IllegalStateException("killed");
        });
  }

  static BlobStore before(BlobStore bucket, String upload, Runnable event) {
    return new ForwardingBlobStore(bucket) {
      @Override
      public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
        if (name.matches(upload)) {
          event.run();
        }
        return super.put(name, content, priority);
      }
    };
  }
}
