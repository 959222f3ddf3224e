package keystone.blob.cache;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.runtime.DirectReads;
import keystone.wire.netty.NettyLoop;
import org.jspecify.annotations.Nullable;

/**
 * One loop's small reads of the disk cache. It starts them in a batch at the end of a turn, and the
 * kernel reports their ends among the loop's sockets, so a miss passes through no other thread.
 * Lookups go first, and other queries cannot take all the slots. For that loop.
 */
final class PageQueue implements EpollIoHandle {
  static final int MAX_PAGES = 8;

  private static final int WAITING_PER_SLOT = 32;

  final NettyLoop loop;

  /** Completes when the loop has stopped. Reads that were waiting are never answered. */
  final CompletableFuture<Void> closed = new CompletableFuture<>();

  private final DirectReads device;
  private final FileDescriptor signal = Native.newEventFd();
  private final LongToIntFunction descriptors;
  private final SharedReads shared = new SharedReads();
  private final WaitingReads lookups;
  private final WaitingReads queries;
  private final @Nullable PageRead[] bySlot;
  private final ArrayDeque<Integer> freeSlots;
  private final DirectReads.Completion completion = this::ended;
  private final Runnable submit = this::submit;
  private final Runnable collect = this::collect;
  private boolean submitPlanned;

  /** The function gives a file's descriptor, which is valid for one task, or else -1. */
  PageQueue(NettyLoop loop, DirectReads device, int slots, LongToIntFunction descriptors) {
    this.loop = loop;
    this.device = device;
    this.descriptors = descriptors;
    lookups = new WaitingReads(slots * WAITING_PER_SLOT);
    queries = new WaitingReads(slots * WAITING_PER_SLOT);
    bySlot = new PageRead[slots];
    freeSlots = new ArrayDeque<>(IntStream.range(0, slots).boxed().toList());
  }

  /** Called on another thread. */
  void register() {
    IoRegistration registration =
        ((IoEventLoop) loop.eventLoop()).register(this).syncUninterruptibly().getNow();
    loop.execute(() -> registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET)));
  }

  void add(PageRead read) {
    if (shared.join(read)) {
      (read.urgency.priority() == Priority.LOOKUP ? lookups : queries).add(read);
      planSubmit();
    }
  }

  @Override
  public FileDescriptor fd() {
    return signal;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    NettyLoop.runGuarded(collect);
  }

  @Override
  public void close() throws IOException {
    if (!closed.isDone()) {
      device.close();
      closed.complete(null);
      signal.close();
    }
  }

  private void collect() {
    if (!closed.isDone()) {
      device.collect(completion);
    }
  }

  private void planSubmit() {
    if (!submitPlanned) {
      submitPlanned = true;
      loop.atEndOfTurn(submit);
    }
  }

  private void submit() {
    submitPlanned = false;
    if (!closed.isDone()) {
      prepare(lookups, 0);
      prepare(queries, bySlot.length / 4);
      device.submit(completion);
    }
  }

  private void prepare(WaitingReads waiting, int reservedSlots) {
    waiting.shedIfFull(this::refuse);
    while (!waiting.isEmpty() && freeSlots.size() > reservedSlots) {
      PageRead read = waiting.remove();
      if (read.result.isDone() || shared.isStarted(read)) {
        shared.leave(read);
        continue;
      }
      shared.start(read);
      int file = descriptors.applyAsInt(read.fileId);
      if (file < 0) {
        shared.end(read).forEach(PageRead::failed);
      } else {
        int slot = freeSlots.pop();
        bySlot[slot] = read;
        device.prepare(
            slot, file, read.span.fileOffset(), read.span.fileBytes(), signal.intValue());
      }
    }
  }

  private void refuse(PageRead read) {
    // Pages that another read has asked for cost nothing more.
    if (!shared.isStarted(read)) {
      read.result.completeExceptionally(
          BlobException.noRoom(
              BlobException.Queue.DISK, "too many reads are waiting for the disk"));
      shared.leave(read);
    }
  }

  private void ended(int slot, long bytesRead) {
    PageRead starter = Objects.requireNonNull(bySlot[slot]);
    bySlot[slot] = null;
    freeSlots.push(slot);
    if (!lookups.isEmpty() || !queries.isEmpty()) {
      planSubmit();
    }
    for (PageRead read : shared.end(starter)) {
      if (!read.result.isDone()) {
        deliver(read, slot, bytesRead);
      }
    }
  }

  private void deliver(PageRead read, int slot, long bytesRead) {
    try {
      if (bytesRead == read.span.fileBytes()) {
        read.arrived(device.buffer(slot));
      } else {
        read.failed();
      }
    } catch (IOException damaged) {
      read.failed();
    }
  }
}
