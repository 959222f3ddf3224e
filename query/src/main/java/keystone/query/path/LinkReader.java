package keystone.query.path;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Grows some rows' {@link Neighbourhood}s of one link, in shared rounds, each on the side that has
 * fewer states. But one state may be a hub that every row would read. So a read that brings far too
 * much is given up, and the states of its side weigh more until one succeeds.
 */
final class LinkReader {
  static final int USUAL_ARCS_PER_STATE = 32;
  static final int LEAST_ARCS_GIVEN_UP = 8 * Batch.ROWS;
  private static final int PENALTY = 8;

  private final Execution execution;
  private final Batch batch;
  private final OrderedPathsStep.Strides strides;
  private final int[] liveItems;
  private final int listCount;
  private final int leastGivenUp;
  private final Memory.Reservation memory;
  private final Side ofStart = new Side();
  private final Side ofTarget = new Side();

  private static final class Side {
    long arcsPerState = USUAL_ARCS_PER_STATE;
  }

  /**
   * The first of the live items go into lists, and the next repetition recalls the others. No read
   * is given up before it has so many arcs.
   */
  LinkReader(
      Execution execution,
      Batch batch,
      OrderedPathsStep.Strides strides,
      int[] liveItems,
      int listCount,
      int leastGivenUp,
      Memory.Reservation memory) {
    this.execution = execution;
    this.batch = batch;
    this.strides = strides;
    this.liveItems = liveItems;
    this.listCount = listCount;
    this.leastGivenUp = leastGivenUp;
    this.memory = memory;
  }

  /** Tries to add a level to each. They were all started together. */
  void grow(List<Neighbourhood> graphs, BooleanSupplier tooMuch) {
    Map<Boolean, List<Neighbourhood>> bySide =
        graphs.stream().collect(Collectors.partitioningBy(this::goesForward));
    bySide.forEach((forward, some) -> {
      if (!some.isEmpty()) {
        grow(forward, some, tooMuch);
      }
    });
  }

  private boolean goesForward(Neighbourhood graph) {
    return !graph.isAimed()
        || graph.fringe(true).nearestCount(0) * ofStart.arcsPerState
            <= graph.fringe(false).nearestCount(0) * ofTarget.arcsPerState;
  }

  private void grow(boolean forward, List<Neighbourhood> graphs, BooleanSupplier tooMuch) {
    Stride onward =
        graphs.getFirst().fringe(true).leastDistance(0) == 0 ? strides.first() : strides.forward();
    Frontier frontier =
        new Frontier(forward ? onward : Objects.requireNonNull(strides.backward()), liveItems);
    for (Neighbourhood graph : graphs) {
      graph.fringe(forward).nearest(0).forEach(state -> frontier.add(graph, state));
    }
    Side side = forward ? ofStart : ofTarget;
    long most =
        strides.backward() == null
            ? Long.MAX_VALUE
            : Math.max(leastGivenUp, frontier.size() * side.arcsPerState);
    if (frontier.read(
        execution, batch, memory, () -> frontier.found.size() > most || tooMuch.getAsBoolean())) {
      side.arcsPerState = USUAL_ARCS_PER_STATE;
      graphs.forEach(graph -> graph.take(forward, 0));
      frontier.found.forEach(found -> add(forward, found));
    } else {
      side.arcsPerState =
          Math.max(side.arcsPerState, (long) PENALTY * frontier.found.size() / frontier.size());
    }
  }

  private void add(boolean forward, Frontier.Found found) {
    List<@Nullable Object> recalled = found.items().subList(listCount, found.items().size());
    Neighbourhood.Key reached = new Neighbourhood.Key(found.reached(), 0, recalled);
    if (forward) {
      found.graph().addFrom(found, reached, 1);
    } else {
      found.graph().addInto(found, reached, 1);
    }
  }
}
