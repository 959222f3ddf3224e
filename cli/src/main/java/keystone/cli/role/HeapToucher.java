package keystone.cli.role;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import keystone.cli.role.Mappings.Range;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux map pages a little before the collector first uses them. It would otherwise take those
 * faults inside its pauses, and in a virtual machine one of them makes a pause of 2 ms last 30.
 * Touching the whole heap at the start would delay every restart by seconds, and take memory that a
 * small graph never needs.
 *
 * <p>G1 fills old regions from the bottom of the heap up, and young ones from the top down. Beside
 * the heap it has a bitmap and tables, of a fiftieth of its size.
 */
final class HeapToucher implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(HeapToucher.class);
  private static final long STEP_BYTES = 2L << 20;
  private static final long START_ABOVE_BYTES = 192L << 20;
  private static final long AHEAD_BYTES = 64L << 20;

  /** Survivors are copied to new regions, of up to an eighth of the young generation. */
  private static final int YOUNG_PER_SURVIVOR = 8;

  private static final long IDLE_NANOS = MILLISECONDS.toNanos(200);
  private static final Pattern G1_RANGE =
      Pattern.compile("garbage-first .*\\[0x([0-9a-f]+), 0x([0-9a-f]+)\\)");

  private HeapToucher() {}

  static void start() {
    if (System.getProperty("os.name").equals("Linux")) {
      Thread.ofPlatform().daemon().name("heap-toucher").start(new HeapToucher());
    }
  }

  @Override
  public void run() {
    Runtime runtime = Runtime.getRuntime();
    while (runtime.totalMemory() - runtime.freeMemory() < START_ABOVE_BYTES) {
      LockSupport.parkNanos(IDLE_NANOS);
    }
    try {
      Matcher heap = G1_RANGE.matcher(describeHeap());
      if (heap.find()) {
        keepAhead(Range.of(heap));
      }
    } catch (IOException | JMException | RuntimeException e) {
      LOG.warn("The heap's pages will be mapped only as they are used", e);
    }
  }

  private static void keepAhead(Range heap) throws IOException {
    List<String> lines =
        Files.readAllLines(Path.of("/proc/self/smaps"), StandardCharsets.ISO_8859_1);
    long youngBytes =
        pool("G1 Eden Space").getUsage().getCommitted()
            + pool("G1 Survivor Space").getUsage().getCommitted();
    long youngFrom = (heap.to() - youngBytes - youngBytes / YOUNG_PER_SURVIVOR) & -STEP_BYTES;
    touch(new Range(Math.max(heap.from(), youngFrom), heap.to()));
    Mappings.hugeBeside(heap, lines).forEach(HeapToucher::touch);

    MemoryPoolMXBean old = pool("G1 Old Gen");
    for (long at = heap.from(); at < youngFrom; at += STEP_BYTES) {
      while (at - heap.from() >= reach(old.getUsage().getUsed())) {
        LockSupport.parkNanos(IDLE_NANOS);
      }
      touch(new Range(at, at + STEP_BYTES));
    }
  }

  /** Regions are not filled to their ends, and large arrays leave holes between them. */
  private static long reach(long oldBytes) {
    return oldBytes + oldBytes / 8 + AHEAD_BYTES;
  }

  /** Takes at most half of a core. A part that the collector has given back is passed over. */
  private static void touch(Range range) {
    for (long at = range.from(); at < range.to(); at += STEP_BYTES) {
      long startNanos = System.nanoTime();
      var _ = Libc.populate(at, Math.min(STEP_BYTES, range.to() - at));
      LockSupport.parkNanos(System.nanoTime() - startNanos);
    }
  }

  private static MemoryPoolMXBean pool(String name) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static String describeHeap() throws JMException {
    return (String)
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcHeapInfo",
                new Object[0],
                new String[0]);
  }
}
