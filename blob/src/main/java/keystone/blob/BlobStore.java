package keystone.blob;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import keystone.wire.storage.BucketResidue;
import org.jspecify.annotations.Nullable;

/**
 * Named, immutable objects. A name is written once and never reused, so any copy of an object's
 * bytes stays valid for as long as the name is referred to.
 *
 * <p>Any thread may call, and no call blocks. Futures complete on a thread of the store's choosing:
 * a single-threaded caller hops back to its own loop, and nobody blocks in a callback. They fail
 * with a {@link BlobException}.
 *
 * <p>Names are paths of letters, digits and {@code -_.}, with {@code /} between the parts.
 */
public interface BlobStore extends AutoCloseable {
  /**
   * Reads exactly {@code length} bytes, or fails: the answer is never short. Several callers may be
   * handed the same array, so none may change it.
   */
  CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency);

  /**
   * Stores the buffer's remaining bytes, durably once the future completes. The buffer's position
   * is left alone, and its bytes must not change until then. A failed put may have taken effect.
   */
  CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority);

  /** Starts an object that is too large to hold in memory at once. */
  BlobUpload upload(String name, Priority priority);

  /** Removes an object. Removing one that does not exist succeeds. */
  CompletableFuture<Void> delete(String name);

  /** Lists every object whose name starts with the prefix, in order of name. */
  CompletableFuture<List<BlobInfo>> list(String prefix);

  /**
   * Asks the store in which ways it may still hold objects that have been deleted. Call it on the
   * {@link #origin}. The future does not fail.
   *
   * @param isData tells the names that matter
   */
  default CompletableFuture<BucketResidue> residue(Predicate<String> isData) {
    return CompletableFuture.completedFuture(BucketResidue.NONE);
  }

  /** Whether a new object had better take another name, since this one's server is silent. */
  default boolean avoids(String name) {
    return false;
  }

  /**
   * Whether this name's server is the one at which the caller's small objects are gathering for a
   * moment, so that they share the requests that confirm them (B7). One name in so many is.
   */
  default boolean gathers(String name) {
    return !avoids(name);
  }

  /** The store beneath any cache and scheduler, which shows what the bucket itself holds. */
  default BlobStore origin() {
    return this;
  }

  /** Sets who is asked before a change follows a failure. Call it on the {@link #origin}. */
  default void guardWrites(WriteGuard guard) {}

  /**
   * Names an object that no other endpoint has, by which connections are to recognize this one
   * (B10). Call it on the store of one of the {@link #endpoints}. It holds for the whole store too.
   * Null ends that.
   *
   * @param seen whether the caller has found it there. Otherwise it counts once it has been read
   */
  default void recognizeBy(@Nullable String name, boolean seen) {}

  /** The servers that hold the objects, in order. */
  default List<Endpoint> endpoints() {
    return List.of(new Endpoint("", "the blob store", origin()));
  }

  /** Releases threads and connections. Requests still running may fail. */
  @Override
  default void close() {}
}
