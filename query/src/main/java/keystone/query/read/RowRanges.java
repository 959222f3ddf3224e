package keystone.query.read;

import java.util.ArrayList;
import java.util.List;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.value.Values;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** Narrows a scan by bounds that differ from row to row. Later steps still make the tests. */
final class RowRanges {
  private RowRanges() {}

  /** For each test, the weakest bound of any row, if all are integers or all are strings. */
  static List<Filter> weakest(List<PushedFilter> tests, Batch batch, Execution execution) {
    List<Filter> filters = new ArrayList<>();
    for (PushedFilter test : tests) {
      try {
        Object bound = weakest(test.operand().evaluate(batch, execution), test.comparison());
        if (bound != null) {
          filters.add(test.with(bound, execution));
        }
      } catch (KeystoneException e) {
        // The test itself fails, if a row reaches it.
        if (!e.isFaultOfData()) {
          throw e;
        }
      }
    }
    return filters;
  }

  private static @Nullable Object weakest(Column bounds, Comparison comparison) {
    boolean upper = comparison == Comparison.LESS || comparison == Comparison.LESS_OR_EQUAL;
    Object weakest = bounds.value(0);
    for (int row = 0; row < bounds.size(); row++) {
      Object bound = bounds.value(row);
      if (!(bound instanceof Long && weakest instanceof Long)
          && !(bound instanceof String && weakest instanceof String)) {
        return null;
      }
      int order = Values.order(bound, weakest);
      if (order != 0 && comparison == Comparison.STARTS_WITH) {
        return null;
      }
      weakest = (upper ? order > 0 : order < 0) ? bound : weakest;
    }
    return weakest;
  }
}
