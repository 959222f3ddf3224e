package keystone.sim.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Field;
import keystone.runtime.AuditLogger;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/** Captures what simulated processes write to the audit log. */
final class AuditLog {
  private AuditLog() {}

  static String during(Runnable work) {
    try {
      return capture(AuditLogger.LOG, work);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Simulations log nothing, and the simple logger has no setter for its level. */
  private static String capture(Logger logger, Runnable work) throws ReflectiveOperationException {
    Field level = logger.getClass().getDeclaredField("currentLogLevel");
    level.setAccessible(true);
    int usualLevel = level.getInt(logger);
    PrintStream usualStream = System.err;
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try {
      level.setInt(logger, Level.INFO.toInt());
      System.setErr(new PrintStream(lines, true, UTF_8));
      work.run();
    } finally {
      System.setErr(usualStream);
      level.setInt(logger, usualLevel);
    }
    return lines.toString(UTF_8);
  }
}
