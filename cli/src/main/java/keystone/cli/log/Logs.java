package keystone.cli.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.nio.charset.StandardCharsets;
import keystone.runtime.AuditLogger;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to standard error. Logback finds this class as a service, which starts sooner than
 * a file of settings would. Commands log text, and servers choose.
 */
public final class Logs extends ContextAwareBase implements Configurator {
  /** How an event is written. */
  public enum Format {
    JSON,
    TEXT
  }

  @Override
  public ExecutionStatus configure(LoggerContext logs) {
    logs.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.INFO);
    logs.getLogger("com.alipay").setLevel(Level.WARN);
    write(logs, new LogLines(Format.TEXT, ""));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Libraries never log below info: at debug, some would write out the headers of requests. */
  public static void serve(String role, Format format, org.slf4j.event.Level least) {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      Level level = Level.convertAnSLF4JLevel(least);
      logs.getLogger("keystone").setLevel(level);
      logs.getLogger(AuditLogger.LOG.getName()).setLevel(Level.INFO);
      logs.getLogger(Logger.ROOT_LOGGER_NAME)
          .setLevel(level.isGreaterOrEqual(Level.INFO) ? level : Level.INFO);
      logs.getLogger("com.alipay")
          .setLevel(level.isGreaterOrEqual(Level.WARN) ? level : Level.WARN);
      logs.addTurboFilter(new RaftRetries());
      write(logs, new LogLines(format, role));
    }
  }

  private static void write(LoggerContext logs, LogLines lines) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(logs);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(lines);
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(logs);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = logs.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
