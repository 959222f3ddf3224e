package keystone.query.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.query.execution.Pipeline;

/** The order in which one plan binds the nodes and links of a MATCH, and so that of its rows. */
final class Route {
  final List<Move> moves = new ArrayList<>();

  private final Pipeline pipeline;
  private int steps;
  private boolean choosesPaths;

  /** By what the results of a move are ordered. */
  enum Kind {
    VERTICES,
    EDGES,
    HOP,
    HOP_BACK,
    /** Paths, and the ends of a bound edge, come in an order that no sort can restore. */
    UNSORTABLE,
    UNSORTABLE_BACK
  }

  /**
   * Nodes and links go by their {@linkplain MatchPattern#names position}, since the names of
   * anonymous ones differ between plans.
   */
  record Move(Kind kind, int position, BitSet boundBefore) {}

  Route(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  /** For a selector. Its route also decides which rows there are, and no later sort hides that. */
  static Route ofChosenPaths(Pipeline pipeline) {
    Route route = new Route(pipeline);
    route.choosesPaths = true;
    return route;
  }

  void end() {
    steps = pipeline.steps().size();
  }

  /** Whether later steps may want only its first rows. Ask once the plan is made. */
  boolean stopsEarly() {
    return pipeline.stopsEarlyAfter(steps);
  }

  /** Whether a page shows its order. Ask once the plan is made. */
  boolean isPaged() {
    return choosesPaths ? pipeline.isPagedAfter(steps) : pipeline.isStableAfter(steps);
  }
}
