package keystone.proxy.access;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import keystone.model.KeystoneException;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's lines in the audit log. A statement is written without its literals and
 * parameters.
 */
public final class AuditTrail {
  private final Identity actor;
  private final String host;
  private final Supplier<String> transactionId;

  /** For the current statement, however often it is run. */
  private @Nullable Set<Privilege> recorded;

  private String statement = "";
  private boolean hasWritten;

  public AuditTrail(Identity actor, String host, Supplier<String> transactionId) {
    this.actor = actor;
    this.host = host;
    this.transactionId = transactionId;
  }

  public void beginStatement(String redactedText) {
    statement = redactedText;
    recorded = null;
  }

  /** Takes any failure that the client is told of. */
  public void failed(KeystoneException failure) {
    switch (failure.code()) {
      case FORBIDDEN, PASSWORD_EXPIRED, SIGN_IN_EXPIRED ->
          write("refusal", "was refused (" + withoutNames(failure.getMessage()) + ")");
      case OUTCOME_UNKNOWN -> end("commit", "asked to commit, with an unknown outcome");
      default -> {}
    }
  }

  public void committed() {
    end("commit", "committed");
  }

  public void closed() {
    end("rollback", "rolled back");
  }

  void record(Privilege rule) {
    recorded = recorded == null ? new HashSet<>() : recorded;
    if (recorded.add(rule)) {
      boolean writes = rule.action() == Action.WRITE;
      hasWritten = hasWritten || writes;
      write(writes ? "write" : "read", (writes ? "wrote " : "read ") + subjectOf(rule));
    }
  }

  /** Such as {@code (:Customer).ssn}. */
  static String subjectOf(Privilege rule) {
    String name = rule.name() == null ? "" : ":" + rule.name();
    return (rule.target() == Target.NODE ? "(" + name + ")" : "[" + name + "]")
        + (rule.property() == null ? "" : "." + rule.property());
  }

  /** A refusal quotes its names, and a stored value or a parameter may have given any of them. */
  private static String withoutNames(String refusal) {
    return refusal.replaceFirst("(?s) '.*'", " ?");
  }

  private void end(String event, String what) {
    if (hasWritten) {
      hasWritten = false;
      write(event, what);
    }
  }

  private void write(String event, String what) {
    Audit.line(event, actor)
        .addKeyValue("client", host)
        .addKeyValue("transaction", transactionId.get())
        .addKeyValue("statement", statement)
        .log("{}", Audit.oneLine(actor + " " + what));
  }
}
