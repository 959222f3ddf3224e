package keystone.query.read;

import java.util.Comparator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.query.batch.Batch;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;

/**
 * Reads a label a page at a time, for a sort by its key that keeps few rows but lies behind steps
 * that drop some. Once the sort has enough, no later key can matter.
 *
 * @param sorted how many rows have reached the sort
 */
record KeyOrderPages(
    int vertexSlot, int[] slots, Demand.FirstRows kept, ToLongFunction<Execution> sorted) {
  private static final int LEAST_ROWS = 64;
  private static final int GROWTH = 8;

  /**
   * A vertex costs many times more in a page than in a scan, so after these the rest is scanned.
   */
  private static final int MOST_ROWS = 4096;

  /** Returns false if the sink wanted no more. */
  interface Scan {
    boolean run(Limit limit, Sink found);
  }

  boolean run(Execution execution, Scan scan, Sink next) {
    long needed = kept.count().applyAsLong(execution);
    long before = sorted.applyAsLong(execution);
    Comparator<VertexId> order = kept.descending() ? VertexId.BY_KEY.reversed() : VertexId.BY_KEY;
    Predicate<VertexId> isNew = _ -> true;
    for (long rows = Math.max(LEAST_ROWS, needed); rows <= MOST_ROWS; rows *= GROWTH) {
      RowBuffer held = new RowBuffer(slots);
      Memory.Reservation memory = execution.reserve();
      scan.run(
          new Limit(rows, Filter.KEY, kept.descending()),
          found -> {
            held.add(found);
            memory.resize(held.sizeBytes());
            return held.sizeBytes() < Sweep.ENOUGH_BYTES;
          });
      memory.release();
      if (held.sizeBytes() >= Sweep.ENOUGH_BYTES) {
        break;
      }
      if (held.size() == 0) {
        return true;
      }
      execution.charge(held.sizeBytes());
      Batch page = held.take();
      // Storage may give more than the first, and with gaps.
      VertexId last =
          IntStream.range(0, page.size())
              .mapToObj(page.vertices(vertexSlot)::get)
              .sorted(order)
              .skip(rows - 1)
              .findFirst()
              .orElse(null);
      Sink giving =
          only(isNew.and(vertex -> last == null || order.compare(vertex, last) <= 0), next);
      if (!giving.acceptAll(page)) {
        return false;
      }
      if (last == null || sorted.applyAsLong(execution) - before >= needed) {
        return true;
      }
      isNew = vertex -> order.compare(vertex, last) > 0;
    }
    return scan.run(Limit.NONE, only(isNew, next));
  }

  private Sink only(Predicate<VertexId> wanted, Sink next) {
    return found -> {
      int[] rows =
          IntStream.range(0, found.size())
              .filter(row -> wanted.test(found.vertices(vertexSlot).get(row)))
              .toArray();
      return rows.length == 0 || next.accept(found.keep(rows, rows.length));
    };
  }
}
