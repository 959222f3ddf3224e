package keystone.cli.role;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import keystone.runtime.Monitored;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Steers a server's compilers from its start until it is warm. When a whole cluster starts on
 * shared cores, there is a minute's compiling to do, and the order decides when it can serve its
 * load. See journal/restart.md.
 */
public final class CompilerSchedule {
  private static final Duration HALF_LIFE = Duration.ofSeconds(3);

  /** A member has as much to compile as a node, and gains a fifth of a core by it. */
  private static final Duration HALF_LIFE_OF_A_MEMBER = Duration.ofSeconds(6);

  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration STEP = Duration.ofSeconds(1);
  private static final int MOST_STEPS_TO_CATCH_UP = 60;

  /** Compilers that work for less of a step than this have caught up. */
  private static final long BUSY_MILLIS = 100;

  private static volatile @Nullable CompilerSchedule ofThisProcess;

  private final LateCompilers thresholds;

  /** A cold proxy's loops fill all its cores, so a compiler that yielded would never help them. */
  private final boolean yieldsOnlyOnceWarm;

  private CompilerSchedule(Duration halfLife, boolean yieldsOnlyOnceWarm) {
    thresholds = new LateCompilers(halfLife);
    this.yieldsOnlyOnceWarm = yieldsOnlyOnceWarm;
  }

  /** Call it first of all. It does nothing unless the command runs a server. */
  public static void begin(String command) {
    ofThisProcess =
        switch (command) {
          case "directory" -> new CompilerSchedule(HALF_LIFE_OF_A_MEMBER, false);
          case "proxy" -> new CompilerSchedule(HALF_LIFE, true);
          // The rehearsal puts these classes in the start-up cache.
          case "storage", "blob", "rehearse" -> new CompilerSchedule(HALF_LIFE, false);
          default -> null;
        };
  }

  static void serverStarts() throws IOException {
    CompilerSchedule schedule = ofThisProcess;
    if (schedule == null || !schedule.yieldsOnlyOnceWarm) {
      IdleCompiler.apply();
    }
  }

  /** Has a thread follow the process's first server until it is warm. */
  static synchronized void follow(Monitored server) {
    CompilerSchedule schedule = ofThisProcess;
    ofThisProcess = null;
    if (schedule != null) {
      Thread.ofPlatform().daemon().name("compiler-schedule").start(() -> schedule.run(server));
    }
  }

  private void run(Monitored server) {
    try {
      while (server.obstacle().exceptionally(_ -> Optional.empty()).join().isPresent()) {
        Thread.sleep(POLL);
      }
      for (int step = 0; thresholds.lower(STEP.multipliedBy(step)); step++) {
        Thread.sleep(STEP);
      }
      if (yieldsOnlyOnceWarm) {
        awaitCatchingUp();
        IdleCompiler.apply();
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      // The server is stopping.
    } catch (IOException | UncheckedIOException e) {
      LoggerFactory.getLogger(CompilerSchedule.class).info("The compiler keeps its priority", e);
    }
  }

  private static void awaitCatchingUp() throws InterruptedException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    for (int step = 0; compilers != null && step < MOST_STEPS_TO_CATCH_UP; step++) {
      long beforeMillis = compilers.getTotalCompilationTime();
      Thread.sleep(STEP);
      if (compilers.getTotalCompilationTime() - beforeMillis < BUSY_MILLIS) {
        return;
      }
    }
  }
}
