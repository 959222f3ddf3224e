package keystone.query.procedure;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.CarriedElements;
import keystone.query.execution.CreationStamps;
import keystone.query.execution.Execution;
import keystone.query.execution.InnerStatement;
import keystone.query.execution.Memory;
import keystone.query.execution.Moves;
import keystone.query.graph.Batches;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import keystone.query.result.Counter;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code apoc.periodic.iterate}. One statement reads rows, and another is run for each
 * batch of them, in a transaction of its own. Vertices and edges go from the one to the other as
 * they do in {@code CALL { } IN TRANSACTIONS}.
 */
final class Iterate {
  static final Definition DEFINITION =
      Definition.of(
          Access.BATCHES,
          "apoc.periodic.iterate(cypherIterate: STRING, cypherAction: STRING, config: MAP OR NULL) "
              + IterateReport.COLUMNS,
          "Runs an action for the rows of a query, in batches that each commit by themselves.",
          call -> Stream.of(new Iterate(call).run()));

  /** The last three may speed APOC up, and cannot change an answer. Batches run one at a time. */
  private static final List<String> OPTIONS =
      List.of(
          "batchSize",
          "batchMode",
          "iterateList",
          "retries",
          "params",
          "failedParams",
          "parallel",
          "concurrency",
          "planner");

  private static final long DEFAULT_ROWS = 10_000;
  private static final String BATCH = "_batch";
  private static final Pattern TAKES_PARAMETER =
      Pattern.compile("(?i)\\b(?:WITH|UNWIND)\\s+\\$(\\w+)\\s+AS\\s");

  /** How the action is given its rows. */
  private enum BatchMode {
    /** As variables, all at once. */
    BATCH,
    /** As variables and as parameters, one at a time. */
    SINGLE,
    /** Only in {@code $_batch}. */
    BATCH_SINGLE
  }

  private final Execution execution;
  private final Batches batches;
  private final IterateReport report;
  private final Map<String, @Nullable Object> given = new HashMap<>();
  private final InnerStatement query;
  private final String action;
  private final boolean rowByRow;
  private final long batchSize;
  private final long retries;
  private final long failedRowsShown;
  private final Memory.Reservation memory;
  private final Moves committedMoves = new Moves();
  private Moves movesOfBatch = new Moves();
  private List<Map<String, @Nullable Object>> rows = new ArrayList<>();

  private Iterate(Call call) {
    Options options = new Options(call, call.map(2), OPTIONS);
    execution = call.execution();
    batches = execution.batches();
    report = new IterateReport(execution);
    memory = execution.reserve();
    batchSize = options.integer("batchSize", DEFAULT_ROWS);
    retries = options.integer("retries", 0);
    failedRowsShown = options.integer("failedParams", -1);
    if (batchSize < 1 || retries < 0) {
      throw call.failure("batchSize must be positive, and retries cannot be negative");
    }
    Map<?, ?> parameters = options.get("params", Map.class, Map.of());
    parameters.forEach((name, value) -> given.put((String) name, value));
    query = compile(call.name(0), given);
    if (query.writes()) {
      throw call.failure("its first statement may only read");
    }
    BatchMode mode =
        options.choice(
            "batchMode",
            BatchMode.values(),
            options.get("iterateList", Boolean.class, true) ? BatchMode.BATCH : BatchMode.SINGLE);
    Set<String> taken =
        TAKES_PARAMETER
            .matcher(call.name(1))
            .results()
            .map(found -> found.group(1))
            .collect(Collectors.toSet());
    boolean takesColumn =
        mode != BatchMode.BATCH_SINGLE && query.columns().stream().anyMatch(taken::contains);
    boolean takesBatch =
        mode == BatchMode.BATCH_SINGLE || (mode == BatchMode.BATCH && taken.contains(BATCH));
    rowByRow = takesColumn || mode == BatchMode.SINGLE;
    action = takesColumn || takesBatch ? call.name(1) : bindingColumns() + "\n" + call.name(1);
    // Its mistakes are the call's, and no batch's.
    var _ = compile(action, given);
  }

  private String bindingColumns() {
    String source = rowByRow ? "$" : BATCH + ".";
    String items =
        query.columns().stream()
            .map(TokenNames::quoted)
            .map(name -> source + name + " AS " + name)
            .collect(joining(", "));
    return (rowByRow ? "" : "UNWIND $_batch AS _batch ") + (items.isEmpty() ? "" : "WITH " + items);
  }

  private InnerStatement compile(String text, Map<String, @Nullable Object> parameters) {
    return execution
        .compiler()
        .compile(
            text,
            parameters.keySet().stream()
                .filter(name -> CarriedElements.areIn(execution, parameters.get(name)))
                .collect(Collectors.toSet()));
  }

  private List<?> run() {
    query.run(execution, given, this::take);
    if (!rows.isEmpty()) {
      finishBatch();
    }
    memory.release();
    return report.row();
  }

  private boolean take(Batch found) {
    List<String> columns = query.columns();
    for (int at = 0; at < found.size() && !columns.isEmpty(); at++) {
      Map<String, @Nullable Object> row = new LinkedHashMap<>();
      for (int i = 0; i < columns.size(); i++) {
        row.put(columns.get(i), found.column(i).value(at));
      }
      // A batch has it once more, with the elements as it finds them.
      memory.grow(2 * Footprint.of(row));
      rows.add(row);
      if (rows.size() == batchSize) {
        finishBatch();
      }
    }
    return true;
  }

  private void finishBatch() {
    try (Memory.Scope _ = execution.memory().enter()) {
      commitOrGiveUp(committedMoves.appliedTo(CreationStamps.pack(execution, runs())));
    }
    rows = new ArrayList<>();
    memory.resize(committedMoves.sizeBytes());
  }

  /**
   * The parameters that the action uses: one map of those that all its runs share, and one for each
   * run.
   */
  private Column[] runs() {
    Set<String> used = compile(action, Map.of()).parameters();
    Map<String, @Nullable Object> shared = among(used, given);
    ValueColumn runs = new ValueColumn(1);
    for (int at = 0; at < (rowByRow ? rows.size() : 1); at++) {
      Map<String, @Nullable Object> own = among(used, rowByRow ? rows.get(at) : Map.of());
      own.remove(BATCH);
      own.putAll(among(used, Map.of("_count", report.total() + at)));
      execution.charge(Footprint.ofMap(own.size()));
      shared.keySet().removeAll(own.keySet());
      runs.add(own);
    }
    shared.putAll(among(used, Map.of(BATCH, rows)));
    return new Column[] {Columns.filled(shared, 1), runs};
  }

  private static Map<String, @Nullable Object> among(
      Set<String> names, Map<String, ? extends @Nullable Object> values) {
    Map<String, @Nullable Object> found = new HashMap<>();
    values.forEach((name, value) -> {
      if (names.contains(name)) {
        found.put(name, value);
      }
    });
    return found;
  }

  private void commitOrGiveUp(Column[] runs) {
    for (int failures = 1; ; failures++) {
      execution.checkpoint();
      try {
        report.committed(rows.size(), batches.commit(graph -> write(graph, runs[0], runs[1])));
        committedMoves.addAll(movesOfBatch);
        return;
      } catch (KeystoneException e) {
        boolean again = failures <= retries && (e.isFaultOfData() || e.code().isTransient());
        // Any other failure would drop good rows, and might do so for every later batch.
        if (!again && !e.isFaultOfData()) {
          throw e;
        }
        report.failedTry(rows.size(), e, again);
        if (!again) {
          report.failedBatch(
              rows.size(),
              e,
              failedRowsShown < 0 ? null : rows.stream().limit(failedRowsShown).toList());
          return;
        }
      }
      batches.pauseBeforeRetry(failures);
    }
  }

  /** Each run of the action is a statement of the batch's transaction. */
  private Map<Counter, Long> write(Graph graph, Column shared, Column runs) {
    movesOfBatch = new Moves();
    Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    for (int at = 0; at < runs.size(); at++) {
      Column[] packed = movesOfBatch.appliedTo(shared, Columns.filled(runs.value(at), 1));
      execution
          .within(graph, () -> act(packed))
          .forEach((counter, count) -> counters.merge(counter, count, Long::sum));
    }
    return counters;
  }

  private void act(Column[] packed) {
    Map<String, @Nullable Object> parameters = new HashMap<>();
    for (Column some : CarriedElements.refresh(execution, packed)) {
      ((Map<?, ?>) requireNonNull(some.value(0)))
          .forEach((name, value) -> parameters.put((String) name, value));
    }
    compile(action, parameters).run(execution, parameters, _ -> true);
    if (execution.hasMutations()) {
      movesOfBatch.addAll(execution.mutations().moves());
    }
  }
}
