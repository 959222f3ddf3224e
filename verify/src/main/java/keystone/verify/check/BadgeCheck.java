package keystone.verify.check;

import static java.util.Objects.requireNonNull;
import static keystone.verify.record.Promise.UNIQUE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.verify.record.Badge;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Reply;
import keystone.verify.record.Event.Step;

/** Checks the writers, the lookups and the entries of the unique constraint on {@link Badge}s. */
final class BadgeCheck {
  private static final int NONE = -1;

  /**
   * What was certain when a request was sent.
   *
   * @param generation of the constraint that was in force, if any
   */
  private record Floor(int generation, BitSet held) {}

  private final Verdict verdict;
  private final Map<Long, Floor> floors = new HashMap<>();

  /** The serials that were sent, and not refused. */
  private final BitSet possible = new BitSet();

  // By badge: some issue was acknowledged, and some retirement was sent.
  private final BitSet held = new BitSet();
  private final BitSet retired = new BitSet();

  /** From its creation's acknowledgement until its drop is sent. */
  private int inForce = NONE;

  BadgeCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void sent(long id, Badge operation) {
    BitSet certain = new BitSet();
    switch (operation) {
      case Badge.IssueBadge issue -> possible.set(issue.serial());
      case Badge.RetireBadge retire -> retired.set(retire.badge());
      case Badge.ConstrainBadges change -> inForce = change.create() ? inForce : NONE;
      case Badge.InspectBadges inspect -> certain = held.get(inspect.from(), inspect.to() + 1);
      case Badge.ThinBadges _ -> {}
    }
    floors.put(id, new Floor(inForce, certain));
  }

  void ended(Badge operation, Reply reply) {
    Floor floor = requireNonNull(floors.remove(reply.id()));
    boolean constrained = floor.generation != NONE && floor.generation == inForce;
    switch (operation) {
      case Badge.IssueBadge issue -> issued(issue, reply, constrained);
      case Badge.ConstrainBadges change when change.create() && reply.outcome() == Outcome.DONE ->
          inForce = change.generation();
      case Badge.InspectBadges inspect when reply.results().containsKey(Step.ENTRIES) -> {
        inspected(reply, constrained && !inspect.inCopy());
        if (!inspect.inCopy()) {
          requireHeld(inspect.from(), floor.held, rows(reply, Step.SOUGHT));
        }
      }
      default -> {}
    }
  }

  private void issued(Badge.IssueBadge issue, Reply reply, boolean constrained) {
    int badge = issue.badge();
    boolean created =
        reply.outcome() == Outcome.DONE
            && rows(reply, Step.SAW).equals(List.of(List.of((long) issue.serial())));
    if (created) {
      verdict.require(
          UNIQUE,
          !(constrained && held.get(badge) && !retired.get(badge)),
          () -> issue + " made a second holder of badge " + badge);
      held.set(badge);
    } else if (reply.outcome() != Outcome.UNKNOWN) {
      possible.clear(issue.serial());
    }
    if (reply.error().startsWith(Badge.VIOLATED)) {
      verdict.require(
          UNIQUE,
          !possible.get(badge * Badge.RIVALS, (badge + 1) * Badge.RIVALS).isEmpty(),
          () -> issue + " was refused, though nobody else can have had badge " + badge);
    }
  }

  private void inspected(Reply reply, boolean constrained) {
    List<List<Long>> scanned = Rows.sorted(rows(reply, Step.SCANNED));
    GraphCheck.same(
        UNIQUE, "lookups against a scan", scanned, Rows.sorted(rows(reply, Step.SOUGHT)), verdict);
    verdict.require(
        UNIQUE,
        scanned.stream()
            .allMatch(row -> row.getLast() >= 0 && possible.get(row.getLast().intValue())),
        () -> scanned + " has a holder whose issue was refused");
    List<List<Long>> entries = rows(reply, Step.ENTRIES);
    boolean ready = entries.stream().anyMatch(row -> row.getFirst() == 1);
    verdict.tally(
        "InspectBadges with the constraint "
            + (ready ? "ready" : entries.isEmpty() ? "absent" : "building"));
    verdict.require(UNIQUE, ready || !constrained, () -> "the constraint is not in force");
    verdict.require(
        UNIQUE,
        entries.stream().allMatch(row -> row.getLast() == 0 && (!ready || row.get(1) == 0)),
        () -> "[ready, missing entries, stray ones] is " + entries);
    verdict.require(
        UNIQUE,
        !ready || scanned.stream().map(List::getFirst).distinct().count() == scanned.size(),
        () -> "two holders have the same badge: " + scanned);
  }

  private void requireHeld(int from, BitSet certain, List<List<Long>> found) {
    List<Integer> lost =
        certain.stream()
            .mapToObj(offset -> from + offset)
            .filter(badge ->
                !retired.get(badge)
                    && found.stream().noneMatch(row -> row.getFirst() == (long) badge))
            .toList();
    verdict.require(UNIQUE, lost.isEmpty(), () -> "no holder was found for the badges " + lost);
  }

  private static List<List<Long>> rows(Reply reply, Step step) {
    return reply.results().getOrDefault(step, List.of());
  }
}
