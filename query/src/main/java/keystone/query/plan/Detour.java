package keystone.query.plan;

import java.util.List;
import keystone.query.plan.Route.Kind;
import keystone.query.plan.Route.Move;
import org.jspecify.annotations.Nullable;

/**
 * The stretch of a MATCH's route that indexes and constraints have changed.
 *
 * @param from the first move of that stretch
 * @param to the move after its last
 * @param plain the moves that a plan without them has instead, whose order pages must keep
 * @param stopsEarly whether only its first rows may be wanted
 */
record Detour(int from, int to, List<Move> plain, boolean stopsEarly) {
  /** Takes two routes that differ. */
  static Detour between(List<Move> indexed, List<Move> plain, boolean stopsEarly) {
    int most = Math.min(indexed.size(), plain.size()) - 1;
    int before = sharedStart(indexed, plain, most);
    int after = sharedStart(indexed.reversed(), plain.reversed(), most - before);
    return new Detour(
        before, indexed.size() - after, plain.subList(before, plain.size() - after), stopsEarly);
  }

  /**
   * Whether it is taken, and its rows are then sorted. That reads every match, so before a LIMIT
   * the plain route is better, unless it has a scan of edges, which nothing could narrow.
   */
  boolean isSorted() {
    return !has(Kind.UNSORTABLE) && !has(Kind.UNSORTABLE_BACK) && (!stopsEarly || has(Kind.EDGES));
  }

  /** The plain route's move of this number, or null if it is outside the stretch. */
  @Nullable Move plainMove(int number) {
    return number < from || number >= from + plain.size() ? null : plain.get(number - from);
  }

  private boolean has(Kind kind) {
    return plain.stream().anyMatch(move -> move.kind() == kind);
  }

  private static int sharedStart(List<Move> some, List<Move> others, int most) {
    int count = 0;
    while (count < most && some.get(count).equals(others.get(count))) {
      count++;
    }
    return count;
  }
}
