package keystone.query.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.cypher.ast.Clause;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.CarriedElements;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.expression.Constant;
import keystone.query.graph.Batches;
import keystone.query.relational.Correlation;
import org.jspecify.annotations.Nullable;

/**
 * {@code CALL { } IN TRANSACTIONS}. Earlier clauses read one version, and their rows stream through
 * in batches, each of which commits by itself. Later clauses start once the last has, at a version
 * that has them all.
 */
public final class InTransactionsStep implements Step {
  public static final int NO_STATUS = -1;

  private final Correlation call;
  private final List<Evaluator> imports;
  private final Constant batchRows;
  private final Clause.OnError onError;
  private final int statusSlot;
  private List<Evaluator> elementsAfter = List.of();
  private int[] held = {};
  private int[] passedOn = {};
  private boolean needsRows;

  /**
   * Makes the step.
   *
   * @param call the CALL, as it would run in one transaction
   * @param imports the variables that it sees
   */
  public InTransactionsStep(
      Correlation call,
      List<Evaluator> imports,
      Constant batchRows,
      Clause.OnError onError,
      int statusSlot) {
    this.call = call;
    this.imports = imports;
    this.batchRows = batchRows;
    this.onError = onError;
    this.statusSlot = statusSlot;
  }

  /** Says that clauses follow, and which variables they can see. */
  public void feeds(List<Evaluator> variables) {
    needsRows = true;
    elementsAfter = variables;
  }

  @Override
  public void require(Demand demand) {
    // A variable that no later step reads any part of need not be kept, or read again.
    BitSet live = new BitSet();
    Arrays.stream(demand.liveSlots()).forEach(live::set);
    elementsAfter =
        elementsAfter.stream()
            .filter(variable ->
                new Demand(Demand.Duplicates.KEPT).include(variable).slots().intersects(live))
            .toList();
    elementsAfter.forEach(variable -> variable.require(demand));
    demand.consumeAll(Demand.Duplicates.KEPT);
    passedOn = demand.liveSlots();
    if (statusSlot != NO_STATUS) {
      demand.define(statusSlot);
    }
    call.require(demand);
    imports.forEach(variable -> variable.require(demand));
    held = demand.liveSlots();
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    if (!(batchRows.value(execution) instanceof Long rows && rows > 0)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "The size of a batch must be a positive integer");
    }
    return new Run(execution, (int) Math.min(rows, Integer.MAX_VALUE), next);
  }

  @Override
  public Description describe() {
    return call.describe("TransactionApply");
  }

  private final class Run implements Sink {
    private final Execution execution;
    private final Batches batches;
    private final int size;
    private final Sink next;
    private final RowBuffer input = new RowBuffer(held);
    private final RowBuffer output = new RowBuffer(passedOn);
    private final Memory.Reservation memory;
    private boolean broken;

    Run(Execution execution, int size, Sink next) {
      this.execution = execution;
      this.batches = execution.batches();
      this.size = size;
      this.next = next;
      this.memory = execution.reserve();
    }

    @Override
    public boolean accept(Batch batch) {
      for (int from = 0, to; from < batch.size(); from = to) {
        to = from + Math.min(batch.size() - from, size - input.size());
        input.add(batch.select(IntStream.range(from, to).toArray(), to - from));
        if (input.size() == size) {
          commit(input.take());
        }
        memory.resize(input.sizeBytes() + output.sizeBytes());
      }
      return needsRows || !broken;
    }

    @Override
    public void finish() {
      if (input.size() > 0) {
        commit(input.take());
        memory.resize(output.sizeBytes());
      }
      if (needsRows) {
        batches.readLatest(graph -> execution.within(graph, this::passOn));
      } else {
        next.finish();
      }
      memory.release();
    }

    private void passOn() {
      Sink refreshing =
          batch -> {
            CarriedElements.refresh(
                execution, Evaluator.evaluateAll(elementsAfter, batch, execution));
            return next.accept(batch);
          };
      if (output.size() > 0) {
        refreshing.acceptAll(output.take());
      }
      next.finish();
    }

    private void commit(Batch rows) {
      execution.checkpoint();
      if (broken) {
        keep(call.withNulls(rows), status(false, null));
        return;
      }
      List<Batch> results = new ArrayList<>();
      try {
        execution.count(
            batches.commit(graph -> execution.within(graph, () -> write(rows, results))));
      } catch (KeystoneException e) {
        // A batch whose fate is unknown cannot be reported as one that did not commit.
        if (onError == Clause.OnError.FAIL || e.code() == ErrorCode.OUTCOME_UNKNOWN) {
          throw e;
        }
        execution.checkpoint();
        broken = onError == Clause.OnError.BREAK;
        keep(call.withNulls(rows), status(true, e.getMessage()));
        return;
      }
      results.forEach(result -> keep(result, status(true, null)));
    }

    private void write(Batch rows, List<Batch> results) {
      results.clear();
      try (Memory.Scope _ = execution.memory().enter()) {
        // Steps change the batch that they are given, and this one may be needed again.
        Batch copy = rows.select(Columns.sequence(rows.size()), rows.size());
        CarriedElements.refresh(execution, Evaluator.evaluateAll(imports, copy, execution));
        call.run(execution, copy, results::add);
      }
    }

    private void keep(Batch rows, Map<String, @Nullable Object> status) {
      if (needsRows) {
        if (statusSlot != NO_STATUS) {
          rows.set(statusSlot, Columns.filled(status, rows.size()));
        }
        output.add(rows);
      }
    }

    private Map<String, @Nullable Object> status(boolean started, @Nullable String error) {
      Map<String, @Nullable Object> status = new LinkedHashMap<>();
      status.put("started", started);
      status.put("committed", started && error == null);
      status.put("transactionId", started ? batches.lastTransactionId() : null);
      status.put("errorMessage", error);
      return status;
    }
  }
}
