package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Gives the vertices of a label, or all, in the stable order, but may leave out those that start no
 * match. If matches are many, a scan soon fills a page. If they are few, a {@link Shortlist} soon
 * has them all. So the two take turns, each longer than the last, and the whole costs a few times
 * as much as the better one.
 */
public final class PagedStartStep extends StreamingStep {
  private static final int FIRST_SLICE_ROWS = 16;
  private static final int FIRST_TURN_ROWS = 512;
  private static final int GROWTH = 3;

  private final List<PushedFilter> filters;
  private final int label;
  private final int slot;
  private final Shortlist shortlist;
  private final String name;

  private int firstTurnRows;

  /** Takes a label or {@link ReadSpec#ANY_LABEL}. */
  public PagedStartStep(
      int label, List<PushedFilter> filters, int slot, Shortlist shortlist, String name) {
    this.filters = filters;
    this.label = label;
    this.slot = slot;
    this.shortlist = shortlist;
    this.name = name;
  }

  @Override
  public void require(Demand demand) {
    sliceIfStopsEarly(demand, FIRST_SLICE_ROWS);
    firstTurnRows = demand.stopsEarly() ? FIRST_TURN_ROWS : GROWTH * Batch.ROWS;
    demand.define(slot);
    demand.mayDropRows();
    shortlist.require(demand);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Run run = new Run(execution, batch, next);
    for (int row = 0; row < batch.size(); row++) {
      run.moveTo(row);
      if (!run.scan()) {
        return run.wanted;
      }
    }
    return true;
  }

  @Override
  public Description describe() {
    return new Description("NodeScanOrShortlist", name, List.of(shortlist.pipeline()));
  }

  /** How far the scans have come, and when the shortlist has its next turn. */
  private final class Run {
    private final Execution execution;
    private final Batch batch;
    private final Sink next;
    boolean wanted = true;
    private int row;
    private @Nullable VertexId last;
    private long turnRows = firstTurnRows;
    private long turnAtWork;
    private final long begunAtWork;
    private int sliceRows = FIRST_SLICE_ROWS;

    Run(Execution execution, Batch batch, Sink next) {
      this.execution = execution;
      this.batch = batch;
      this.next = next;
      begunAtWork = execution.work().rows();
    }

    void moveTo(int nextRow) {
      row = nextRow;
      last = null;
    }

    /** Returns false if nothing is left to do for the batch. */
    boolean scan() {
      if (endsByShortlist()) {
        return false;
      }
      ReadSpec spec =
          new ReadSpec.Scan(
              label,
              PushedFilter.resolve(filters, execution),
              Limit.NONE.withStable(true),
              Projection.VERTICES);
      try (Read read = execution.open(spec, ReadInput.NONE)) {
        Sweep sweep = new Sweep(execution, read, null);
        while (!sweep.hasEnded()) {
          sweep.pauseAt(turnAtWork);
          sweep.advance(sliceRows);
          VertexColumn vertices = new VertexColumn(sweep.rowCount());
          sweep.chunks().forEach(chunk -> vertices.addRange(chunk.vertices(), 0, chunk.size()));
          int from = 0;
          do {
            int to = Math.min(vertices.size(), from + sliceRows);
            giveSlice(vertices.gather(Columns.sequence(from, to), to - from));
            if (!wanted || endsByShortlist()) {
              return false;
            }
            from = to;
          } while (from < vertices.size());
        }
      }
      return true;
    }

    /**
     * Slices grow only while they fit in a turn, since one start may lead to any amount of work.
     */
    private void giveSlice(VertexColumn vertices) {
      if (vertices.size() > 0) {
        last = vertices.get(vertices.size() - 1);

        give(batch.row(row).select(new int[vertices.size()], vertices.size()), vertices);
        if (execution.work().rows() < turnAtWork) {
          sliceRows = Math.min(Batch.ROWS, sliceRows + GROWTH * vertices.size());
        }
      }
    }

    /**
     * Gives it a turn if one is due, as long as all before it. It returns whether it has found all
     * the rest.
     */
    private boolean endsByShortlist() {
      if (execution.work().rows() < turnAtWork) {
        return false;
      }
      turnRows = Math.max(turnRows, execution.work().rows() - begunAtWork);
      Shortlist.Found found = shortlist.find(execution, slice(batch, row, batch.size()), turnRows);
      turnAtWork = execution.work().rows() + GROWTH * turnRows;
      if (found != null) {
        giveRest(found.vertices(), found.rows());
      }
      return found != null;
    }

    private void giveRest(VertexColumn vertices, IntList rows) {
      Comparator<VertexId> order = execution.scanOrder();
      int[] left =
          IntStream.range(0, vertices.size())
              .filter(at ->
                  last == null || rows.getInt(at) > 0 || order.compare(vertices.get(at), last) > 0)
              .toArray();
      IntArrays.mergeSort(
          left,
          (a, b) -> {
            int byRow = Integer.compare(rows.getInt(a), rows.getInt(b));
            return byRow != 0 ? byRow : order.compare(vertices.get(a), vertices.get(b));
          });
      if (left.length > 0) {
        give(
            batch.select(
                Arrays.stream(left).map(at -> row + rows.getInt(at)).toArray(), left.length),
            vertices.gather(left, left.length));
      }
    }

    private void give(Batch rows, VertexColumn vertices) {
      rows.set(slot, vertices);
      wanted = next.acceptAll(rows);
    }
  }
}
