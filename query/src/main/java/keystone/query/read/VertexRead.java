package keystone.query.read;

import java.util.ArrayList;
import java.util.List;
import keystone.cypher.Optimisation;
import keystone.model.catalog.Catalog;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.execution.Entities;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;

/** What a fetch or a scan does for the vertices in one slot. The planner adds to it as it goes. */
public final class VertexRead {
  private final String name;
  private final int slot;
  private final PropertySlots properties;
  private final List<PushedFilter> filters = new ArrayList<>();
  private boolean dropsRows;
  private boolean mayBeAbsent;
  private boolean wholeRows;

  /** The name is only for EXPLAIN. */
  public VertexRead(String name, int slot, Pipeline pipeline) {
    this.name = name;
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
    return properties.size() == 0 && !wholeRows;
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
        + (wholeRows ? " whole" : properties.size() == 0 ? "" : " reading " + properties);
  }
}
