package keystone.query.plan;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a plan's patterns. Pages come in the order of the <em>plain</em> plan, whose starts
 * no index or constraint has moved, so creating or dropping one never reorders them. It goes by
 * keys, and by those that have been released.
 */
final class Routes {
  final boolean plain;
  private final Map<RowOrder.OfClause, Route> routes = new HashMap<>();
  private final Map<RowOrder.OfClause, Detour> detours = new HashMap<>();

  private boolean expectsPages = true;
  private boolean metFormerKey;

  Routes(boolean plain) {
    this.plain = plain;
  }

  /** For a first plan, which shows whether there are pages. It goes by no former key. */
  static Routes withoutPages() {
    Routes routes = new Routes(false);
    routes.expectsPages = false;
    return routes;
  }

  /** Notes that a plain route tests a former key, and returns whether it must start there. */
  boolean startAtFormerKey() {
    metFormerKey = true;
    return expectsPages;
  }

  boolean metFormerKey() {
    return metFormerKey;
  }

  void put(RowOrder.OfClause clause, Route route) {
    routes.put(clause, route);
  }

  @Nullable Detour detourOf(RowOrder.OfClause clause) {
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
