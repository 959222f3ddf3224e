package keystone.proxy.admission;

import java.util.List;

/**
 * The most work a second that each team may do, in cores.
 *
 * <p>Nobody knows the cluster's capacity, and teams compete for much that no queue of ours orders:
 * cores, collectors, disks. So a common level for each unit of share is found by feedback. It falls
 * while modest teams' statements run late, and rises while they don't. It never falls below what a
 * team is entitled to, and never runs far ahead of demand, so a flood has to start slowly.
 *
 * <p>A pause or a failover makes statements late too. So a team keeps what it has been seen to do
 * without harm, and loses that only to lateness that goes on.
 */
final class Ceiling {
  /**
   * However many teams are active, one may have the processors of a cluster shared by this many.
   */
  private static final int MAX_RIVALS = 6;

  private static final double LATE_SHARE = 0.01;
  private static final double CUT = 0.7;
  private static final double RISE = 1.07;
  private static final int REVIEWS_TO_PROVE = 5;
  private static final double HEADROOM = 2;

  /** A late review takes this part of what was proven, for each recent late one. */
  private static final double EROSION = 0.01;

  private static final double MAX_STRAIN = 20;
  private static final double STRAIN_FADE = 0.9;
  private static final double PROOF_FADE = 0.995;

  /** One team, as of the latest review. */
  static final class Standing {
    int share;
    double cores;

    /** The part of its work that is cold reads, and not processor time. */
    double coldCores;

    long statements;
    long lateStatements;
    boolean heldBack;
    private double provenCores;
  }

  private final int loops;
  private double level = Bucket.UNLIMITED;
  private int calmReviews = REVIEWS_TO_PROVE;
  private double strain;

  Ceiling(int loops) {
    this.loops = loops;
  }

  /** A team that is alone has no ceiling. */
  double coresOf(Standing team) {
    return Math.max(level * team.share, team.provenCores);
  }

  void review(List<Standing> active) {
    double cores = 0;
    double coldCores = 0;
    double shares = 0;
    double demand = 0;
    for (Standing team : active) {
      cores += team.cores;
      coldCores += team.coldCores;
      shares += team.share;
      if (team.heldBack || team.cores > team.provenCores) {
        demand = Math.max(demand, team.cores / team.share);
      }
    }
    // Others' cold reads are no sign of spare processors, so they don't raise a flood's floor.
    double entitled =
        Math.max(
            Math.max(cores, loops) / shares,
            Math.max(cores - coldCores, loops) / (MAX_RIVALS * shares / active.size()));
    boolean alone = active.size() < 2;
    boolean late = !alone && areLate(active, entitled);
    calmReviews = late ? 0 : Math.min(calmReviews + 1, REVIEWS_TO_PROVE);
    strain = late ? Math.min(strain + 1, MAX_STRAIN) : strain * STRAIN_FADE;
    level = alone ? Bucket.UNLIMITED : Math.max(entitled, nextLevel(late, demand));
    active.forEach(team -> team.provenCores = proven(team, late));
  }

  /** What a team proved before it went quiet says nothing of what it sends next. */
  static void forget(Standing idle) {
    idle.provenCores = 0;
  }

  private double nextLevel(boolean late, double demand) {
    if (late) {
      return CUT * Math.min(level, demand);
    }
    return Math.min(level * RISE, HEADROOM * demand);
  }

  private double proven(Standing team, boolean late) {
    if (late) {
      return team.provenCores * (1 - EROSION * strain);
    }
    boolean proves = calmReviews >= REVIEWS_TO_PROVE && !team.heldBack;
    return Math.max(PROOF_FADE * team.provenCores, proves ? HEADROOM * team.cores : 0);
  }

  /** Only teams that are well within what they are entitled to have a say. */
  private static boolean areLate(List<Standing> teams, double entitled) {
    long statements = 0;
    long late = 0;
    for (Standing team : teams) {
      if (team.cores / team.share < CUT * entitled) {
        statements += team.statements;
        late += team.lateStatements;
      }
    }
    return late > LATE_SHARE * statements;
  }
}
