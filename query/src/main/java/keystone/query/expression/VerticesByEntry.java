package keystone.query.expression;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.value.ByteLists;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The list of the vertices that could have given values of a unique constraint's properties: the
 * owner of their entry, and those that the statement has given them. The plan tests each as a scan
 * would (U3), and they come in its stable order.
 *
 * @param choices for each property, the list of the values that it may have
 * @param labels the identifying labels that the vertices may have
 */
public record VerticesByEntry(Unique unique, List<Evaluator> choices, BitSet labels)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {

    Column[] values = Evaluator.evaluateAll(choices, batch, execution);
    ValueColumn entries = new ValueColumn(batch.size());
    Set<VertexId> all = new LinkedHashSet<>();
    for (int row = 0; row < batch.size(); row++) {
      List<VertexId> own = new ArrayList<>(1);
      addEntries(values, row, new ArrayList<>(), own, execution);
      entries.add(own);
      all.addAll(own);
    }
    Map<VertexId, EntryTable.Owner> owners =
        new EntryTable(execution::open, execution.graph().writes()).ownersOf(List.copyOf(all));
    return Call.apply(
        (v, _) -> candidates(Operators.asList(v[0]), owners, execution),
        batch.size(),
        execution,
        entries);
  }

  @Override
  public void require(Demand demand) {
    choices.forEach(values -> values.require(demand));
  }

  /** Adds the entry of each way to go on from the values chosen so far. */
  private void addEntries(
      Column[] values,
      int row,
      List<@Nullable Object> chosen,
      List<VertexId> entries,
      Execution execution) {
    if (chosen.size() == values.length) {
      execution.checkpoint();
      for (VertexId entry : UniqueEntries.ofAllEqual(unique, chosen)) {
        // It is also kept in a set, sent, and mapped to its owner.
        execution.memory().scope().grow(3 * Footprint.of(entry));
        entries.add(entry);
      }
      return;
    }
    Object list = values[chosen.size()].value(row);
    if (list != null && !ByteLists.isListOrBytes(list)) {
      throw Columns.mismatch("a list", list);
    }
    for (Object value : Operators.asList(list)) {
      chosen.add(value);
      addEntries(values, row, chosen, entries, execution);
      chosen.removeLast();
    }
  }

  private List<VertexId> candidates(
      List<?> entries, Map<VertexId, EntryTable.Owner> owners, Execution execution) {
    Set<VertexId> found = new LinkedHashSet<>();
    for (Object each : entries) {
      VertexId entry = (VertexId) each;
      EntryTable.Owner owner = owners.get(entry);
      if (owner != null) {
        found.add(owner.vertex());
      }
      if (execution.hasMutations()) {
        found.addAll(execution.mutations().uniqueValues().claimantsOf(entry));
      }
    }
    found.removeIf(vertex -> !labels.get(vertex.label()) || execution.entities().isDeleted(vertex));
    return found.stream().sorted(execution.scanOrder()).toList();
  }
}
