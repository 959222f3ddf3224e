package keystone.query.read;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.model.catalog.Index;
import keystone.model.column.Column;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.search.Search;
import keystone.model.search.TermQuery;
import keystone.query.batch.Batch;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.expression.Constant;
import org.jspecify.annotations.Nullable;

/**
 * What a TEXT or POINT index can rule out for a scan. The predicate itself is tested afterwards.
 *
 * @param terms makes what to look for from the values of the operands. If that needs no term, the
 *     index cannot help, since a value that it does not hold may pass
 */
public record PushedSearch(
    Index index, List<Evaluator> operands, Function<List<?>, TermQuery> terms) {
  /** Each row is paired with the hits of all that share its scan, so only a few do. */
  private static final int ROWS_PER_SCAN = 32;

  /** With more, searching every partition for them all is no quicker than reading it. */
  private static final int MOST_TERMS = 4096;

  /** How many rows should share a scan. */
  int rowsPerScan() {
    return isConstant() ? Integer.MAX_VALUE : ROWS_PER_SCAN;
  }

  public boolean isConstant() {
    return operands.stream().allMatch(Constant.class::isInstance);
  }

  /** The filters for these rows. An operand that fails is left to fail in the predicate. */
  List<Filter> filters(Execution execution, Batch rows) {
    Column[] values;
    try {
      values = Evaluator.evaluateAll(operands, rows, execution);
    } catch (KeystoneException e) {
      if (e.isFaultOfData()) {
        return List.of();
      }
      throw e;
    }
    TermQuery query =
        new TermQuery.AnyOf(
            IntStream.range(0, isConstant() ? 1 : rows.size())
                .mapToObj(row ->
                    terms.apply(
                        Stream.of(values)
                            .<@Nullable Object>map(column -> column.value(row))
                            .toList()))
                .toList());
    if (query.holds(_ -> false) || query.leaves().count() > MOST_TERMS) {
      return List.of();
    }
    Search search = Search.of(index, index.labelOrType(), execution.catalog(), query);
    // By the second, a user's rights drop the hits in values that are hidden from that user.
    return List.of(
        search.asFilter(),
        new Filter(search.properties().getFirst(), Comparison.IS_NOT_NULL, null));
  }
}
