package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;

/**
 * Lists the paths of one length in a {@link Neighbourhood}, depth first. It takes a repetition only
 * if a walk of just the remaining length leads on from it to the target, so it holds one path and
 * meets few dead ends.
 *
 * <p>A walk may use an edge that the path has crossed, and so lead it into a part of the graph that
 * it cannot leave. After as many fruitless steps as there are repetitions, it looks for the step at
 * which that happened, and turns back there.
 */
final class PathsOfLength {
  private final Execution execution;
  private final Neighbourhood graph;
  private final int length;
  private final Supplier<BitSet> ends;
  // For each number of repetitions, the states from which a walk of so many ends at the target.
  private final List<BitSet> finishers = new ArrayList<>();
  private final List<Neighbourhood.Arc> path = new ArrayList<>();
  private final LongSet crossed = new LongOpenHashSet();
  private long fruitlessSteps;
  // Whether a path has been given up that could have gone on to the target.
  private boolean cutShort;
  private boolean longerMayExist = true;

  /** Takes the numbers of the states at which paths are wanted. They may become fewer. */
  PathsOfLength(Execution execution, Neighbourhood graph, int length, Supplier<BitSet> ends) {
    this.ends = ends;
    this.execution = execution;
    this.graph = graph;
    this.length = length;
  }

  /** After {@link #forEach}, false if it is certain that no path is longer. */
  boolean longerMayExist() {
    return (longerMayExist || !graph.isComplete()) && graph.mayExceed(length);
  }

  /** Gives each path's repetitions, in a list that it goes on to change, until told to stop. */
  void forEach(Predicate<List<Neighbourhood.Arc>> visitor) {
    Memory.Reservation memory = execution.reserve();
    findFinishers(ends.get(), memory);
    if (finishers.getLast().get(graph.start.number)) {
      search(visitor, memory);
    } else {
      longerMayExist = !finishers.getLast().isEmpty();
    }
    memory.release();
  }

  private void findFinishers(BitSet wanted, Memory.Reservation memory) {
    finishers.clear();
    memory.resize(0);
    finishers.add(wanted);
    long levelsPerCheckpoint = 1 + Batch.ROWS / (1 + graph.arcCount());
    while (finishers.size() <= length) {
      if (finishers.size() % levelsPerCheckpoint == 0) {
        execution.checkpoint();
      }
      finishers.add(graph.before(finishers.getLast()));
      memory.grow(finishers.getLast().size() / Byte.SIZE);
    }
  }

  private void search(Predicate<List<Neighbourhood.Arc>> visitor, Memory.Reservation memory) {
    BitSet useful = new BitSet();
    finishers.forEach(useful::or);
    // If no state is new one step further out, these are all that lead to the target.
    BitSet further = graph.before(useful);
    further.andNot(useful);
    cutShort = !further.isEmpty() || !graph.isComplete();
    int[] tried = new int[length + 1];
    for (long steps = 1; ; steps++) {
      if (steps % Batch.ROWS == 0) {
        execution.checkpoint();
      }
      if (++fruitlessSteps > graph.arcCount()) {
        leaveDeadEnd();
        fruitlessSteps = 0;
      }
      if (steps % (graph.arcCount() * (length + 1L) + 1) == 0) {
        // Only now has it taken as long as this does.
        BitSet wanted = ends.get();
        if (!wanted.equals(finishers.getFirst())) {
          findFinishers(wanted, memory);
        }
      }
      int depth = path.size();
      List<Neighbourhood.Arc> arcs = (depth == 0 ? graph.start : path.getLast().to()).sortedArcs();
      if (depth == length && tried[depth] == 0) {
        fruitlessSteps = 0;
        if (!visitor.test(path)) {
          return;
        }
      }
      if (tried[depth] < arcs.size()) {
        Neighbourhood.Arc arc = arcs.get(tried[depth]++);
        if (!useful.get(arc.to().number) || crosses(crossed, arc)) {
          continue;
        }
        if (depth < length && finishers.get(length - depth - 1).get(arc.to().number)) {
          push(arc);
          tried[depth + 1] = 0;
        } else if (!cutShort) {
          push(arc);
          cutShort = distanceAfter(path.size()) >= 0;
          pop();
        }
      } else if (depth == 0) {
        longerMayExist = cutShort;
        return;
      } else {
        pop();
      }
    }
  }

  private void push(Neighbourhood.Arc arc) {
    path.add(arc);
    for (long id : arc.edgeIds()) {
      crossed.add(id);
    }
  }

  private void pop() {
    for (long id : path.removeLast().edgeIds()) {
      crossed.remove(id);
    }
  }

  /** Undoes the first repetition after which the target is out of reach, if there is one. */
  private void leaveDeadEnd() {
    int alive = 0;
    int dead = path.size() + 1;
    int distanceOfDead = -1;
    while (dead - alive > 1) {
      int middle = (alive + dead) >>> 1;
      int distance = distanceAfter(middle);
      if (distance >= 0 && distance <= length - middle) {
        alive = middle;
      } else {
        dead = middle;
        distanceOfDead = distance;
      }
    }
    cutShort |= distanceOfDead >= 0;
    while (path.size() >= dead) {
      pop();
    }
  }

  /** The fewest repetitions to the target after the path's first few, off their edges, or -1. */
  private int distanceAfter(int depth) {
    LongSet used = new LongOpenHashSet();
    path.subList(0, depth).forEach(arc -> Arrays.stream(arc.edgeIds()).forEach(used::add));
    List<Neighbourhood.State> level = List.of(path.get(depth - 1).to());
    IntSet seen = new IntOpenHashSet();
    for (int distance = 0; !level.isEmpty(); distance++) {
      execution.checkpoint();
      List<Neighbourhood.State> next = new ArrayList<>();
      for (Neighbourhood.State state : level) {
        if (finishers.getFirst().get(state.number)) {
          return distance;
        }
        fruitlessSteps += state.arcs.size();
        for (Neighbourhood.Arc arc : state.arcs) {
          if (!crosses(used, arc) && seen.add(arc.to().number)) {
            next.add(arc.to());
          }
        }
      }
      level = next;
    }
    return -1;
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
