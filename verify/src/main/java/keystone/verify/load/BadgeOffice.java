package keystone.verify.load;

import java.util.SplittableRandom;
import keystone.verify.record.Badge;
import keystone.verify.record.Event;
import keystone.verify.record.Operation;

/** Draws the operations on {@link Badge}s. Any thread may call. */
final class BadgeOffice {
  private static final int INSPECTED = 100;
  private static final int TURNS_CONSTRAINED = 10;

  private final Proxies proxies;
  private final SplittableRandom random;
  private int serials;

  // Of the one thread that changes the constraint.
  private int generation;
  private int turn;

  BadgeOffice(Proxies proxies, long seed) {
    this.proxies = proxies;
    this.random = new SplittableRandom(seed + 1);
  }

  synchronized Operation next() {
    int draw = random.nextInt(40);
    if (draw == 0) {
      return inspection(false);
    }
    return draw < 6
        ? new Badge.RetireBadge(
            Math.max(0, newest() - random.nextInt(2, INSPECTED)),
            random.nextInt(BadgeStatements.RETIREMENTS.size()))
        : new Badge.IssueBadge(serials++, random.nextInt(BadgeStatements.ISSUES.size()));
  }

  synchronized Operation inspection(boolean inCopy) {
    return new Badge.InspectBadges(Math.max(0, newest() - INSPECTED), newest() + 1, inCopy);
  }

  /**
   * Takes the next step in the constraint's round: it is created, stays for some turns, and is
   * dropped. Rivals make duplicates while it is away, so a build's first try usually fails.
   */
  void changeConstraint(int proxy) throws InterruptedException {
    if (turn == 0 && !isDone(proxy, new Badge.ConstrainBadges(generation, true))) {
      proxies.send(proxy, new Badge.ThinBadges());
      turn = isDone(proxy, new Badge.ConstrainBadges(generation, true)) ? 1 : 0;
    } else if (turn < TURNS_CONSTRAINED) {
      turn++;
    } else if (isDone(proxy, new Badge.ConstrainBadges(generation, false))) {
      generation++;
      turn = 0;
    }
  }

  private boolean isDone(int proxy, Operation operation) throws InterruptedException {
    return proxies.send(proxy, operation).outcome() == Event.Outcome.DONE;
  }

  private int newest() {
    return serials / Badge.RIVALS;
  }
}
