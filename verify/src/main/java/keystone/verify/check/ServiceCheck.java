package keystone.verify.check;

import static java.util.Objects.requireNonNull;
import static keystone.verify.record.Event.Calm.ANSWER_SECONDS;
import static keystone.verify.record.Event.Reply.ALREADY_APPLIED;
import static keystone.verify.record.Promise.AVAILABLE;
import static keystone.verify.record.Promise.ERRORS;
import static keystone.verify.record.Promise.SEAMLESS;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import keystone.verify.record.Badge;
import keystone.verify.record.Claim;
import keystone.verify.record.Duty;
import keystone.verify.record.Event;
import keystone.verify.record.Operation;
import keystone.verify.record.Parcel;
import keystone.verify.record.Write;
import org.jspecify.annotations.Nullable;

/** Which errors a request may get, and how long it may take while the cluster is calm. */
final class ServiceCheck {
  private static final String OUTCOME_UNKNOWN =
      "Neo.DatabaseError.Transaction.TransactionCommitFailed";

  private static final String CONFLICT = "Neo.TransientError.Transaction.Outdated";

  /** What writes compete for. */
  private record Subject(Kind kind, long number) {
    enum Kind {
      GROUP,
      DESK,
      SHIFT
    }
  }

  private static final class Open {
    final Operation operation;
    final @Nullable Subject subject;
    boolean calmThroughout;

    /** Whether a write to its subject was under way at some time during it. */
    boolean rivalled;

    /** The marks of the current spell that have found it unanswered. */
    int calmMarks;

    Open(Operation operation, boolean calm) {
      this.operation = operation;
      subject = subjectOf(operation);
      calmThroughout = calm;
    }
  }

  private final Verdict verdict;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Set<Integer> dropped = new HashSet<>();
  private int highestCutoff;
  private boolean onlyPlanned;
  private boolean calm;

  ServiceCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void onlyPlanned() {
    onlyPlanned = true;
  }

  void sent(long id, Operation operation) {
    Open request = new Open(operation, calm);
    for (Open other : open.values()) {
      if (request.subject != null && request.subject.equals(other.subject)) {
        request.rivalled = true;
        other.rivalled = true;
      }
    }
    open.put(id, request);
    if (operation instanceof Operation.DropLot drop) {
      dropped.add(drop.lot());
    } else if (operation instanceof Operation.Expire expire) {
      highestCutoff = Math.max(highestCutoff, expire.before());
    }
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
            || (code.equals(Badge.VIOLATED)
                && operation instanceof Operation.Lease lease
                && lease.serial() < highestCutoff)
            || (code.equals(Badge.NOT_CREATED)
                && operation instanceof Badge.ConstrainBadges change
                && change.create());
    boolean served =
        error.isEmpty()
            || constrained
            || (code.equals(CONFLICT) && request.rivalled && hasSeveralStatements(operation))
            || (code.equals(ALREADY_APPLIED) && operation instanceof Operation.Repeat)
            || (operation instanceof Operation.Import load
                && (load.killAfterMillis() > 0 || dropped.contains(load.lot())));
    if (onlyPlanned) {
      verdict.require(SEAMLESS, served, () -> operation + ": " + error);
    }
    if (request.calmThroughout) {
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

  private static @Nullable Subject subjectOf(Operation operation) {
    return switch (operation) {
      case Write write -> new Subject(Subject.Kind.GROUP, write.group());
      case Operation.Repeat repeat -> subjectOf(repeat.write());
      case Claim claim -> new Subject(Subject.Kind.DESK, claim.book() % Claim.DESKS);
      case Duty.AddDuty add -> new Subject(Subject.Kind.SHIFT, add.shift());
      default -> null;
    };
  }

  /** A lone statement has shown its client nothing when it loses a conflict, so it is replayed. */
  private static boolean hasSeveralStatements(Operation operation) {
    return switch (operation) {
      case Write write ->
          write.mode() != Write.Mode.AUTO_COMMIT && write.mode() != Write.Mode.KEYED;
      case Claim claim -> claim.order() != Claim.Order.ONE_STATEMENT;
      case Duty.AddDuty add -> add.inSteps();
      default -> false;
    };
  }

  /** Commands start a JVM, and have only the limit at which they are killed. */
  private static int allowedSeconds(Operation operation) {
    return switch (operation) {
      case Operation.Import _ -> Integer.MAX_VALUE;
      case Parcel.SendParcel send -> ANSWER_SECONDS + send.heldSeconds();
      case Operation.Audit audit ->
          switch (audit.way()) {
            case AT_ONCE, HELD -> ANSWER_SECONDS + audit.seconds();
            case EXPORTED, RESTORED, REPLAYED, FOLLOWED -> Integer.MAX_VALUE;
          };
      default -> ANSWER_SECONDS;
    };
  }
}
