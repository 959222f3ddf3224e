package keystone.query.plan;

import java.util.IdentityHashMap;
import keystone.cypher.ast.Clause;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a plan's MATCH clauses. Pages come in the order of the <em>plain</em> plan, whose
 * starts no index or constraint has moved, so creating or dropping one never reorders them.
 */
final class Routes {
  final boolean plain;
  private final IdentityHashMap<Clause.Match, Route> routes = new IdentityHashMap<>();
  private final IdentityHashMap<Clause.Match, Detour> detours = new IdentityHashMap<>();

  Routes(boolean plain) {
    this.plain = plain;
  }

  void put(Clause.Match clause, Route route) {
    routes.put(clause, route);
  }

  @Nullable Detour detourOf(Clause.Match clause) {
    return detours.get(clause);
  }

  boolean arePaged() {
    return routes.values().stream().anyMatch(Route::isPaged);
  }

  /** For planning again, with the detours that these take. Null if no page would show one. */
  @Nullable Routes keepingOrderOf(Routes plainRoutes) {
    Routes next = new Routes(false);
    routes.forEach((clause, route) -> {
      Route other = plainRoutes.routes.get(clause);
      if (other != null && route.isPaged() && !route.moves.equals(other.moves)) {
        next.detours.put(clause, Detour.between(route.moves, other.moves, route.stopsEarly()));
      }
    });
    return next.detours.isEmpty() ? null : next;
  }
}
