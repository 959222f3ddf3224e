package keystone.sim.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Field;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Audit;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

final class UnauditedSchemaChangeTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void aSchemaCommandWithAnUnknownOutcomeIsAudited() throws ReflectiveOperationException {
    // The directory's answers stop with the one that would tell of the second index.
    cluster
        .simulation
        .network()
        .setTap((from, to, _) ->
            !(from.contains("directory") && to.contains("proxy-1") && hasIndex("unanswered")));

    String audit =
        auditOf(() -> {
          cluster.run(1, "CREATE INDEX confirmed FOR (a:A) ON (a.x)");
          cluster.run(1, "CREATE INDEX needless IF NOT EXISTS FOR (a:A) ON (a.x)");
          assertThatThrownBy(() -> cluster.run(1, "CREATE INDEX unanswered FOR (a:A) ON (a.y)"))
              .cause()
              .isInstanceOfSatisfying(
                  KeystoneException.class,
                  e -> assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        });

    assertThat(hasIndex("unanswered")).isTrue();
    assertThat(audit)
        .contains("confirmed")
        .containsPattern("unanswered.*with an unknown outcome")
        .doesNotContain("needless");
  }

  private boolean hasIndex(String name) {
    return cluster.catalog().indexes().stream().anyMatch(index -> index.name().equals(name));
  }

  /** Simulations log nothing, and the simple logger has no setter for its level. */
  private static String auditOf(Runnable work) throws ReflectiveOperationException {
    Logger logger = LoggerFactory.getLogger(Audit.class);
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
