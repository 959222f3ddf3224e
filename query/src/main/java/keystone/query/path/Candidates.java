package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.graph.Footprint;

/** Tests one row's paths of one length, in batches that grow, and passes on those that are kept. */
final class Candidates {
  private static final int MOST_EDGES = 8 * Batch.ROWS;

  private final Execution execution;
  private final Pipeline conditions;
  private final int length;
  private final Function<List<List<Neighbourhood.Arc>>, Batch> rowsOf;
  private final Sink next;
  private final List<List<Neighbourhood.Arc>> paths = new ArrayList<>();
  private final List<Selection.Tally> tallies = new ArrayList<>();
  private int batchSize = 4;
  private boolean more = true;

  /** The conditions are run on the rows that are made of paths, and drop those that fail. */
  Candidates(
      Execution execution,
      Pipeline conditions,
      int length,
      Function<List<List<Neighbourhood.Arc>>, Batch> rowsOf,
      Sink next) {
    this.execution = execution;
    this.conditions = conditions;
    this.length = length;
    this.rowsOf = rowsOf;
    this.next = next;
  }

  /** Takes the tally of the path's pair of ends. Returns false if no more rows are wanted. */
  boolean add(List<Neighbourhood.Arc> path, Selection.Tally tally) {
    paths.add(List.copyOf(path));
    tallies.add(tally);
    return paths.size() < batchSize || flush();
  }

  /** Returns false if no more rows are wanted. */
  boolean flush() {
    if (paths.isEmpty()) {
      return more;
    }
    Batch rows = rowsOf.apply(paths);
    return execution.memory().holding(bytesOfLists(rows), () -> testAndPassOn(rows));
  }

  /** The items are the graph's, but each path has a list of its arcs and one for each variable. */
  private long bytesOfLists(Batch rows) {
    return (long) rows.ownColumnCount() * rows.size() * Footprint.ofList(length);
  }

  private boolean testAndPassOn(Batch rows) {
    batchSize = Math.min(4 * batchSize, 1 + MOST_EDGES / (8 + length));
    IntArrayList kept = new IntArrayList();
    conditions.run(
        execution,
        rows,
        passed -> {
          for (int row = 0; row < passed.size(); row++) {
            if (tallies.get(passed.origin(row)).take(length)) {
              kept.add(passed.origin(row));
            }
          }
          return true;
        });
    paths.clear();
    tallies.clear();
    more = kept.isEmpty() || next.accept(rows.select(kept));
    return more;
  }
}
