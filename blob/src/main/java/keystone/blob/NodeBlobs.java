package keystone.blob;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.blob.cache.PageQueue;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.blob.schedule.BlobScheduler;
import keystone.runtime.FileDisk;
import keystone.wire.netty.NettyLoop;

/** A storage node's way to its objects: the disk cache, over the scheduler, over the S3 client. */
public final class NodeBlobs implements AutoCloseable {
  /** For writes and large reads; and for all reads where the system cannot batch them. */
  private static final int DISK_THREADS = 16;

  private final NettyLoop loop;
  private final ExecutorService diskThreads =
      Executors.newFixedThreadPool(DISK_THREADS, new DefaultThreadFactory("disk-cache", true));
  private final BlobScheduler scheduler;
  private final CachingBlobStore store;

  private NodeBlobs(BlobStore source, NettyLoop loop, Path cacheFolder, long cacheBytes) throws IOException {
    this.loop = loop;
    scheduler = new BlobScheduler(source, loop);
    store = cacheBytes == 0 ? CachingBlobStore.none(scheduler) : openCache(cacheFolder, cacheBytes);
  }

  private DiskCache openCache(Path folder, long capacityBytes) throws IOException {
    FileDisk disk = FileDisk.direct(folder);
    PageQueue queue = disk.isDirect() ? PageQueue.start(folder, diskThreads) : null;
    return new DiskCache(scheduler, disk, capacityBytes, loop, diskThreads, queue);
  }

  /**
   * Waits for neither the network nor the cache's contents.
   *
   * @param cacheFolder a folder for the cache alone
   * @param cacheBytes the most that the cache may hold; 0 for none
   */
  public static NodeBlobs open(S3Settings settings, Path cacheFolder, long cacheBytes)
      throws IOException {
    NettyLoop loop = new NettyLoop("blob");
    return new NodeBlobs(S3BlobStore.open(settings, loop), loop, cacheFolder, cacheBytes);
  }

  /** The same layers over any store. */
  public static NodeBlobs over(BlobStore source, Path cacheFolder, long cacheBytes) {
    try {
      return new NodeBlobs(source, new NettyLoop("blob"), cacheFolder, cacheBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public CachingBlobStore store() {
    return store;
  }

  public BlobScheduler scheduler() {
    return scheduler;
  }

  @Override
  public void close() {
    store.close();
    loop.close();
    diskThreads.close();
  }
}
