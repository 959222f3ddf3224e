package keystone.store.filter;

import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.read.Filter;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.segment.VertexKey;

/** Conditions that must all pass. */
public final class RowFilter {
  private static final Condition[] NONE = {};

  private Condition[] onColumns = NONE;
  private Condition[] onKey = NONE;

  public RowFilter(List<Filter> filters) {
    // Numbers are tested without unpacking, and leave fewer rows for the tests that unpack.
    addAll(filters, true);
    for (Filter filter : filters) {
      if (filter.operand() instanceof ZonedDateTime && filter.property() >= 0) {
        add(Shape.secondsOf(filter.property())).setSeconds(filter.comparison(), filter.operand());
      }
    }
    addAll(filters, false);
  }

  private void addAll(List<Filter> filters, boolean numbers) {
    for (Filter filter : filters) {
      if (filter.operand() instanceof Number == numbers) {
        add(filter.property()).set(filter.comparison(), filter.operand());
      }
    }
  }

  /** Adds a condition for the caller to set. */
  public Condition add(int token) {
    Condition condition = new Condition(token);
    if (token == Filter.KEY) {
      onKey = with(onKey, condition);
    } else {
      onColumns = with(onColumns, condition);
    }
    return condition;
  }

  /** Selects the rows of a chunk that pass, and returns how many they are. */
  public int select(Chunk chunk, int[] selection) {
    return narrow(chunk, selection, chunk.selectAll(selection));
  }

  /** Narrows a selection to the rows that pass, and returns its new size. */
  public int narrow(Chunk chunk, int[] selection, int selected) {
    int count = selected;
    for (int i = 0; i < onColumns.length && count > 0; i++) {
      count = onColumns[i].narrow(chunk, selection, count);
    }
    return count;
  }

  public boolean test(PropertyMap row) {
    for (Condition condition : onColumns) {
      if (!condition.test(row.get(condition.token()))) {
        return false;
      }
    }
    return true;
  }

  /** Whether the values that a patch sets or removes pass. */
  public boolean testPatch(PropertyMap patch) {
    for (Condition condition : onColumns) {
      int at = patch.indexOf(condition.token());
      if (at >= 0 && !condition.test(patch.valueAt(at))) {
        return false;
      }
    }
    return true;
  }

  public boolean testKey(VertexKey vertex) {
    for (Condition condition : onKey) {
      if (!condition.test(vertex.toId().keyValue())) {
        return false;
      }
    }
    return true;
  }

  /** Whether no row with these bounds can pass. */
  public boolean excludes(Shape summary) {
    for (Condition condition : onColumns) {
      if (condition.excludes(summary)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link Condition#includes}. */
  public boolean includes(Shape summary) {
    for (Condition condition : onColumns) {
      if (!condition.includes(summary)) {
        return false;
      }
    }
    return true;
  }

  /** No row passes that has an integer below this in the column. */
  public long low(int token) {
    long low = Long.MIN_VALUE;
    for (Condition condition : onColumns) {
      low = condition.token() == token ? Math.max(low, condition.low()) : low;
    }
    return low;
  }

  public long high(int token) {
    long high = Long.MAX_VALUE;
    for (Condition condition : onColumns) {
      high = condition.token() == token ? Math.min(high, condition.high()) : high;
    }
    return high;
  }

  private static Condition[] with(Condition[] conditions, Condition added) {
    Condition[] more = Arrays.copyOf(conditions, conditions.length + 1);
    more[conditions.length] = added;
    return more;
  }
}
