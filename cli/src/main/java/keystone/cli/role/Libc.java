package keystone.cli.role;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** The calls by which a server advises Linux. Each returns whether its advice was taken. */
final class Libc {
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final MethodHandle MADVISE = link("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SET_SCHEDULER =
      link("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

  private Libc() {}

  /** Maps the pages of a range, and changes no byte of them. */
  static boolean populate(long address, long bytes) {
    try {
      return (int) MADVISE.invokeExact(address, bytes, MADV_POPULATE_WRITE) == 0;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Has a thread give way to every ordinary one. */
  static boolean runWhenIdle(int threadId) {
    return setPolicy(threadId, SCHED_IDLE);
  }

  /** Undoes that, which takes {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. */
  static boolean runAsUsual(int threadId) {
    return setPolicy(threadId, SCHED_OTHER);
  }

  private static boolean setPolicy(int threadId, int policy) {
    try (Arena arena = Arena.ofConfined()) {
      return (int) SET_SCHEDULER.invokeExact(threadId, policy, arena.allocate(JAVA_INT)) == 0;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
