package keystone.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import keystone.cli.log.Logs.Format;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The audit log does not depend on {@code --log-level}. */
final class QuietMemberTest {
  @AfterEach
  void logAsACommandAgain() {
    LoggerContext logs = (LoggerContext) LoggerFactory.getILoggerFactory();
    logs.reset();
    new Logs().configure(logs);
  }

  @Test
  void aMemberAuditsOperatorsCommandsAtAnyLevel() {
    Logs.serve("directory", Format.TEXT, Level.WARN);

    assertThat(LoggerFactory.getLogger("Audit").isInfoEnabled()).isTrue();
  }
}
