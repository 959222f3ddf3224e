package keystone.query.path;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;

/**
 * Lists the paths of one length in a {@link Neighbourhood}, depth first. It takes a repetition only
 * if a walk of just the remaining length leads on from it to the target, so it holds one path and
 * meets few dead ends.
 */
final class PathsOfLength {
  private final Execution execution;
  private final Neighbourhood graph;
  private final int length;
  // For each number of repetitions, the states from which a walk of so many ends at the target.
  private final List<BitSet> finishers = new ArrayList<>();
  private boolean longerMayExist = true;

  PathsOfLength(Execution execution, Neighbourhood graph, int length) {
    this.execution = execution;
    this.graph = graph;
    this.length = length;
  }

  /** After {@link #forEach}, false if it is certain that no path is longer. */
  boolean longerMayExist() {
    return longerMayExist || !graph.isComplete();
  }

  /** Gives each path's repetitions, in a list that it goes on to change, until told to stop. */
  void forEach(Predicate<List<Neighbourhood.Arc>> visitor) {
    Memory.Reservation memory = execution.reserve();
    finishers.add(graph.ends());
    while (finishers.size() <= length) {
      execution.checkpoint();
      finishers.add(graph.before(finishers.getLast()));
      memory.grow(finishers.getLast().size() / Byte.SIZE);
    }
    if (finishers.getLast().get(graph.start.number)) {
      search(visitor);
    } else {
      longerMayExist = !finishers.getLast().isEmpty() && length < graph.arcCount();
    }
    memory.release();
  }

  private void search(Predicate<List<Neighbourhood.Arc>> visitor) {
    BitSet useful = new BitSet();
    finishers.forEach(useful::or);
    // If no state is new one step further out, these are all that lead to the target.
    BitSet further = graph.before(useful);
    further.andNot(useful);
    boolean cutShort = !further.isEmpty();
    List<Neighbourhood.Arc> path = new ArrayList<>();
    LongSet crossed = new LongOpenHashSet();
    int[] tried = new int[length + 1];
    for (long steps = 1; ; steps++) {
      if (steps % Batch.ROWS == 0) {
        execution.checkpoint();
      }
      int depth = path.size();
      List<Neighbourhood.Arc> arcs = (depth == 0 ? graph.start : path.getLast().to()).arcs;
      if (depth == length && tried[depth] == 0 && !visitor.test(path)) {
        return;
      }
      if (tried[depth] < arcs.size()) {
        Neighbourhood.Arc arc = arcs.get(tried[depth]++);
        if (!useful.get(arc.to().number) || crosses(crossed, arc)) {
          continue;
        }
        if (depth == length || !finishers.get(length - depth - 1).get(arc.to().number)) {
          cutShort = true;
          continue;
        }
        path.add(arc);
        for (long id : arc.edgeIds()) {
          crossed.add(id);
        }
        tried[depth + 1] = 0;
      } else if (depth == 0) {
        longerMayExist = cutShort && length < graph.arcCount();
        return;
      } else {
        for (long id : path.removeLast().edgeIds()) {
          crossed.remove(id);
        }
      }
    }
  }

  private static boolean crosses(LongSet crossed, Neighbourhood.Arc arc) {
    for (long id : arc.edgeIds()) {
      if (crossed.contains(id)) {
        return true;
      }
    }
    return false;
  }
}
