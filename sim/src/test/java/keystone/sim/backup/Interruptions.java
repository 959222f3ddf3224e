package keystone.sim.backup;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;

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

  /** Refuses all uploads and deletes once so many have added or removed a name. */
  static BlobStore fatalAfterChanges(BlobStore bucket, int changes) {
    return new ForwardingBlobStore(bucket) {
      private int left = changes;

      @Override
      public synchronized CompletableFuture<Void> put(
          String name, ByteBuffer content, Priority priority) {
        // Each run would begin a new record of the endpoints, until one has ended it.
        count(!has(name) && !name.startsWith("history/endpoints/"));
        return super.put(name, content, priority);
      }

      @Override
      public synchronized CompletableFuture<Void> delete(String name) {
        count(has(name));
        return super.delete(name);
      }

      private boolean has(String name) {
        return list(name).join().stream().anyMatch(object -> object.name().equals(name));
      }

      private void count(boolean isChange) {
        if (left == 0) {
          throw new IllegalStateException("killed");
        }
        left -= isChange ? 1 : 0;
      }
    };
  }

  /** Objects that the bucket does not have are read from another. */
  static BlobStore readingFrom(BlobStore bucket, BlobStore other) {
    return new ForwardingBlobStore(bucket) {
      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        return super.get(name, offset, length, urgency)
            .exceptionallyCompose(_ -> other.get(name, offset, length, urgency));
      }
    };
  }

  static BlobStore beforeDeletes(BlobStore bucket, Runnable event) {
    return new ForwardingBlobStore(bucket) {
      @Override
      public synchronized CompletableFuture<Void> delete(String name) {
        event.run();
        return super.delete(name);
      }
    };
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
