package keystone.query.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.cypher.TokenNames;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Misfits;
import keystone.model.column.Column;
import keystone.model.value.PropertyValues;
import keystone.query.batch.Columns;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.NameLookup;
import org.jspecify.annotations.Nullable;

/** Where the properties of a new element, or of an assignment, come from. */
public sealed interface Properties {
  /** What has to be evaluated. */
  List<Evaluator> evaluators();

  /** One row's properties, given the columns of {@link #evaluators}. Nulls are kept. */
  PropertyMap patch(Execution execution, Column[] columns, int row);

  /** The same for an element that has nothing to remove, so that nulls may be left out. */
  default PropertyMap ofNewElement(Execution execution, Column[] columns, int row) {
    return patch(execution, columns, row);
  }

  /**
   * Properties whose names are in the text.
   *
   * @param tokens ascending
   */
  record Named(int[] tokens, List<Evaluator> evaluators) implements Properties {
    @Override
    public PropertyMap patch(Execution execution, Column[] columns, int row) {
      @Nullable Object[] values = new Object[tokens.length];
      for (int i = 0; i < values.length; i++) {
        values[i] = PropertyValues.storable(columns[i].value(row));
        execution.checkpointIfLarge(values[i]);
      }
      return new PropertyMap(tokens, values);
    }
  }

  /** The entries of a map, or the properties of a vertex or an edge. */
  record FromMap(Evaluator map) implements Properties {
    @Override
    public List<Evaluator> evaluators() {
      return List.of(map);
    }

    @Override
    public PropertyMap patch(Execution execution, Column[] columns, int row) {
      return byToken(execution, columns[0].value(row), true);
    }

    @Override
    public PropertyMap ofNewElement(Execution execution, Column[] columns, int row) {
      return byToken(execution, columns[0].value(row), false);
    }

    private static PropertyMap byToken(
        Execution execution, @Nullable Object given, boolean withNulls) {
      Object source = execution.entities().asMap(given);
      if (!(source instanceof Map<?, ?> entries)) {
        throw Columns.mismatch("a map", source);
      }
      execution.checkpoint();
      createTokens(execution, entries);
      NameLookup names = execution.names();
      TreeMap<Integer, @Nullable Object> sorted = new TreeMap<>();
      entries.forEach((name, value) -> {
        if (value != null || withNulls) {
          sorted.put(names.property((String) name), value);
        }
      });
      // Only a name whose value is null is still without a token, and no element has it.
      sorted.remove(Catalog.UNKNOWN);
      return new PropertyMap(
          sorted.keySet().stream().mapToInt(Integer::intValue).toArray(),
          sorted.values().stream().<@Nullable Object>map(PropertyValues::storable).toArray());
    }

    private static void createTokens(Execution execution, Map<?, ?> entries) {
      List<String> stored = new ArrayList<>();
      entries.forEach((name, value) -> {
        LabelMarks.requireOrdinary((String) name);
        if (value != null) {
          TokenNames.requireValid((String) name);
          stored.add((String) name);
        }
      });
      List<String> missing = execution.catalog().properties().missing(stored);
      if (!missing.isEmpty()) {
        execution.graph().createTokensForKeys(missing);
        if (!execution.catalog().properties().missing(missing).isEmpty()) {
          throw Misfits.refusal();
        }
      }
    }
  }
}
