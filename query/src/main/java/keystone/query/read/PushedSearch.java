package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.search.InvertedRows;
import keystone.model.search.Search;
import keystone.model.search.TermQuery;
import keystone.query.batch.Batch;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.PropertyName;
import keystone.query.expression.Constant;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * What a TEXT or POINT index can rule out for a scan. The predicate itself is tested afterwards.
 *
 * @param property null for a vertex's key
 * @param terms makes what to look for from the values of the operands. If that needs no term, the
 *     index cannot help, since a value that it does not hold may pass
 */
public record PushedSearch(
    Index index,
    @Nullable PropertyName property,
    List<Evaluator> operands,
    Function<List<?>, TermQuery> terms) {
  /** With more, searching every partition for them all is no quicker than reading it. */
  private static final int MOST_TERMS = 4096;

  /** Whether all rows look for the same. */
  boolean isConstant() {
    return operands.stream().allMatch(Constant.class::isInstance);
  }

  /**
   * What each row looks for, or just one query if it is constant. None if the index cannot help. An
   * operand that fails is left to fail in the predicate.
   */
  List<TermQuery> queries(Execution execution, Batch rows) {
    Column[] values;
    try {
      values = Evaluator.evaluateAll(operands, rows, execution);
    } catch (KeystoneException e) {
      if (e.isFaultOfData()) {
        return List.of();
      }
      throw e;
    }
    List<TermQuery> queries = new ArrayList<>();
    for (int at = 0; at < (isConstant() ? 1 : rows.size()); at++) {
      int row = at;
      List<?> own = Stream.of(values).<@Nullable Object>map(column -> column.value(row)).toList();
      own.forEach(execution::checkpointIfLarge);
      queries.add(terms.apply(own));
      execution.charge(queries.getLast().leaves().count() * Footprint.ofList(8));
    }
    return queries.stream().anyMatch(query -> query.holds(_ -> false)) ? List.of() : queries;
  }

  /** The filters of one scan for all of them. */
  List<Filter> filters(List<TermQuery> queries, Catalog catalog) {
    TermQuery any = index.type().terms().anyOf(queries);
    if (any.leaves().count() > MOST_TERMS) {
      return List.of();
    }
    Search search = Search.of(index, index.labelOrType(), catalog, any);
    // By the second, a user's rights drop the hits in values that are hidden from that user.
    return List.of(
        search.asFilter(),
        new Filter(search.properties().getFirst(), Comparison.IS_NOT_NULL, null));
  }

  /**
   * For each row, at least those of some scanned values, or vertices' keys, that have its terms.
   */
  IntFunction<IntList> partners(List<TermQuery> queries, Column scanned, Execution execution) {
    InvertedRows.Builder values = new InvertedRows.Builder(index.type(), List.of(0));
    for (int row = 0; row < scanned.size(); row++) {
      Object value =
          scanned instanceof VertexColumn vertices ? vertices.text(row) : scanned.value(row);
      execution.checkpointIfLarge(value);
      values.add(row, null, _ -> value);
    }
    InvertedRows inverted = values.build();
    return row -> IntArrayList.wrap(inverted.find(queries.get(row), _ -> {}));
  }
}
