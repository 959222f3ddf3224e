package keystone.cli.role;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The compilers' thresholds, raised for a server's start. They are usually low, so that load is
 * soon served by good code. But a start runs much code that never runs again, and compiling that
 * took nearly half of its time. Long work, such as the replay of a log, still passes them. For one
 * thread at a time.
 */
final class LateCompilers {
  private static final Duration QUICK_HALF_LIFE = Duration.ofSeconds(1);

  private final List<Raised> raised = new ArrayList<>();

  /** Its variable is a 64-bit number, which the JVM reads whenever a method's counters overflow. */
  private record Raised(MemorySegment variable, long usual, long starting, Duration halfLife) {
    /** Returns whether it is back at its usual value. */
    boolean set(Duration sinceReady) {
      long halvings = Math.min(sinceReady.dividedBy(halfLife), Long.SIZE - 1);
      long value = Math.max(usual, starting >> halvings);
      variable.set(JAVA_LONG, 0, value);
      return value == usual;
    }
  }

  /** Raises them. The optimizing compiler's will halve in the given time. */
  LateCompilers(Duration halfLife) {
    Map<String, MemorySegment> flags = JvmFlags.startingWith("Tier");
    raise(flags, "Tier3InvocationThreshold", 1_600, QUICK_HALF_LIFE);
    raise(flags, "Tier3MinInvocationThreshold", 800, QUICK_HALF_LIFE);
    raise(flags, "Tier3CompileThreshold", 16_000, QUICK_HALF_LIFE);
    raise(flags, "Tier3BackEdgeThreshold", 80_000, QUICK_HALF_LIFE);
    raise(flags, "Tier4InvocationThreshold", 64_000, halfLife);
    raise(flags, "Tier4MinInvocationThreshold", 8_000, halfLife);
    raise(flags, "Tier4CompileThreshold", 192_000, halfLife);
    raise(flags, "Tier4BackEdgeThreshold", 512_000, halfLife);
    lower(Duration.ZERO);
  }

  /** Lowers them in steps, so that the hottest code goes first. Says if any is still raised. */
  boolean lower(Duration sinceReady) {
    raised.removeIf(threshold -> threshold.set(sinceReady));
    return !raised.isEmpty();
  }

  @SuppressWarnings("restricted")
  private void raise(Map<String, MemorySegment> flags, String name, long to, Duration halfLife) {
    MemorySegment address = flags.get(name);
    if (address != null) {
      MemorySegment variable = address.reinterpret(Long.BYTES);
      raised.add(new Raised(variable, variable.get(JAVA_LONG, 0), to, halfLife));
    }
  }
}
