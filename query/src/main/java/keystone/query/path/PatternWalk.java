package keystone.query.path;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * One row's search of a whole pattern. It {@linkplain Counts#within leaves out} the bounds that its
 * paths are still too short to meet, and reads afresh when they come to one.
 */
final class PatternWalk {
  final int row;
  final Lengths lengths;

  private final List<Leg> legs;
  private final VertexId start;
  private final Supplier<Selection.Tally> newTally;
  private final Map<VertexId, Selection.Tally> tallies = new HashMap<>();

  // The same, by the number of each state that is past the last node.
  private final Map<Integer, Selection.Tally> ends = new HashMap<>();
  private @Nullable List<VertexId> targets;
  private List<Counts> counts;
  private Neighbourhood graph;
  private int arcs;

  PatternWalk(
      int row,
      List<Leg> legs,
      VertexId start,
      Lengths lengths,
      Supplier<Selection.Tally> newTally) {
    this.row = row;
    this.legs = legs;
    this.start = start;
    this.lengths = lengths;
    this.newTally = newTally;
    counts = countsInReach();
    graph = newGraph();
  }

  Neighbourhood graph() {
    return graph;
  }

  /** The number that it tries next. */
  int arcs() {
    return arcs;
  }

  Counts countsOf(int leg) {
    return counts.get(leg);
  }

  /** Takes at least the vertices at which its paths end, and searches from them too. */
  void aimAt(List<VertexId> vertices) {
    targets = vertices;
    graph
        .aimAt(vertices.stream().map(end -> PatternReader.key(end, legs.size(), 0)).toList())
        .forEach(this::addEnd);
  }

  void addEnd(Neighbourhood.State end) {
    ends.put(end.number, tallies.computeIfAbsent(end.vertex, _ -> newTally.get()));
  }

  Selection.Tally tallyOf(Neighbourhood.State end) {
    return Objects.requireNonNull(ends.get(end.number));
  }

  /** Those that want a path of the length in hand. */
  BitSet openEnds() {
    BitSet open = new BitSet();
    ends.forEach((state, tally) -> open.set(state, tally.wants(arcs)));
    return open;
  }

  /** Whether a path that has been read may be wanted. */
  boolean hasCandidates() {
    return (targets == null || graph.connects()) && !openEnds().isEmpty();
  }

  boolean isOver() {
    return graph.isComplete() ? !hasCandidates() : targets != null && openEnds().isEmpty();
  }

  void lengthen() {
    arcs++;
    List<Counts> needed = countsInReach();
    if (!needed.equals(counts)) {
      counts = needed;
      graph = newGraph();
      ends.clear();
      if (targets != null) {
        aimAt(targets);
      }
    }
  }

  private List<Counts> countsInReach() {
    return legs.stream().map(leg -> leg.counts().within(arcs)).toList();
  }

  private Neighbourhood newGraph() {
    return new Neighbourhood(row, legs.size() + 1, PatternReader.key(start, 0, 0));
  }
}
