package keystone.blob;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.blob.cache.PageQueues;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.blob.schedule.BlobScheduler;
import keystone.runtime.FileDisk;
import keystone.wire.netty.NettyLoop;
import org.jspecify.annotations.Nullable;

/** A storage node's way to its objects: the disk cache, over the scheduler, over the S3 client. */
public final class NodeBlobs implements AutoCloseable {
  /**
   * A disk serves what it has been given in its own order, so each priority may give it only so
   * much. These threads make writes and large reads, and all reads where loops cannot batch them.
   */
  private static final Map<Priority, Integer> DISK_THREADS =
      Map.of(Priority.LOOKUP, 8, Priority.QUERY, 8, Priority.DURABILITY, 3, Priority.BACKGROUND, 2);

  private final NettyLoop loop;
  private final Map<Priority, ExecutorService> diskThreads = new EnumMap<>(Priority.class);
  private @Nullable PageQueues pageQueues;
  private final BlobScheduler scheduler;
  private final CachingBlobStore store;

  private NodeBlobs(BlobStore source, NettyLoop loop, Path cacheFolder, long cacheBytes)
      throws IOException {
    this.loop = loop;
    scheduler = new BlobScheduler(source, loop);
    if (cacheBytes == 0) {
      discardCache(cacheFolder);
      store = CachingBlobStore.none(scheduler);
    } else {
      store = openCache(cacheFolder, cacheBytes);
    }
  }

  /** No erasure would reach what an earlier process has left. The folder may be a mount. */
  private static void discardCache(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      FileDisk disk = new FileDisk(folder);
      for (String name : disk.list()) {
        disk.delete(name);
      }
    }
  }

  private DiskCache openCache(Path folder, long capacityBytes) throws IOException {
    FileDisk disk = FileDisk.direct(folder);
    ThreadFactory threads = new DefaultThreadFactory("disk-cache", true);
    DISK_THREADS.forEach((priority, count) ->
        diskThreads.put(priority, Executors.newFixedThreadPool(count, threads)));
    pageQueues = disk.isDirect() ? new PageQueues(folder, threadsOf(Priority.BACKGROUND)) : null;
    return new DiskCache(scheduler, disk, capacityBytes, loop, this::threadsOf, pageQueues);
  }

  private Executor threadsOf(Priority priority) {
    return Objects.requireNonNull(diskThreads.get(priority));
  }

  /**
   * Waits for neither the network nor the cache's contents.
   *
   * @param cacheFolder a folder for the cache alone
   * @param cacheBytes the most that the cache may hold; 0 for none, which empties the folder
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

  /** Lets these loops read the disk cache by themselves. They must stop before this is closed. */
  public void attach(List<NettyLoop> readLoops) {
    if (pageQueues != null) {
      pageQueues.attach(readLoops);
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
    diskThreads.values().forEach(ExecutorService::close);
  }
}
