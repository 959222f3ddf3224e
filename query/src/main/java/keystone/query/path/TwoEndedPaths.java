package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.KeystoneException;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;

/**
 * Lists all paths of a link between some rows' bound ends. It reads a {@link Neighbourhood} of each
 * pair from whichever side is cheaper, and gives no path before it has read all that it needs.
 */
final class TwoEndedPaths {
  private final Execution execution;
  private final Repetition link;
  private final OrderedPathsStep.Strides strides;
  private final int[] liveItems;
  private final Batch batch;
  private final Predicate<Paths> taker;
  private Paths found = new Paths(0, 0);
  private boolean wanted = true;

  /** The taker gets the paths, and says whether it wants more. */
  TwoEndedPaths(
      Execution execution,
      Repetition link,
      OrderedPathsStep.Strides strides,
      int[] liveItems,
      Batch batch,
      Predicate<Paths> taker) {
    this.execution = execution;
    this.link = link;
    this.strides = strides;
    this.liveItems = liveItems;
    this.batch = batch;
    this.taker = taker;
  }

  /** It gives up even for a single row, whose paths must then be listed from one end. */
  Search.Outcome run(IntList rows) {
    VertexColumn from = batch.vertices(link.fromSlot());
    VertexColumn to = batch.vertices(link.toSlot());
    List<Neighbourhood> graphs =
        rows.intStream()
            .mapToObj(row -> new Neighbourhood(row, from.get(row), to.get(row), false))
            .toList();
    Memory.Reservation memory = execution.reserve();
    Search.Outcome outcome =
        read(graphs, memory) ? Search.Outcome.of(list(graphs, to)) : Search.Outcome.TOO_LARGE;
    memory.release();
    return outcome;
  }

  private boolean read(List<Neighbourhood> graphs, Memory.Reservation memory) {
    LinkReader reader =
        new LinkReader(execution, batch, strides, liveItems, liveItems.length, Batch.ROWS, memory);
    List<Neighbourhood> open = new ArrayList<>(graphs);
    while (!open.isEmpty()) {
      try {
        reader.grow(open, () -> Search.isCramped(execution, memory));
      } catch (KeystoneException e) {
        if (!e.isFaultOfData()) {
          throw e;
        }
        // A test may fail on an edge to which no path from the start leads.
        return false;
      }
      if (Search.isCramped(execution, memory)) {
        return false;
      }
      memory.resize(graphs.stream().mapToLong(Neighbourhood::sizeBytes).sum());
      open.removeIf(graph -> graph.covers(link.max()));
    }
    return true;
  }

  private boolean list(List<Neighbourhood> graphs, VertexColumn to) {
    List<Neighbourhood> open = new ArrayList<>(graphs);
    open.removeIf(graph -> !graph.connects());
    for (int length = link.min(); wanted && !open.isEmpty() && length <= link.max(); length++) {
      found = new Paths(length, 0);
      List<Neighbourhood> longer = new ArrayList<>();
      for (int i = 0; wanted && i < open.size(); i++) {
        Neighbourhood graph = open.get(i);
        PathsOfLength paths = new PathsOfLength(execution, graph, length, graph::ends);
        paths.forEach(path -> {
          found.rows().add(graph.row);
          found.ends().addFrom(to, graph.row);
          found.trails().add(Trail.along(path));
          return (long) found.rows().size() * path.size() < Batch.ROWS || flush();
        });
        if (paths.longerMayExist()) {
          longer.add(graph);
        }
      }
      flush();
      open = longer;
    }
    return wanted;
  }

  private boolean flush() {
    // Unlike the trails of a walk, these share no edges.
    long bytes = found.trails().stream().mapToLong(Trail::ownBytes).sum();
    wanted = wanted && execution.memory().holding(bytes, () -> taker.test(found));
    found = new Paths(found.length(), 0);
    return wanted;
  }
}
