package keystone.query.read;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.value.ByteLists;
import keystone.query.batch.Columns;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.PropertyName;
import keystone.query.expression.Constant;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a stored value that the storage node makes.
 *
 * @param property null for a vertex's key
 * @param operand a {@link Constant}, unless the step takes it as a bound for each vertex
 */
public record PushedFilter(
    @Nullable PropertyName property, Comparison comparison, Evaluator operand) {

  /** Whether an index can find the values that pass. It holds no nulls. */
  public static boolean suitsIndex(Comparison comparison) {
    return comparison != Comparison.NOT_EQUAL && comparison != Comparison.IS_NULL;
  }

  /** Whether the values that pass lie together in their order, on one side of the operand. */
  public static boolean isRange(Comparison comparison) {
    return switch (comparison) {
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, STARTS_WITH -> true;
      default -> false;
    };
  }

  static List<Filter> resolve(List<PushedFilter> filters, Execution execution) {
    if (filters.isEmpty()) {
      return List.of();
    }
    Operands operands = new Operands();
    Filter[] resolved = new Filter[filters.size()];
    for (int i = 0; i < resolved.length; i++) {
      PushedFilter filter = filters.get(i);
      Object operand = ((Constant) filter.operand).value(execution);
      if (filter.comparison == Comparison.IN && operand != null) {
        if (!ByteLists.isListOrBytes(operand)) {
          throw Columns.mismatch("a list", operand);
        }
        operand = ByteLists.listed(operand);
      }
      resolved[i] = filter.with(operands.sendable(operand), execution);
      execution.checkpointIfLarge(operand);
    }
    return Arrays.asList(resolved);
  }

  Filter with(@Nullable Object value, Execution execution) {
    return new Filter(property == null ? Filter.KEY : property.token(execution), comparison, value);
  }

  @Override
  public String toString() {
    return (property == null ? "key" : property.name())
        + " "
        + comparison.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
