package keystone.proxy.access;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.AuditLogger;
import org.slf4j.spi.LoggingEventBuilder;

/** Writes the audit trail to the proxy's log, under the name {@code Audit}. */
public final class Audit {
  private Audit() {}

  public static void record(Identity actor, String action) {
    line("change", actor).log("{}", oneLine(actor + " " + action));
  }

  public static void recordInDoubt(Identity actor, String action) {
    record(actor, action + ", with an unknown outcome");
  }

  static LoggingEventBuilder line(String event, Identity actor) {
    LoggingEventBuilder line =
        AuditLogger.LOG
            .atInfo()
            .addKeyValue("event", event)
            .addKeyValue("user", actor)
            .addKeyValue("team", actor.team());
    return actor.credential() instanceof Identity.Impersonation(Identity by)
        ? line.addKeyValue("impersonator", by)
        : line;
  }

  /** Makes a change, and records its actions if it was made, or may have been. */
  public static <T> T recording(Identity actor, List<String> actions, Supplier<T> change) {

    try {
      T result = change.get();
      actions.forEach(action -> record(actor, action));
      return result;
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
        actions.forEach(action -> recordInDoubt(actor, action));
      }
      throw e;
    }
  }

  /** Keeps a client's text from forging lines of a log. */
  public static String oneLine(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }
}
