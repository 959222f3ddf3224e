package keystone.query.read;

import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.expression.Constant;

/**
 * Two fetches of the same vertices, before and after an ORDER BY with a LIMIT. The late one has the
 * properties that only the chosen rows need. It costs a round, so where there are few vertices the
 * early one brings those along, and says so in a slot. See journal/plan-rewrites.md.
 */
record LateRead(VertexRead early, VertexRead late, int broughtSlot, Constant limit) {
  /** About how many more values cost as much as a round. */
  private static final int FEW_VERTICES = 256;

  boolean isNeeded() {
    return late.properties().size() > 0;
  }

  /** For the late fetch, which may keep what is in its slots. */
  void use(Demand demand) {
    demand.use(broughtSlot);
    for (int i = 0; i < late.properties().size(); i++) {
      demand.use(late.properties().slotAt(i));
    }
  }

  /** For the early fetch. */
  void define(Demand demand) {
    demand.define(broughtSlot);
    for (int i = 0; i < late.properties().size(); i++) {
      demand.define(late.properties().slotAt(i));
    }
  }

  /** Whether waiting would spare too few of so many vertices to pay for fetching the rest twice. */
  boolean isBestBroughtFor(int vertices, Execution execution) {
    return vertices <= FEW_VERTICES
        || (limit.value(execution) instanceof Long rows && vertices / 2 <= rows);
  }

  /** Takes the rows that the early fetch passes on. */
  void note(Batch rows, boolean brought) {
    rows.set(broughtSlot, Columns.filled(brought ? 1L : 0L, rows.size()));
    for (int i = 0; !brought && i < late.properties().size(); i++) {
      rows.set(late.properties().slotAt(i), Columns.filled(null, rows.size()));
    }
  }

  /** A row for which an OPTIONAL MATCH found nothing has only nulls, and needs no more. */
  boolean isBroughtFor(Batch rows) {
    Column brought = rows.column(broughtSlot);
    for (int row = 0; row < rows.size(); row++) {
      if (Long.valueOf(0).equals(brought.value(row))) {
        return false;
      }
    }
    return true;
  }
}
