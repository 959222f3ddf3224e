package keystone.blob;

import java.util.function.BiFunction;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.blob.schedule.BlobScheduler;
import keystone.blob.schedule.PacedUploads;
import keystone.blob.schedule.WatchedStore;
import keystone.runtime.Loop;
import keystone.wire.netty.NettyLoop;

/**
 * A bucket as a command uses it, on a thread of its own. It sends no more at once than the link
 * carries, waits for a store that is slow, and gives up on one that is silent.
 */
public final class CommandBlobs extends ForwardingBlobStore {
  /** How long a command bears a store that is silent, or fails. */
  public static final int PATIENCE_SECONDS = 30;

  private final NettyLoop loop;

  private CommandBlobs(BlobStore store, NettyLoop loop) {
    super(store);
    this.loop = loop;
  }

  /** Its reads are paced too, and tried again. */
  public static BlobStore forCopying(S3Settings settings) {
    return open(settings, BlobScheduler::forFixedNames);
  }

  /** It keeps more uploads in flight, and tries a read once. */
  public static BlobStore forUploading(S3Settings settings) {
    return open(settings, (s3, loop) -> new PacedUploads(s3, loop, Thread::startVirtualThread));
  }

  private static BlobStore open(S3Settings settings, BiFunction<BlobStore, Loop, BlobStore> pace) {
    NettyLoop loop = new NettyLoop("blobs");
    BlobStore paced = pace.apply(S3BlobStore.openAwaitingRestarts(settings, loop), loop);
    return new CommandBlobs(new WatchedStore(paced, S3BlobStore.open(settings, loop), loop), loop);
  }

  @Override
  public void close() {
    super.close();
    loop.close();
  }
}
