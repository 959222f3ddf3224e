package keystone.query.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.cypher.ast.Clause;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.CreationStamps;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Moves;
import keystone.query.execution.Sink;
import keystone.query.execution.Stage;
import keystone.query.execution.Step;
import keystone.query.expression.Constant;
import keystone.query.graph.Batches;
import keystone.query.result.Counter;
import org.jspecify.annotations.Nullable;

/**
 * {@code CALL { } IN TRANSACTIONS}, and the clauses after it. Earlier clauses read one version, and
 * their rows stream through in batches, each of which commits by itself. Later clauses start once
 * the last has, at a version that has them all.
 *
 * <p>The rows that it holds have slots of their own: the variables, then the CALL's columns, and
 * then the status.
 */
public final class InTransactionsStep implements Step {
  private final List<Evaluator> variables;
  private final Call call;
  private final @Nullable Stage after;
  private final int[] outputs;
  private final int[] held;
  private final int[] passedOn;
  private final int[] returned;
  private boolean carriesElements;

  /**
   * What each batch does.
   *
   * @param stage is given the variables and the number of the row, and gives that number and its
   *     columns
   * @param commitsItself whether the stage begins transactions of its own. It then runs just once,
   *     and reads a version that has the batches before it
   */
  public record Call(
      Stage stage,
      int columnCount,
      Constant rows,
      Constant retrySeconds,
      Clause.OnError onError,
      boolean reports,
      boolean commitsItself) {}

  /**
   * Makes the step.
   *
   * @param after null if no clause follows
   * @param outputs the slots for the columns of those clauses
   */
  public InTransactionsStep(
      List<Evaluator> variables, Call call, @Nullable Stage after, int[] outputs) {
    this.variables = variables;
    this.call = call;
    this.after = after;
    this.outputs = outputs;
    BitSet needed = after == null ? new BitSet() : after.needs();
    passedOn = needed.stream().toArray();
    returned =
        IntStream.range(variables.size(), variables.size() + call.columnCount)
            .filter(needed::get)
            .toArray();
    needed.or(call.stage.needs());
    held = needed.get(0, variables.size()).stream().toArray();
  }

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    demand.setOrdered(true);
    demand.page(call.stage.paging());
    Arrays.stream(outputs).forEach(demand::define);
    Arrays.stream(held).forEach(slot -> variables.get(slot).require(demand));
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    if (!(call.rows.value(execution) instanceof Long rows && rows > 0)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          GqlStatus.OUT_OF_RANGE,
          "The size of a batch must be a positive integer");
    }

    if (!(call.retrySeconds.value(execution) instanceof Number seconds
        && seconds.doubleValue() >= 0)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          GqlStatus.OUT_OF_RANGE,
          "The time for retries must be a number that is not negative");
    }
    long retryNanos = (long) (seconds.doubleValue() * 1e9);
    return new Run(
        execution, (int) Math.min(rows, Integer.MAX_VALUE), retryNanos, argument.slotCount(), next);
  }

  @Override
  public Description describe() {
    return new Description("TransactionApply", "");
  }

  /** The slots of its own whose values go from one transaction to another. */
  public IntStream carriedSlots() {
    return IntStream.concat(Arrays.stream(held), Arrays.stream(returned));
  }

  /** Says that those slots may hold vertices or edges. */
  public void carryElements() {
    carriesElements = true;
  }

  /** For EXPLAIN, what each batch does. */
  public Stage eachBatch() {
    return call.stage;
  }

  /** For EXPLAIN, the clauses that follow, if there are any. */
  public @Nullable Stage after() {
    return after;
  }

  private final class Run implements Sink {
    private final Execution execution;
    private final Batches batches;
    private final int size;
    private final long retryNanos;
    private final int outerSlotCount;
    private final Sink next;
    private final int statusSlot = variables.size() + call.columnCount;
    private final RowBuffer input = new RowBuffer(held);
    private final RowBuffer output = new RowBuffer(passedOn);
    private final Memory.Reservation memory;
    private final Moves committedMoves = new Moves();
    private Moves movesOfBatch = new Moves();
    private boolean broken;

    Run(Execution execution, int size, long retryNanos, int outerSlotCount, Sink next) {
      this.execution = execution;
      this.batches = execution.batches();
      this.size = size;
      this.retryNanos = retryNanos;
      this.outerSlotCount = outerSlotCount;
      this.next = next;
      this.memory = execution.reserve();
    }

    @Override
    public boolean accept(Batch batch) {
      Batch rows = new Batch(batch.size(), statusSlot + 1);
      for (int slot : held) {
        rows.set(slot, variables.get(slot).evaluate(batch, execution));
      }
      rows.setEach(held, CreationStamps.pack(execution, rows.columns(held)));
      for (int from = 0, to; from < rows.size(); from = to) {
        to = from + Math.min(rows.size() - from, size - input.size());
        input.add(rows.select(IntStream.range(from, to).toArray(), to - from));
        if (input.size() == size) {
          commit(input.take());
        }
        memory.resize(input.sizeBytes() + output.sizeBytes() + committedMoves.sizeBytes());
      }
      return after != null || !broken;
    }

    @Override
    public void finish() {
      if (input.size() > 0) {
        commit(input.take());
        memory.resize(output.sizeBytes() + committedMoves.sizeBytes());
      }
      if (after != null) {
        Stage rest = after;
        List<Batch> rows = output.size() == 0 ? List.of() : List.of(output.take());
        rows.forEach(
            each -> each.setEach(passedOn, committedMoves.appliedTo(each.columns(passedOn))));
        batches.readLatest(
            graph -> execution.within(graph, () -> rest.run(execution, rows, this::passOn)));
      }
      memory.release();
      next.finish();
    }

    private boolean passOn(Batch columns) {
      Batch rows = new Batch(columns.size(), outerSlotCount);
      for (int i = 0; i < outputs.length; i++) {
        rows.set(outputs[i], columns.column(i));
      }
      return next.accept(rows);
    }

    private void commit(Batch rows) {
      execution.checkpoint();
      if (broken) {
        keepWithNulls(rows, status(false, null));
        return;
      }
      rows.setEach(held, committedMoves.appliedTo(rows.columns(held)));
      List<Batch> results = new ArrayList<>();
      try {
        Batches.Work work = graph -> execution.within(graph, () -> write(rows, results));
        if (call.commitsItself) {
          batches.readLatest(work::run);
        } else {
          execution.count(commitWithRetries(work));
        }
      } catch (KeystoneException e) {
        // Any other failure would drop good rows, and might do so for every later batch.
        if (call.onError == Clause.OnError.FAIL || !e.isFaultOfData()) {
          throw e;
        }
        execution.checkpoint();
        broken = call.onError == Clause.OnError.BREAK;
        keepWithNulls(rows, status(true, e.messageAsValue()));
        return;
      }
      committedMoves.addAll(movesOfBatch);
      results.forEach(result -> keep(result, status(true, null)));
    }

    private Map<Counter, Long> commitWithRetries(Batches.Work work) {
      long firstFailureNanos = 0;
      for (int failures = 1; ; failures++) {
        try {
          return batches.commit(work);
        } catch (KeystoneException e) {
          long nowNanos = execution.graph().nowNanos();
          firstFailureNanos = failures == 1 ? nowNanos : firstFailureNanos;
          if (!e.code().isTransient() || nowNanos - firstFailureNanos >= retryNanos) {
            throw e;
          }
        }
        batches.pauseBeforeRetry(failures);
      }
    }

    private void write(Batch rows, List<Batch> results) {
      results.clear();
      if (returned.length > 0) {
        execution.entities().keepStampsOfDeleted();
      }
      Batch numbered = rows.asArgument();
      numbered.set(
          variables.size(),
          new ValueColumn(LongStream.range(0, rows.size()).toArray(), rows.size()));
      call.stage.run(
          execution, List.of(numbered), result -> after == null || results.add(join(rows, result)));
      movesOfBatch =
          carriesElements && execution.hasMutations() ? execution.mutations().moves() : new Moves();
    }

    private Batch join(Batch rows, Batch result) {
      Column numbers = result.column(0);
      int[] sources = new int[result.size()];
      Arrays.setAll(sources, row -> ((Long) requireNonNull(numbers.value(row))).intValue());
      Batch joined = rows.select(sources, sources.length);
      for (int i = 0; i < call.columnCount; i++) {
        joined.set(variables.size() + i, result.column(i + 1));
      }
      joined.setEach(returned, CreationStamps.pack(execution, joined.columns(returned)));
      return joined;
    }

    private void keepWithNulls(Batch rows, Map<String, @Nullable Object> status) {
      for (int slot = variables.size(); slot < statusSlot; slot++) {
        rows.set(slot, Columns.filled(null, rows.size()));
      }
      keep(rows, status);
    }

    private void keep(Batch rows, Map<String, @Nullable Object> status) {
      if (after != null) {
        if (call.reports) {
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
