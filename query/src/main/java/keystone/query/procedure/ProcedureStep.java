package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/** Calls a procedure for each row. One with no columns passes each row on. */
public final class ProcedureStep extends StreamingStep {
  private static final long BATCH_BYTES = 1 << 20;
  private static final int BATCHES_A_LIMIT = 8;

  private final Procedure procedure;
  private final Definition.Body body;
  private final List<Evaluator> arguments;
  private final int[] slots;
  private Set<String> read = Set.of();

  /** Takes a slot for each of the procedure's columns. */
  public ProcedureStep(Procedure procedure, List<Evaluator> arguments, int[] slots) {
    this.procedure = procedure;
    this.body = Procedures.bodyOf(procedure);
    this.arguments = arguments;
    this.slots = slots;
  }

  @Override
  public void require(Demand demand) {
    demand.mayDropRows();
    demand.requireEachRow();
    read =
        IntStream.range(0, slots.length)
            .filter(i -> demand.define(slots[i]))
            .mapToObj(procedure.columns()::get)
            .collect(Collectors.toSet());
    arguments.forEach(argument -> argument.require(demand));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Column[] columns = Evaluator.evaluateAll(arguments, batch, execution);
    int together = body instanceof Definition.Batched batched ? batched.mostCalls() : 1;
    for (int from = 0; from < batch.size(); from += together) {
      try (Memory.Scope _ = execution.memory().enter()) {
        List<Call> calls =
            IntStream.range(from, Math.min(batch.size(), from + together))
                .mapToObj(row -> callAt(row, columns, execution))
                .toList();
        List<List<List<?>>> ofEach =
            body instanceof Definition.Batched batched ? batched.rowsOfEach().apply(calls) : null;
        for (int i = 0; i < calls.size(); i++) {
          try (Stream<? extends List<?>> results =
              ofEach == null ? body.rows(calls.get(i)) : ofEach.get(i).stream()) {
            if (!push(execution, results.iterator(), batch, from + i, next)) {
              return false;
            }
          }
        }
      }
    }
    return slots.length > 0 || next.accept(batch);
  }

  private Call callAt(int row, Column[] columns, Execution execution) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Column column : columns) {
      values.add(column.value(row));
    }
    return Call.checked(procedure, execution, values, read);
  }

  /** The results are charged for as long as later steps have them. */
  private boolean push(
      Execution execution, Iterator<? extends List<?>> results, Batch batch, int row, Sink next) {
    long enoughBytes =
        Math.min(BATCH_BYTES, execution.graph().memoryLimitBytes() / BATCHES_A_LIMIT);
    while (results.hasNext()) {
      List<List<?>> some = new ArrayList<>();
      Footprint footprint = new Footprint();
      long sizeBytes = 0;
      do {
        some.add(results.next());
        sizeBytes += footprint.add(some.getLast());
      } while (some.size() < Batch.ROWS && sizeBytes < enoughBytes && results.hasNext());
      if (!execution
          .memory()
          .holding(footprint.heapBytes(), () -> next.accept(joined(batch, row, some)))) {
        return false;
      }
    }
    return true;
  }

  private Batch joined(Batch batch, int row, List<List<?>> results) {
    int[] rows = new int[results.size()];
    Arrays.fill(rows, row);
    Batch joined = batch.select(rows, rows.length);
    for (int i = 0; i < slots.length; i++) {
      ValueColumn column = new ValueColumn(rows.length);
      for (List<?> result : results) {
        column.add(result.get(i));
      }
      joined.set(slots[i], column);
    }
    return joined;
  }

  @Override
  public Description describe() {
    return new Description("ProcedureCall", procedure.name());
  }
}
