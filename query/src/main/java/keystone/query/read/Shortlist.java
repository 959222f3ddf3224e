package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.stream.IntStream;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Finds at least the vertices that one node of a pattern has in its matches, by starting from
 * another part of the pattern. Whether that is quicker shows only as it runs, so it is run as a
 * trial.
 */
public final class Shortlist {
  private final Pipeline pipeline;
  private final int slot;
  private int[] inputs = {};

  /** Vertices, and the row that each was found for. */
  record Found(VertexColumn vertices, IntList rows) {}

  /** Takes the slot where the pipeline leaves them, each once for a row. */
  public Shortlist(Pipeline pipeline, int slot) {
    this.pipeline = pipeline;
    this.slot = slot;
  }

  Pipeline pipeline() {
    return pipeline;
  }

  void require(Demand demand) {
    Demand onOutput = new Demand(Demand.Duplicates.IGNORED);
    onOutput.use(slot);
    demand.includeSubquery(pipeline, onOutput);
    inputs = onOutput.liveSlots();
  }

  /** As {@link #find}, for all the rows together. */
  @Nullable VertexSet findForAny(Execution execution, Batch batch, long mostRows) {
    int[] unlike =
        IntStream.range(0, batch.size())
            .filter(row ->
                row == 0
                    || Arrays.stream(inputs)
                        .anyMatch(input -> !Columns.identical(batch.column(input), row - 1, row)))
            .toArray();
    Found found = find(execution, batch.keep(unlike, unlike.length), mostRows);
    return found == null ? null : VertexSet.of(found.vertices);
  }

  /** Null if that takes more work than reading so many rows. */
  @Nullable Found find(Execution execution, Batch batch, long mostRows) {
    Found found = new Found(new VertexColumn(0), new IntArrayList());
    Memory.Scope scope = execution.memory().scope();
    Sink keeping =
        rows -> {
          scope.grow((long) Footprint.NUMBER_BYTES * rows.size());
          found.vertices.addRange(rows.vertices(slot), 0, rows.size());
          for (int row = 0; row < rows.size(); row++) {
            found.rows.add(rows.origin(row));
          }
          return true;
        };
    return execution.tryWithin(mostRows, () -> pipeline.run(execution, batch, keeping))
        ? found
        : null;
  }
}
