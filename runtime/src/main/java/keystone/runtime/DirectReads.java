package keystone.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Linux's asynchronous reads, past the page cache: one system call starts many, and one collects
 * many. It is {@code io_submit} rather than io_uring, which container runtimes forbid by default.
 *
 * <p>A read has one of a fixed number of slots, with its buffer, from {@link #prepare} until it has
 * been reported. Offsets and lengths are multiples of 4 KiB. No call waits for the disk: a read
 * that would have to, for a lock or for room in the device's queue, fails. For one thread.
 */
public final class DirectReads implements AutoCloseable {
  /** What is told how a read ended. */
  public interface Completion {
    /** The count is negative if the read failed. */
    void ended(int slot, long bytesRead);
  }

  /** A processor's numbers for system calls, and its flag for direct access. */
  private record Abi(
      int setup, int destroy, int getEvents, int submit, int openAt, int close, int direct) {}

  private static final Map<String, Abi> ABIS =
      Map.of(
          "Linux amd64", new Abi(206, 207, 208, 209, 257, 3, 0x4000),
          "Linux aarch64", new Abi(0, 1, 4, 2, 56, 57, 0x10000));

  private static final @Nullable Abi OWN_ABI =
      ABIS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  private static final int WORKING_FOLDER = -100;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int NO_ACCESS_TIME = 0x40000;
  private static final int NO_WAIT = 8;
  private static final int SIGNALS_ITS_END = 1;
  private static final int ALIGNMENT = 4096;

  // The kernel's struct iocb, whose first field comes back as the first of its struct io_event.
  private static final long REQUEST_BYTES = 64;
  private static final long READ_FLAGS_AT = 12;
  private static final long FILE_AT = 20;
  private static final long BUFFER_AT = 24;
  private static final long LENGTH_AT = 32;
  private static final long OFFSET_AT = 40;
  private static final long FLAGS_AT = 56;
  private static final long SIGNAL_AT = 60;
  private static final long EVENT_BYTES = 32;
  private static final long RESULT_AT = 16;

  private final Abi abi;
  private final long context;
  private final int slots;
  private final long slotBytes;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment buffers;
  private final ByteBuffer[] views;
  private final MemorySegment requests;
  private final MemorySegment prepared;
  private final MemorySegment events;
  private int preparedCount;

  private DirectReads(Abi abi, long context, int slots, int slotBytes) {
    this.abi = abi;
    this.context = context;
    this.slots = slots;
    this.slotBytes = slotBytes;
    buffers = arena.allocate(slots * this.slotBytes, ALIGNMENT);
    views = new ByteBuffer[slots];
    Arrays.setAll(views, slot -> buffers.asSlice(slot * this.slotBytes, slotBytes).asByteBuffer());
    requests = arena.allocate(slots * REQUEST_BYTES, REQUEST_BYTES);
    prepared = arena.allocate(JAVA_LONG, slots);
    events = arena.allocate(slots * EVENT_BYTES, EVENT_BYTES);
  }

  /** Returns null if this system has no such reads, or does not allow them. */
  public static @Nullable DirectReads open(int slots, int slotBytes) {
    Abi abi = OWN_ABI;
    try (Arena scratch = Arena.ofConfined()) {
      MemorySegment context = scratch.allocate(JAVA_LONG);
      return abi == null || Kernel.call(abi.setup, slots, context.address(), 0, 0, 0) != 0
          ? null
          : new DirectReads(abi, context.get(JAVA_LONG, 0), slots, slotBytes);
    }
  }

  /** A descriptor to read one of this user's files by, or null. Only after an {@link #open}. */
  public static @Nullable Integer openFile(Path path) {
    Abi abi = Objects.requireNonNull(OWN_ABI);
    try (Arena scratch = Arena.ofConfined()) {
      long name = scratch.allocateFrom(path.toString()).address();
      int flags = abi.direct | CLOSE_ON_EXEC | NO_ACCESS_TIME;
      long file = Kernel.call(abi.openAt, WORKING_FOLDER, name, flags, 0, 0);
      return file < 0 ? null : (int) file;
    }
  }

  /** Reads of the file that have been submitted still finish. */
  public static void closeFile(int file) {
    Kernel.call(Objects.requireNonNull(OWN_ABI).close, file, 0, 0, 0, 0);
  }

  /** The signal is an eventfd, which the kernel raises when the read has ended. */
  public void prepare(int slot, int file, long offset, int length, int signal) {
    long at = slot * REQUEST_BYTES;
    requests.set(JAVA_LONG, at, slot);
    requests.set(JAVA_INT, at + READ_FLAGS_AT, NO_WAIT);
    requests.set(JAVA_INT, at + FILE_AT, file);
    requests.set(JAVA_LONG, at + BUFFER_AT, buffers.address() + slot * slotBytes);
    requests.set(JAVA_LONG, at + LENGTH_AT, Objects.checkIndex(length, slotBytes + 1));
    requests.set(JAVA_LONG, at + OFFSET_AT, offset);
    requests.set(JAVA_INT, at + FLAGS_AT, SIGNALS_ITS_END);
    requests.set(JAVA_INT, at + SIGNAL_AT, signal);
    prepared.setAtIndex(JAVA_LONG, preparedCount++, requests.address() + at);
  }

  /** Starts the prepared reads. Any that the kernel turns away is reported as failed, at once. */
  public void submit(Completion completion) {
    for (long done = 0; done < preparedCount; ) {
      long taken =
          Kernel.call(
              abi.submit,
              context,
              preparedCount - done,
              prepared.address() + done * Long.BYTES,
              0,
              0);
      if (taken <= 0) {
        long at = prepared.getAtIndex(JAVA_LONG, done) - requests.address();
        completion.ended((int) (at / REQUEST_BYTES), -1);
      }
      done += Math.max(1, taken);
    }
    preparedCount = 0;
  }

  /** Reports all the reads that have ended. */
  public void collect(Completion completion) {
    long count = Kernel.call(abi.getEvents, context, 0, slots, events.address(), 0);
    for (long at = 0; at < count * EVENT_BYTES; at += EVENT_BYTES) {
      completion.ended((int) events.get(JAVA_LONG, at), events.get(JAVA_LONG, at + RESULT_AT));
    }
  }

  /** A slot's buffer, whole. */
  public ByteBuffer buffer(int slot) {
    return views[slot].clear();
  }

  /** Waits for the reads that the kernel still has, since they write to the buffers. */
  @Override
  public void close() {
    try {
      Kernel.call(abi.destroy, context, 0, 0, 0, 0);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** A class of its own, so that it is linked only on a system that has the function. */
  @SuppressWarnings("restricted")
  private static final class Kernel {
    private static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));

    static long call(long number, long a, long b, long c, long d, long e) {
      try {
        return (long) SYSCALL.invokeExact(number, a, b, c, d, e);
      } catch (Throwable impossible) {
        throw new IllegalStateException("a system call threw", impossible);
      }
    }
  }
}
