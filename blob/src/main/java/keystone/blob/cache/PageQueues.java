package keystone.blob.cache;

import io.netty.channel.epoll.Epoll;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import keystone.runtime.DirectReads;
import keystone.wire.netty.NettyLoop;
import org.jspecify.annotations.Nullable;

/** The {@link PageQueue} of each read loop, and the open files that they share. Thread-safe. */
public final class PageQueues implements AutoCloseable {
  /**
   * A solid-state disk gains little from more at once, and reads that it holds cannot be ordered.
   */
  private static final int SLOTS_IN_ALL = 128;

  private static final int LEAST_SLOTS = 16;

  private final Path folder;
  private final Executor diskThreads;
  private final List<PageQueue> queues = new CopyOnWriteArrayList<>();
  private final Map<Thread, PageQueue> ofThread = new ConcurrentHashMap<>();
  private final Map<Long, Integer> descriptors = new ConcurrentHashMap<>();

  /** For a folder that allows direct reads. */
  public PageQueues(Path folder, Executor diskThreads) {
    this.folder = folder;
    this.diskThreads = diskThreads;
  }

  /**
   * Gives each loop a queue for as long as it runs, if the system can batch reads. The first one
   * usually serves every read, and is paced, so it uses a slot only once a millisecond.
   */
  public void attach(List<NettyLoop> loops) {
    int share = Math.max(LEAST_SLOTS, SLOTS_IN_ALL / loops.size());
    for (NettyLoop loop : Epoll.isAvailable() ? loops : List.<NettyLoop>of()) {
      int slots = loop.equals(loops.getFirst()) ? SLOTS_IN_ALL : share;
      DirectReads device = DirectReads.open(slots, PageQueue.MAX_PAGES * RegionFile.PAGE_BYTES);
      if (device != null) {
        PageQueue queue = new PageQueue(loop, device, slots, this::descriptorOf);
        queue.register();
        queues.add(queue);
        loop.execute(() -> ofThread.put(Thread.currentThread(), queue));
      }
    }
  }

  /** The calling thread's, if it has one. */
  @Nullable PageQueue current() {
    return ofThread.get(Thread.currentThread());
  }

  /**
   * Lets go of a file that has been deleted, so that its space comes back. A loop may be about to
   * submit the descriptor, whose number could then be another file's, so each must finish its task.
   */
  void deleted(long fileId) {
    Integer file = descriptors.remove(fileId);
    if (file != null) {
      onAll(queue -> CompletableFuture.runAsync(() -> {}, queue.loop))
          .thenRunAsync(() -> DirectReads.closeFile(file), diskThreads);
    }
  }

  /** Closes the files once the loops have stopped. */
  @Override
  public void close() {
    onAll(queue -> queue.closed)
        .thenRun(() -> {
          for (long fileId : List.copyOf(descriptors.keySet())) {
            Integer file = descriptors.remove(fileId);
            if (file != null) {
              DirectReads.closeFile(file);
            }
          }
        });
  }

  private CompletableFuture<Void> onAll(Function<PageQueue, CompletableFuture<Void>> step) {
    return CompletableFuture.allOf(queues.stream().map(step).toArray(CompletableFuture<?>[]::new));
  }

  /** The cache has the file open already, so opening it again does not wait for the disk. */
  private int descriptorOf(long fileId) {
    Integer file = descriptors.get(fileId);
    if (file == null) {
      file =
          descriptors.computeIfAbsent(
              fileId, _ -> DirectReads.openFile(folder.resolve(RegionFile.fileName(fileId))));
    }
    return file == null ? -1 : file;
  }
}
