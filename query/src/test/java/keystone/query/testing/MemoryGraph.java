package keystone.query.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeIds;
import keystone.query.execution.Work;
import keystone.query.gds.GraphsInUse;
import keystone.query.graph.Batches;
import keystone.query.graph.ExpiryChange;
import keystone.query.graph.Graph;
import keystone.query.graph.Management;
import keystone.query.graph.Read;
import keystone.query.graph.SeenEdges;
import keystone.query.graph.WriteSet;
import keystone.query.result.Counter;

/** One transaction on a {@link MemoryDatabase}. It counts what its statements ask for. */
public final class MemoryGraph implements Graph, Management {
  private static final Instant NOW = Instant.parse("2024-07-01T12:00:00Z");

  private final MemoryDatabase database;
  private final SeenEdges seenEdges = new SeenEdges(1 << 20, _ -> {});
  private final StoredGraph snapshot;
  private final Instant start;
  private final Random random;
  private final WriteSet writes = new WriteSet();
  private final List<ReadSpec> reads = new ArrayList<>();
  private long checkpoints;
  private int rounds;
  private int batchCount;
  private int openReads;
  private long rowsRead;
  private long chargedBytes;

  MemoryGraph(MemoryDatabase database, StoredGraph snapshot, Random random) {
    this.database = database;
    this.snapshot = snapshot;
    this.start = NOW.plus(database.elapsed);
    this.random = random;
  }

  /** Every read so far. */
  public List<ReadSpec> reads() {
    return reads;
  }

  /** How often the executor has had to wait: reads that were opened together count once. */
  public int rounds() {
    return rounds;
  }

  /** The rows that reads have returned, not counting those that were only counted. */
  public long rowsRead() {
    return rowsRead;
  }

  /** Asserts what must hold when a statement has ended, however it ended. */
  void checkNothingIsHeld() {
    assertThat(openReads).as("reads left open").isZero();
    assertThat(chargedBytes).as("memory not given back").isZero();
  }

  @Override
  public Read open(ReadSpec spec, ReadInput input) {
    ByteWriter wire = new ByteWriter();
    spec.write(wire);
    input.write(wire);
    ByteReader received = new ByteReader(wire.toArray());
    reads.add(spec);
    openReads++;
    int round = rounds + 1;
    StoredGraph visible = snapshot.with(writes.visibleTo(spec, input.vertices()));
    return new MemoryRead(
        visible,
        ReadSpec.read(received),
        ReadInput.read(received),
        random,
        event -> on(event, round));
  }

  private void on(MemoryRead.Event event, int round) {
    switch (event) {
      case AWAITED -> rounds = Math.max(rounds, round);
      case ROW -> rowsRead++;
      case CLOSED -> openReads--;
    }
  }

  @Override
  public Catalog catalog() {
    return database.schema.catalog();
  }

  @Override
  public Batches batches() {
    return new Batches() {
      @Override
      public Map<Counter, Long> commit(Work work) {
        database.beforeBatch.accept(++batchCount);
        // The first run stands for one that loses a conflict.
        work.run(database.begin());
        MemoryGraph batch = database.begin();
        Map<Counter, Long> counters = work.run(batch);
        database.commit(batch);
        return counters;
      }

      @Override
      public void startAgain() {}

      @Override
      public void pauseBeforeRetry(int failures) {
        database.pass(Duration.ofSeconds(1));
      }

      @Override
      public String lastTransactionId() {
        return "batch";
      }

      @Override
      public void readLatest(Consumer<Graph> work) {
        work.accept(database.begin());
      }
    };
  }

  @Override
  public WriteSet writes() {
    return writes;
  }

  @Override
  public long newId() {
    return database.ids.incrementAndGet();
  }

  @Override
  public EdgeIds edgeIds() {
    return new EdgeIds(database.firstLocatedEdge, catalog().idSecret());
  }

  @Override
  public SeenEdges seenEdges() {
    return seenEdges;
  }

  @Override
  public void createTokens(List<String> labels, List<String> types, List<String> properties) {
    database.schema.createTokens(labels, types, properties);
  }

  @Override
  public Management management() {
    return this;
  }

  @Override
  public boolean awaitCatalog(Predicate<Catalog> test, Duration timeout) {
    return test.test(catalog());
  }

  @Override
  public List<TimeProperty> timeProperties() {
    return catalog().timeProperties();
  }

  @Override
  public GraphsInUse.Own projectedGraphs() {
    return new GraphsInUse(database.projectedGraphs).new Own("", "", 0, _ -> () -> {});
  }

  @Override
  public boolean changeSchema(SchemaCommand command) {
    return database.schema.change(command);
  }

  @Override
  public void setTimeProperty(String type, String property, long recentWindow) {
    database.schema.setTimeProperty(type, property);
  }

  @Override
  public void changeExpiry(ExpiryChange change) {
    throw new UnsupportedOperationException("nothing expires in memory");
  }

  @Override
  public void checkpoint() {
    database.atCheckpoint.run();
    if (++checkpoints > database.mostCheckpoints) {
      throw new KeystoneException(ErrorCode.TIMED_OUT, "The statement took too long");
    }
  }

  @Override
  public long memoryLimitBytes() {
    return database.memoryBytes;
  }

  @Override
  public void charge(long bytes) {
    if (bytes > 0 && chargedBytes + bytes > database.memoryBytes) {
      throw new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "The statement needs too much memory");
    }
    chargedBytes += bytes;
  }

  @Override
  public Instant transactionTime() {
    return start;
  }

  @Override
  public Instant statementTime() {
    return start;
  }

  @Override
  public long nowNanos() {
    return database.elapsed.toNanos();
  }

  @Override
  public Instant realTime() {
    return start;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }
}
