package keystone.query.procedure;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.cypher.function.Growth;
import keystone.model.KeystoneException;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import keystone.query.result.Counter;
import org.jspecify.annotations.Nullable;

/** What one call of {@code apoc.periodic.iterate} has done, counted as APOC counts it. */
final class IterateReport {
  static final String COLUMNS =
      "(batches: INTEGER, total: INTEGER, timeTaken: INTEGER, committedOperations: INTEGER,"
          + " failedOperations: INTEGER, failedBatches: INTEGER, retries: INTEGER, errorMessages: MAP,"
          + " batch: MAP, operations: MAP, wasTerminated: BOOLEAN, failedParams: MAP, updateStatistics: MAP)";

  private static final Map<String, Counter> STATISTICS =
      Map.of(
          "nodesCreated", Counter.NODES_CREATED,
          "nodesDeleted", Counter.NODES_DELETED,
          "relationshipsCreated", Counter.RELATIONSHIPS_CREATED,
          "relationshipsDeleted", Counter.RELATIONSHIPS_DELETED,
          "propertiesSet", Counter.PROPERTIES_SET,
          "labelsAdded", Counter.LABELS_ADDED,
          "labelsRemoved", Counter.LABELS_REMOVED);

  private final Execution execution;
  private final long startNanos;
  private final Memory.Reservation memory;
  private final Map<String, Long> errorsOfTries = new TreeMap<>();
  private final Map<String, Long> errorsOfBatches = new TreeMap<>();
  private final Map<String, List<?>> failedParams = new LinkedHashMap<>();
  private final Map<String, Long> statistics = new TreeMap<>();
  private long batches;
  private long total;
  private long committed;
  private long failed;
  private long failedBatches;
  private long retries;

  IterateReport(Execution execution) {
    this.execution = execution;
    this.startNanos = execution.graph().nowNanos();
    this.memory = execution.memory().scope();
  }

  /** The rows of the batches that have ended. */
  long total() {
    return total;
  }

  void committed(int rows, Map<Counter, Long> counters) {
    batches++;
    total += rows;
    committed += rows;
    STATISTICS.forEach(
        (name, counter) -> statistics.merge(name, counters.getOrDefault(counter, 0L), Long::sum));
  }

  void failedTry(int rows, KeystoneException failure, boolean isRetried) {
    failed += rows;
    retries += isRetried ? 1 : 0;
    count(errorsOfTries, failure);
  }

  /** Takes those of its rows that are to be shown, or null. */
  void failedBatch(int rows, KeystoneException failure, @Nullable List<?> shown) {
    if (shown != null) {
      memory.grow(Footprint.of(shown));
      failedParams.put(Long.toString(batches), shown);
    }
    batches++;
    total += rows;
    failedBatches++;
    count(errorsOfBatches, failure);
  }

  /** With no rows at all there is one batch, which is empty. */
  List<?> row() {
    long all = Math.max(1, batches);
    STATISTICS.keySet().forEach(name -> statistics.putIfAbsent(name, 0L));
    return List.of(
        all,
        total,
        Duration.ofNanos(execution.graph().nowNanos() - startNanos).toSeconds(),
        committed,
        failed,
        failedBatches,
        retries,
        errorsOfTries,
        sums(all, all - failedBatches, failedBatches, errorsOfBatches),
        sums(total, committed, failed, errorsOfTries),
        false,
        failedParams,
        statistics);
  }

  private static Map<String, Object> sums(
      long total, long committed, long failed, Map<String, Long> errors) {
    return new TreeMap<>(
        Map.of("total", total, "committed", committed, "failed", failed, "errors", errors));
  }

  private void count(Map<String, Long> errors, KeystoneException failure) {
    String message = failure.messageAsValue();
    if (errors.merge(message, 1L, Long::sum) == 1) {
      memory.grow(Growth.ENTRY_BYTES + Footprint.of(message));
    }
  }
}
