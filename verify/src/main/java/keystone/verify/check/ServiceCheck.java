package keystone.verify.check;

import static java.util.Objects.requireNonNull;
import static keystone.verify.record.Event.Calm.ANSWER_SECONDS;
import static keystone.verify.record.Event.Reply.ALREADY_APPLIED;
import static keystone.verify.record.Promise.AVAILABLE;
import static keystone.verify.record.Promise.ERRORS;
import static keystone.verify.record.Promise.SEAMLESS;

import java.util.LinkedHashMap;
import java.util.Map;
import keystone.verify.record.Badge;
import keystone.verify.record.Claim;
import keystone.verify.record.Event;
import keystone.verify.record.Operation;
import keystone.verify.record.Write;

/** Which errors a request may get, and how long it may take while the cluster is calm. */
final class ServiceCheck {
  private static final String OUTCOME_UNKNOWN =
      "Neo.DatabaseError.Transaction.TransactionCommitFailed";

  private static final String CONFLICT = "Neo.TransientError.Transaction.Outdated";

  private static final class Open {
    final Operation operation;
    boolean calmThroughout;

    /** The marks of the current spell that have found it unanswered. */
    int calmMarks;

    Open(Operation operation, boolean calm) {
      this.operation = operation;
      calmThroughout = calm;
    }
  }

  private final Verdict verdict;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private boolean onlyPlanned;
  private boolean calm;

  ServiceCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void onlyPlanned() {
    onlyPlanned = true;
  }

  void sent(long id, Operation operation) {
    open.put(id, new Open(operation, calm));
  }

  /** A request from before the spell may still fail, but it may not hang either. */
  void calmSecond() {
    calm = true;
    open.forEach((id, request) -> {
      if (request.calmMarks++ == allowedSeconds(request.operation)) {
        verdict.about("request " + id);
        verdict.require(AVAILABLE, false, () -> request.operation + " is still not answered");
      }
    });
  }

  void calmEnded() {
    calm = false;
    for (Open request : open.values()) {
      request.calmThroughout = false;
      request.calmMarks = 0;
    }
  }

  /** An error without a server's code is a broken connection, which any fault may cause. */
  void ended(Event.Reply reply) {
    Open request = requireNonNull(open.remove(reply.id()));
    Operation operation = request.operation;
    String error = reply.error();
    String code = error.split(":", 2)[0];
    boolean constrained =
        (code.equals(Badge.VIOLATED) && operation instanceof Badge.IssueBadge)
            || (code.equals(Badge.NOT_CREATED)
                && operation instanceof Badge.ConstrainBadges change
                && change.create());
    boolean served =
        error.isEmpty()
            || constrained
            || (mayConflict(operation) && (code.equals(CONFLICT) || code.equals(ALREADY_APPLIED)));
    if (onlyPlanned && !(operation instanceof Operation.Import)) {
      verdict.require(SEAMLESS, served, () -> operation + ": " + error);
    }
    if (request.calmThroughout && !(operation instanceof Operation.Import)) {
      verdict.require(AVAILABLE, served, () -> operation + ": " + error);
    }
    if (!error.isEmpty()) {
      verdict.tally("error " + code);
      boolean allowed =
          constrained
              || !code.startsWith("Neo.")
              || code.startsWith("Neo.TransientError.")
              || code.equals(OUTCOME_UNKNOWN)
              || (code.equals(ALREADY_APPLIED) && operation instanceof Operation.Repeat);
      verdict.require(ERRORS, allowed, () -> error);
    }
  }

  private static boolean mayConflict(Operation operation) {
    return operation instanceof Write
        || operation instanceof Claim
        || operation instanceof Badge.IssueBadge
        || operation instanceof Badge.RetireBadge
        || operation instanceof Badge.ThinBadges
        || operation instanceof Operation.Repeat
        || operation instanceof Operation.Turn;
  }

  /** Commands start a JVM, and scans grow with the run, so neither has a limit. */
  private static int allowedSeconds(Operation operation) {
    return switch (operation) {
      case Operation.Import _,
          Operation.Census _,
          Operation.Lookup _,
          Badge.InspectBadges _,
          Badge.ConstrainBadges _,
          Badge.ThinBadges _ ->
          Integer.MAX_VALUE;
      case Operation.Audit audit ->
          switch (audit.way()) {
            case AT_ONCE, HELD -> ANSWER_SECONDS + audit.seconds();
            case EXPORTED, RESTORED -> Integer.MAX_VALUE;
          };
      default -> ANSWER_SECONDS;
    };
  }
}
