package keystone.query.walk;

import java.util.List;
import java.util.function.Function;
import keystone.model.VertexId;

/**
 * The rules of a walk.
 *
 * @param edges for each step in turn, and then over again
 * @param labels likewise, from the start, or none
 * @param beginsAtStart if not, the first filter of edges is used only once, and that of labels
 *     begins after the start
 * @param withProperties whether the edges of its paths need their properties
 */
public record Route(
    long minLevel,
    long maxLevel,
    List<EdgeFilter> edges,
    List<VertexFilter<List<String>>> labels,
    VertexFilter<VertexId> vertices,
    boolean beginsAtStart,
    boolean filtersStart,
    Uniqueness uniqueness,
    boolean breadthFirst,
    boolean withProperties) {

  /** What may not come twice, and where. The RECENT ones may forget, and here never do. */
  public enum Uniqueness {
    NONE,
    NODE_PATH,
    NODE_LEVEL,
    NODE_GLOBAL,
    NODE_RECENT,
    RELATIONSHIP_PATH,
    RELATIONSHIP_LEVEL,
    RELATIONSHIP_GLOBAL,
    RELATIONSHIP_RECENT
  }

  /** For the step from a vertex at this depth. */
  EdgeFilter edgesAt(int depth) {
    return edges.get(
        beginsAtStart || depth == 0 || edges.size() == 1
            ? depth % edges.size()
            : 1 + (depth - 1) % (edges.size() - 1));
  }

  VertexFilter.Verdict judge(
      VertexId vertex, int depth, Function<VertexId, List<String>> labelsOf) {
    boolean isLongEnough = depth >= minLevel;
    VertexFilter.Verdict verdict =
        new VertexFilter.Verdict(isLongEnough, depth < maxLevel)
            .and(
                depth == 0 && !filtersStart
                    ? vertices.unjudged()
                    : vertices.judge(vertex, isLongEnough));
    if (labels.isEmpty()) {
      return verdict;
    }
    return verdict.and(
        depth == 0 && !(filtersStart && beginsAtStart)
            ? labels.getFirst().unjudged()
            : labels
                .get((beginsAtStart ? depth : depth - 1) % labels.size())
                .judge(labelsOf.apply(vertex), isLongEnough));
  }
}
