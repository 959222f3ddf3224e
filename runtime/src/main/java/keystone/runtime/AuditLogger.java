package keystone.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one logger of every role's audit lines, which no log level silences. */
public final class AuditLogger {
  public static final Logger LOG = LoggerFactory.getLogger("Audit");

  private AuditLogger() {}
}
