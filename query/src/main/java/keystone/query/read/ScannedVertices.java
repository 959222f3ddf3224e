package keystone.query.read;

import java.util.List;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;

/** The vertices of a label, or of all labels. */
public final class ScannedVertices implements Scanned {
  private final int label;
  private final VertexRead target;

  private final List<PushedFilter> ranges;
  private boolean verticesNeeded;

  /** Takes tests for {@link RowRanges}. */
  public ScannedVertices(int label, VertexRead target, List<PushedFilter> ranges) {
    this.ranges = ranges;
    this.label = label;
    this.target = target;
  }

  @Override
  public PropertySlots properties() {
    return target.properties();
  }

  @Override
  public List<PushedFilter> filters() {
    return target.filters();
  }

  @Override
  public int[] define(Demand demand) {
    verticesNeeded =
        demand.define(target.slot())
            || target.wantsWholeRows()
            || (label == ReadSpec.ANY_LABEL && properties().size() > 0);
    return verticesNeeded ? new int[] {target.slot()} : new int[0];
  }

  @Override
  public ReadSpec spec(
      Execution execution, List<Filter> filters, Limit limit, int[] tokens, boolean countOnly) {
    boolean orderedByKeys =
        label == ReadSpec.ANY_LABEL && VertexRead.isAnyKey(limit.orderBy(), execution.catalog());
    return new ReadSpec.Scan(
        label,
        filters,
        orderedByKeys ? limit.unbounded() : limit,
        new Projection(verticesNeeded, false, tokens, target.wantsWholeRows(), countOnly));
  }

  @Override
  public void complete(Execution execution, List<Rows> chunks, int[] tokens, Batch found) {
    if (!verticesNeeded) {
      return;
    }
    VertexColumn vertices = new VertexColumn(found.size());
    if (target.wantsWholeRows()) {
      execution.entities().makeRoom();
    }
    for (Rows rows : chunks) {
      vertices.addRange(rows.vertices(), 0, rows.size());
      for (int row = 0; target.wantsWholeRows() && row < rows.size(); row++) {
        execution.entities().remember(rows.vertices().get(row), rows.wholeRows().get(row));
      }
    }
    found.set(target.slot(), vertices);
    for (int i = 0; label == ReadSpec.ANY_LABEL && i < tokens.length; i++) {
      int slot = properties().slotAt(i);
      found.set(slot, VertexRead.withKeys(found.column(slot), tokens[i], vertices, execution));
    }
  }

  @Override
  public String operator(boolean indexed) {
    if (label == ReadSpec.ANY_LABEL) {
      return "AllNodesScan";
    }
    return indexed ? "NodeIndexSeek" : "NodeByLabelScan";
  }

  @Override
  public List<PushedFilter> ranges() {
    return ranges;
  }

  int label() {
    return label;
  }

  VertexRead target() {
    return target;
  }

  @Override
  public String toString() {
    return target.toString();
  }
}
