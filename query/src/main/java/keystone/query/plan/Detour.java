package keystone.query.plan;

import java.util.List;
import keystone.query.plan.Route.Kind;
import keystone.query.plan.Route.Move;

/**
 * The stretch of a MATCH's route that indexes and constraints have changed.
 *
 * @param from the first move of that stretch
 * @param to the move after its last
 * @param plain the moves that a plan without them has instead, whose order pages must keep
 */
record Detour(int from, int to, List<Move> plain) {
  /** Takes two routes that differ. */
  static Detour between(List<Move> indexed, List<Move> plain) {
    int most = Math.min(indexed.size(), plain.size()) - 1;
    int before = sharedStart(indexed, plain, most);
    int after = sharedStart(indexed.reversed(), plain.reversed(), most - before);
    return new Detour(before, indexed.size() - after, plain.subList(before, plain.size() - after));
  }

  boolean isSortable() {
    return plain.stream()
        .noneMatch(move -> move.kind() == Kind.UNSORTABLE || move.kind() == Kind.UNSORTABLE_BACK);
  }

  boolean startsWithVertices() {
    Kind first = plain.getFirst().kind();
    return from == 0 && (first == Kind.VERTICES || first == Kind.VERTICES_BY_LABEL);
  }

  private static int sharedStart(List<Move> some, List<Move> others, int most) {
    int count = 0;
    while (count < most && some.get(count).equals(others.get(count))) {
      count++;
    }
    return count;
  }
}
