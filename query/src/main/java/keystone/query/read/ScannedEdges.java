package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;

/** The edges of a type. It binds both of their ends. */
public final class ScannedEdges implements Scanned {
  private final String name;
  private final EdgeSlots edge;
  private final List<PushedFilter> filters;

  private IntList live = IntList.of();

  /** Takes an outgoing edge of one type. The name is only for EXPLAIN. */
  public ScannedEdges(String name, EdgeSlots edge, List<PushedFilter> filters) {
    this.name = name;
    this.edge = edge;
    this.filters = filters;
  }

  @Override
  public PropertySlots properties() {
    return edge.properties();
  }

  @Override
  public List<PushedFilter> filters() {
    return filters;
  }

  @Override
  public int[] define(Demand demand) {
    int[] slots =
        IntStream.of(edge.from(), edge.to(), edge.id(), edge.type(), edge.pointsAway(), edge.row())
            .filter(demand::define)
            .toArray();
    live = IntList.of(slots);
    return slots;
  }

  @Override
  public ReadSpec spec(
      Execution execution, List<Filter> filters, Limit limit, int[] tokens, boolean countOnly) {
    return new ReadSpec.EdgeScan(
        edge.types()[0],
        live.contains(edge.from()),
        filters,
        limit,
        new Projection(
            live.contains(edge.to()),
            live.contains(edge.id()),
            tokens,
            live.contains(edge.row()),
            countOnly));
  }

  @Override
  public void complete(Execution execution, List<Rows> chunks, int[] tokens, Batch found) {
    for (int slot : live.toIntArray()) {
      ColumnBuilder column = new ColumnBuilder(found.size());
      chunks.forEach(rows -> column.addAll(part(rows, slot)));
      found.set(slot, column.build());
    }
  }

  private Column part(Rows rows, int slot) {
    if (slot == edge.from() || slot == edge.to()) {
      return slot == edge.from() ? rows.starts() : rows.vertices();
    }
    if (slot == edge.id()) {
      return rows.edgeIds();
    }
    if (slot == edge.row()) {
      ValueColumn wholeRows = new ValueColumn(rows.size());
      rows.wholeRows().forEach(wholeRows::add);
      return wholeRows;
    }
    return Columns.filled(slot == edge.type() ? (long) edge.types()[0] : 1L, rows.size());
  }

  @Override
  public String operator(boolean indexed) {
    return indexed ? "RelationshipIndexSeek" : "RelationshipTypeScan";
  }

  @Override
  public String toString() {
    return name
        + (filters.isEmpty() ? "" : " where " + filters)
        + (properties().size() == 0 ? "" : " reading " + properties());
  }
}
