package keystone.query.read;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import keystone.cypher.Optimisation;
import keystone.model.catalog.Catalog;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Entities;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.PropertyName;
import keystone.query.expression.Constant;
import org.jspecify.annotations.Nullable;

/** What a fetch or a scan does for the vertices in one slot. The planner adds to it as it goes. */
public final class VertexRead {
  private final String name;
  private final int slot;
  private final Pipeline pipeline;
  private final PropertySlots properties;
  private final List<PushedFilter> filters = new ArrayList<>();
  private boolean dropsRows;
  private boolean mayBeAbsent;
  private boolean wholeRows;
  private boolean isFetch;
  // The read that comes after a sort has dropped rows, and in that read, the one before the sort.
  private @Nullable LateRead later;
  private @Nullable LateRead postponed;

  /** The name is only for EXPLAIN. */
  public VertexRead(String name, int slot, Pipeline pipeline) {
    this.name = name;
    this.pipeline = pipeline;
    this.slot = slot;
    this.properties = new PropertySlots(pipeline);
    this.mayBeAbsent = !pipeline.uses(Optimisation.COMMON_VALUES);
  }

  public int slot() {
    return slot;
  }

  public PropertySlots properties() {
    return properties;
  }

  /** The slot that will hold a property. */
  public int slotOf(PropertyName property) {
    PropertySlots early = postponed == null ? null : postponed.early().properties;
    return (early != null && early.has(property) ? early : properties).slotOf(property);
  }

  /** A scan is left alone, since storage nodes can often take the limit. */
  public boolean canPostpone() {
    return isFetch && later == null && postponed == null;
  }

  /** Makes the read for the properties that are first needed once only so many rows are left. */
  public VertexRead postpone(Constant limit) {
    VertexRead rest = new VertexRead(name, slot, pipeline);
    rest.mayBeAbsent = mayBeAbsent;
    later = new LateRead(this, rest, pipeline.newSlot(), limit);
    rest.postponed = later;
    return rest;
  }

  void markAsFetch() {
    isFetch = true;
  }

  /** Notes the slots that a fetch fills, and those that it takes from the one before the sort. */
  void define(Demand demand) {
    properties.define(demand);
    if (later != null && later.isNeeded()) {
      later.define(demand);
    }
    if (postponed != null && postponed.isNeeded()) {
      postponed.use(demand);
    }
  }

  /** The read whose properties this one may bring along. */
  @Nullable LateRead later() {
    return later != null && later.isNeeded() ? later : null;
  }

  /** Whether an earlier read has done all its work for these rows. */
  boolean isDoneFor(Batch batch) {
    return postponed != null && !dropsRows && !wholeRows && postponed.isBroughtFor(batch);
  }

  /** Drops the rows whose vertex is absent or fails one of these. */
  public void mustPass(List<PushedFilter> more) {
    dropsRows = true;
    filters.addAll(more);
  }

  /** Drops the rows whose vertex is absent, where nothing else would. */
  public void mustExist() {
    dropsRows = true;
    mayBeAbsent = true;
  }

  /** Has the read leave whole rows with {@link Entities}, which saves a later round. */
  public void rememberWholeRows() {
    wholeRows = true;
  }

  boolean dropsRows() {
    return dropsRows;
  }

  /** If not, a vertex is absent only in rows that a later step drops. */
  boolean mayBeAbsent() {
    return mayBeAbsent;
  }

  boolean readsNothing() {
    return properties.size() == 0 && !wholeRows && later() == null;
  }

  boolean wantsWholeRows() {
    return wholeRows;
  }

  List<PushedFilter> filters() {
    return filters;
  }

  /** Keys are not stored as properties, so this puts them in where the property is a key. */
  static Column withKeys(Column stored, int property, VertexColumn vertices, Execution execution) {
    Catalog catalog = execution.catalog();
    if (!isAnyKey(property, catalog)) {
      return stored;
    }
    ValueColumn values = new ValueColumn(stored.size());
    for (int row = 0; row < stored.size(); row++) {
      boolean isKey = !vertices.isNull(row) && catalog.keyProperty(vertices.label(row)) == property;
      values.add(isKey ? execution.entities().key(vertices.get(row)) : stored.value(row));
    }
    return values;
  }

  /** Whether the property is the key of some label. */
  public static boolean isAnyKey(int property, Catalog catalog) {
    for (Catalog.Key key : catalog.keys()) {
      if (key.property() == property) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return name
        + (filters.isEmpty() ? "" : " where " + filters)
        + (wholeRows ? " whole" : properties.size() == 0 ? "" : " reading " + properties)
        + (later() == null ? "" : " and for few rows " + requireNonNull(later).late().properties);
  }
}
