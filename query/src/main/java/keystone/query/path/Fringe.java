package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The states that a search has reached from one end, and has not read on from, by their part of the
 * pattern and their distance from that end.
 */
final class Fringe {
  /** The distance of what has not been reached. Two of them can be added. */
  static final int FAR = Integer.MAX_VALUE / 2;

  // A state that was later reached by a shorter way is listed under both distances.
  private final List<NavigableMap<Integer, List<Neighbourhood.State>>> parts;
  // By the number of each state.
  private final IntArrayList distances = new IntArrayList();

  Fringe(int partCount) {
    parts =
        Stream.<NavigableMap<Integer, List<Neighbourhood.State>>>generate(TreeMap::new)
            .limit(partCount)
            .toList();
  }

  int partCount() {
    return parts.size();
  }

  /** Also for a state that has been taken. */
  int distanceOf(Neighbourhood.State state) {
    return state.number < distances.size() ? distances.getInt(state.number) : FAR;
  }

  void reach(Neighbourhood.State state, int distance) {
    if (distance < distanceOf(state)) {
      while (distances.size() <= state.number) {
        distances.add(FAR);
      }
      distances.set(state.number, distance);
      parts.get(state.part).computeIfAbsent(distance, _ -> new ArrayList<>()).add(state);
    }
  }

  /** No state of the part is nearer. */
  int leastDistance(int part) {
    return parts.get(part).isEmpty() ? FAR : parts.get(part).firstKey();
  }

  /** At least the number of the nearest states of a part that has some. */
  int nearestCount(int part) {
    return parts.get(part).firstEntry().getValue().size();
  }

  List<Neighbourhood.State> nearest(int part) {
    int distance = leastDistance(part);
    return parts.get(part).firstEntry().getValue().stream()
        .filter(state -> distanceOf(state) == distance)
        .toList();
  }

  List<Neighbourhood.State> takeNearest(int part) {
    List<Neighbourhood.State> taken = nearest(part);
    parts.get(part).pollFirstEntry();
    return taken;
  }
}
