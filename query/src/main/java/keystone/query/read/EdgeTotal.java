package keystone.query.read;

import java.util.Arrays;
import java.util.List;
import keystone.model.Direction;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.execution.Execution;
import keystone.query.graph.Read;

/** Counts the edges of one hop from all the vertices of a label, which storage knows as a whole. */
public record EdgeTotal(int label, Direction direction, int[] types) {

  public long count(Execution execution) {
    if (execution.graph().visibility().hidesAnything()) {
      return sumOfDegrees(execution);
    }
    long total = 0;
    for (int type : types.length == 0 ? new int[] {ReadSpec.ANY_LABEL} : types) {
      total +=
          sum(
              execution,
              ReadSpec.EdgeScan.counting(type, new ReadSpec.Halves(label, direction)),
              ReadInput.NONE);
    }
    return total;
  }

  /** Storage's totals would include the edges to hidden vertices. */
  private long sumOfDegrees(Execution execution) {
    ReadSpec degrees =
        new ReadSpec.Expand(
            direction == Direction.OUT,
            direction == Direction.IN,
            types,
            ReadSpec.ANY_LABEL,
            List.of(),
            null,
            null,
            Limit.NONE,
            Projection.COUNT);
    long total = 0;
    try (Read read =
        execution.openUnsorted(
            new ReadSpec.Scan(label, List.of(), Limit.NONE, Projection.VERTICES))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        execution.checkpoint();
        total += rows.size() == 0 ? 0 : sum(execution, degrees, ReadInput.of(rows.vertices()));
      }
    }
    return total;
  }

  private static long sum(Execution execution, ReadSpec counting, ReadInput input) {
    try (Read read = execution.open(counting, input)) {
      return Arrays.stream(Sweep.countByInput(read, Math.max(1, input.size()))).sum();
    }
  }
}
