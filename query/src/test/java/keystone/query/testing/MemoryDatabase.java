package keystone.query.testing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import keystone.model.KeystoneException;
import keystone.query.PreparedStatement;
import keystone.query.QueryEngine;
import keystone.query.gds.ProjectedGraphs;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** Runs statements through the real planner and executor, each in a transaction of its own. */
public final class MemoryDatabase {
  final ProjectedGraphs projectedGraphs = new ProjectedGraphs();

  /** What a statement returned, and the transaction in which it ran. */
  public record Outcome(
      List<String> columns,
      List<List<@Nullable Object>> rows,
      Summary summary,
      MemoryGraph graph) {}

  final MemorySchema schema = new MemorySchema();
  final AtomicLong ids = new AtomicLong();
  long firstLocatedEdge;
  long memoryBytes = 1L << 30;
  long mostCheckpoints = Long.MAX_VALUE;

  Runnable atCheckpoint = () -> {};
  Duration elapsed = Duration.ZERO;
  IntConsumer beforeBatch = _ -> {};

  private final QueryEngine engine = new QueryEngine();
  private final Random random;
  private StoredGraph stored = new StoredGraph();

  /** The seed decides how reads are shuffled and split. */
  public MemoryDatabase(long seed) {
    this.random = new Random(seed);
  }

  public void limitMemory(long bytes) {
    memoryBytes = bytes;
  }

  /** Makes a transaction time out at this checkpoint. */
  public void limitCheckpoints(long most) {
    mostCheckpoints = most;
  }

  public void atEachCheckpoint(Runnable event) {
    atCheckpoint = event;
  }

  /** Moves the clock of the transactions that begin from now on. */
  public void pass(Duration time) {
    elapsed = elapsed.plus(time);
  }

  /** Has something happen before each batch of a statement, which is given its number from 1. */
  public void beforeEachBatch(IntConsumer event) {
    beforeBatch = event;
  }

  public Outcome run(String text) {
    return run(text, Map.of());
  }

  /** Runs a statement and, unless it throws, commits it. */
  public Outcome run(String text, Map<String, ? extends @Nullable Object> parameters) {
    MemoryGraph transaction = begin();
    Outcome outcome = run(transaction, text, parameters);
    commit(transaction);
    return outcome;
  }

  /** Starts a transaction for several statements. Nothing checks it for conflicts. */
  public MemoryGraph begin() {
    return new MemoryGraph(this, stored, random);
  }

  public Outcome run(
      MemoryGraph transaction, String text, Map<String, ? extends @Nullable Object> parameters) {
    PreparedStatement statement = engine.prepare(text, schema.catalog());
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try {
      Summary summary = statement.run(transaction, parameters, row -> rows.add(Arrays.asList(row)));
      transaction.checkNothingIsHeld();
      return new Outcome(statement.columns(), rows, summary, transaction);
    } catch (KeystoneException e) {
      transaction.checkNothingIsHeld();
      throw e;
    }
  }

  public void commit(MemoryGraph transaction) {
    if (!transaction.writes().isEmpty()) {
      stored = stored.with(transaction.writes().changes());
      stored.checkEdges();
    }
  }

  /** Gives the edges from here on the ids of format level 3. */
  public void locateNewEdges() {
    firstLocatedEdge = ids.get() + 1;
  }
}
