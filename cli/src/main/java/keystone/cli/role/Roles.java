package keystone.cli.role;

import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every server process does around its role. */
public final class Roles {
  private static final Logger LOG = LoggerFactory.getLogger(Roles.class);
  private static final int HALTED = 70;

  private Roles() {}

  /** Starts a server. */
  public interface Starter {
    AutoCloseable start() throws Exception;
  }

  /**
   * Starts the server, and serves until the process is told to end. An unexpected error in any
   * thread halts the process: its peers survive a crash, but not a member with half-changed state.
   */
  public static int serve(Starter starter) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(Roles::halt);
    IdleCompiler.apply();
    AutoCloseable server = starter.start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> close(server), "shutdown"));
    new CountDownLatch(1).await();
    return 0;
  }

  private static void halt(Thread thread, Throwable failure) {
    try {
      LOG.error("Halting after an unexpected error in {}", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(HALTED);
    }
  }

  private static void close(AutoCloseable server) {
    try {
      server.close();
      IdleCompiler.undo();
    } catch (Exception e) {
      LOG.warn("The server did not close cleanly", e);
    }
  }
}
