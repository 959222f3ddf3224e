package keystone.query.execution;

import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keystone.cypher.function.Environment;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeIds;
import keystone.model.value.EdgeValue;
import keystone.model.value.ElementIds;
import keystone.model.value.Values;
import keystone.query.graph.Batches;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.Visibility;
import keystone.query.result.Counter;
import keystone.runtime.Turns;
import org.jspecify.annotations.Nullable;

/** The state of one run of one statement. Only that statement's fiber touches it. */
public final class Execution implements Environment, AutoCloseable {
  private static final long MAX_SCAN_WINDOW_BYTES = 32 << 20;

  private static final int ROWS_BETWEEN_CHECKPOINTS = 128;

  /** Tasks side by side all hold their memory at once, so they are kept few and small. */
  private static final int MAX_SIDE_BY_SIDE = 8;

  private static final int MAX_SIDE_BY_SIDE_ROWS = 256;

  private final Graph first;
  private final InnerStatement.Compiler compiler;

  private final @Nullable Profile profile;
  private final Memory memory;
  private final boolean statementWrites;
  private final Work work = new Work();
  private Map<Counter, Long> committed = Map.of();
  private Graph graph;
  private boolean mayWrite;
  private Constants constants;
  private @Nullable Catalog ofBatches;
  private @Nullable Entities entities;
  private @Nullable Mutations mutations;
  private @Nullable Runnable passTurn;
  private Guess guess = Guess.FOUND;
  private @Nullable HashedIds hashedIds;
  private @Nullable ScanOrder scanOrder;
  private final Map<String, BiPredicate<VertexId, Long>> successorTests = new HashMap<>(0);

  /**
   * Makes a run of a plan with this many constants, none of which is known yet.
   *
   * @param inBatches whether it leaves its writes to other transactions
   */
  public Execution(
      Graph graph,
      InnerStatement.Compiler compiler,
      int constantCount,
      @Nullable Profile profile,
      boolean writes,
      boolean inBatches) {
    this.statementWrites = writes;
    this.mayWrite = writes && !inBatches;
    this.first = graph;
    this.compiler = compiler;
    this.graph = graph;
    this.constants = new Constants(constantCount);
    this.profile = profile;
    this.memory = new Memory(graph);
  }

  public Graph graph() {
    return graph;
  }

  public Catalog catalog() {
    return graph.catalog();
  }

  public NameLookup names() {
    return new NameLookup(graph.catalog(), graph.writes()::noteCatalogRead);
  }

  /** Starts a read. All reads go through here, so that the write set learns of them. */
  public Read open(ReadSpec spec, ReadInput input) {
    return open(spec, input, guess);
  }

  /**
   * Whether rows are fetched in {@link RowParts}. Not for a limited user, from whom the statement's
   * own labels could hide a part that is fetched later.
   */
  public boolean fetchesRowsInParts() {
    return graph.mayMove() && !graph.visibility().hidesAnything();
  }

  /** Runs a task whose tests of existence could well go either way. */
  public void withoutGuessing(Runnable task) {
    Guess before = guess;
    guess = Guess.NONE;
    task.run();
    guess = before;
  }

  /** As {@link #open(ReadSpec, ReadInput)}, with another guess than that vertices are found. */
  public Read open(ReadSpec spec, ReadInput input, Guess likely) {
    return spec.isScan() && SortedScan.isNeededFor(spec, scanOrder())
        ? sorted(spec, this::scanOrder)
        : open(graph::open, spec, input, likely);
  }

  /** Starts a scan that decides values, which must not depend on whether the statement writes. */
  public Read openInReadersOrder(ReadSpec scan) {
    return SortedScan.isNeededFor(scan, readersScanOrder())
        ? sorted(scan, this::readersScanOrder)
        : open(graph::open, scan, ReadInput.NONE, guess);
  }

  private Read sorted(ReadSpec scan, Supplier<ScanOrder> order) {
    // A second pass would see what the statement has written since the first.
    long windowBytes =
        mayWrite ? Long.MAX_VALUE : Math.min(MAX_SCAN_WINDOW_BYTES, graph.memoryLimitBytes() / 8);
    return new SortedScan(this, scan, order, windowBytes);
  }

  /** The order that the user's scans have in a statement that only reads. */
  public ScanOrder readersScanOrder() {
    return new ScanOrder(catalog(), graph.visibility(), false);
  }

  public ScanOrder scanOrder() {
    Visibility visibility = graph.visibility();
    if (scanOrder == null || !scanOrder.isFor(catalog(), visibility)) {
      scanOrder = new ScanOrder(catalog(), visibility, statementWrites);
    }
    return scanOrder;
  }

  /** Starts a scan whose order cannot show in any answer. */
  public Read openUnsorted(ReadSpec scan) {
    return open(graph::open, scan, ReadInput.NONE, Guess.NONE);
  }

  private Read open(EntryTable.Reader reader, ReadSpec spec, ReadInput input, Guess likely) {
    if (entities != null) {
      entities.checkKeysCanBeTested(spec);
    }
    graph.writes().noteRead(spec, input.vertices());
    Read read =
        ProxyFilteredRead.isNeededFor(spec)
            ? new ProxyFilteredRead(this, spec, input, sent -> reader.open(sent, input, likely))
            : reader.open(spec, input, likely);
    if (passTurn != null) {
      return new TurnTakingRead(read, passTurn);
    }
    // Hidden values choose an index's candidates, so counts of reads would tell of them.
    return profile == null || graph.visibility().hidesAnything()
        ? read
        : profile.watch(read, input);
  }

  /** As {@link Graph#openUnfiltered}. */
  public Read openUnfiltered(ReadSpec spec, ReadInput input, Guess likely) {
    return openUnfiltered(graph::openUnfiltered, spec, input, likely);
  }

  Read openUnfiltered(EntryTable.Reader reader, ReadSpec spec, ReadInput input, Guess likely) {
    if (!graph.visibility().hidesAnything()) {
      return open(reader, spec, input, likely);
    }
    graph.writes().noteRead(spec, input.vertices());
    return reader.open(spec, input, likely);
  }

  /**
   * Runs tasks that only read, and need nothing of each other, so that their reads share rounds.
   * PROFILE runs them one after another, to tell whose reads are whose.
   *
   * @param rows how many each works on
   */
  public void sideBySide(int rows, List<Runnable> tasks) {
    if (tasks.size() < 2 || rows > MAX_SIDE_BY_SIDE_ROWS || passTurn != null || profile != null) {
      tasks.forEach(Runnable::run);
      return;
    }
    Memory.Scope shared = memory.scope();
    try {
      for (int from = 0; from < tasks.size(); from += MAX_SIDE_BY_SIDE) {
        Turns turns = new Turns();
        passTurn = () -> pass(turns, shared);
        turns.run(tasks.subList(from, Math.min(tasks.size(), from + MAX_SIDE_BY_SIDE)));
      }
    } finally {
      passTurn = null;
    }
  }

  /**
   * Runs tasks by turns. Each is given the means to pass its turn on, and keeps it otherwise.
   * Meanwhile no task beside their caller has a turn.
   */
  public void interleave(List<Consumer<Runnable>> tasks) {
    Runnable ownPassTurn = passTurn;
    Memory.Scope shared = memory.scope();
    Turns turns = new Turns();
    Runnable plain = () -> pass(turns, shared);
    Runnable passing = profile == null ? plain : profile.keepingEachTasksStep(plain);
    passTurn = null;
    try {
      turns.run(tasks.stream().<Runnable>map(task -> () -> task.accept(passing)).toList());
    } finally {
      passTurn = ownPassTurn;
    }
  }

  /** A task that starts finds the scope that all share, and one that goes on finds its own. */
  private void pass(Turns turns, Memory.Scope shared) {
    Memory.Scope own = memory.scope();
    memory.switchTo(shared);
    try {
      turns.pass();
    } finally {
      memory.switchTo(own);
    }
  }

  @Override
  public void checkpoint() {
    graph.checkpoint();
  }

  @Override
  public void charge(long bytes) {
    memory.scope().grow(bytes);
  }

  /** For a loop whose rows take microseconds each, so that a whole batch would take too long. */
  public void checkpointAt(int row) {
    if (row % ROWS_BETWEEN_CHECKPOINTS == ROWS_BETWEEN_CHECKPOINTS - 1) {
      checkpoint();
    }
  }

  /** For a loop over rows that is about to compare or copy this value. */
  public void checkpointIfLarge(@Nullable Object value) {
    if (Values.isLarge(value)) {
      checkpoint();
    }
  }

  public boolean hasConstant(int index) {
    return constants.has(index);
  }

  public @Nullable Object constant(int index) {
    return constants.get(index);
  }

  public void setConstant(int index, @Nullable Object value) {
    constants.set(index, value);
  }

  public Constants constants() {
    return constants;
  }

  /** Runs a plan that has constants of its own. Meanwhile no task beside it has a turn. */
  public void withConstants(Constants other, Runnable part) {
    Constants own = constants;
    Runnable ownPassTurn = passTurn;
    constants = other;
    passTurn = null;
    try {
      part.run();
    } finally {
      constants = own;
      passTurn = ownPassTurn;
    }
  }

  public Work work() {
    return work;
  }

  /**
   * Runs a task that only reads, and that the answer can do without. Returns false if it was given
   * up, as {@link Work} decides. Meanwhile no task beside it has a turn.
   */
  public boolean tryWithin(long rows, Runnable task) {
    Runnable ownPassTurn = passTurn;
    Guess ownGuess = guess;
    passTurn = null;
    // Their memory outlives the task.
    var _ = entities();
    try {
      return memory.releasingAfter(() -> work.within(rows, task));
    } finally {
      passTurn = ownPassTurn;
      guess = ownGuess;
    }
  }

  public Memory.Reservation reserve() {
    return memory.reserve();
  }

  public Memory memory() {
    return memory;
  }

  public Entities entities() {
    if (entities == null) {
      entities = new Entities(this);
    }
    return entities;
  }

  public Replacements replacements() {
    return entities().replacements;
  }

  public Mutations mutations() {
    if (mutations == null) {
      mutations = new Mutations(this);
    }
    return mutations;
  }

  /** Whether this part of the run has begun to write. */
  public boolean hasMutations() {
    return mutations != null;
  }

  /** Makes the checks that wait for the statement's end, and returns its update counters. */
  public Map<Counter, Long> complete() {
    return mutations == null ? committed : mutations.complete();
  }

  /** Has every name that the statement has made, in any of its transactions. */
  public Catalog newestCatalog() {
    return ofBatches == null ? catalog() : ofBatches;
  }

  public InnerStatement.Compiler compiler() {
    return compiler;
  }

  public Batches batches() {
    return first.batches();
  }

  /** Adds the counters of a batch that has committed to the statement's. */
  public void count(Map<Counter, Long> counters) {
    Map<Counter, Long> sums = new EnumMap<>(Counter.class);
    sums.putAll(committed);
    counters.forEach((counter, count) -> sums.merge(counter, count, Long::sum));
    committed = sums;
  }

  /**
   * Does some of the run in another transaction, knowing nothing that was read in this one. Returns
   * that part's update counters.
   */
  public Map<Counter, Long> within(Graph other, Runnable part) {
    Graph ownGraph = graph;
    Entities ownEntities = entities;
    Mutations ownMutations = mutations;
    boolean ownMayWrite = mayWrite;
    mayWrite = true;
    graph = other;
    entities = null;
    mutations = null;
    long heldBytes = memory.heldBytes();
    try {
      part.run();
      return mutations == null ? Map.of() : mutations.complete();
    } catch (ArithmeticException e) {
      throw overflow(e);
    } finally {
      ofBatches = other.catalog();
      graph = ownGraph;
      mayWrite = ownMayWrite;
      entities = ownEntities;
      mutations = ownMutations;
      memory.writeOffDownTo(heldBytes);
    }
  }

  /** What the client is told when a count or a sum overflows. */
  public static KeystoneException overflow(ArithmeticException cause) {
    return new KeystoneException(
        ErrorCode.ARITHMETIC, "The result does not fit in an integer", cause);
  }

  @Nullable Profile profile() {
    return profile;
  }

  @Override
  public void close() {
    memory.close();
  }

  @Override
  public Instant transactionTime() {
    return graph.transactionTime();
  }

  @Override
  public Instant statementTime() {
    return graph.statementTime();
  }

  @Override
  public Instant realTime() {
    return graph.realTime();
  }

  @Override
  public RandomGenerator random() {
    return graph.random();
  }

  @Override
  public List<String> labels(VertexId vertex) {
    return entities().labels(vertex);
  }

  @Override
  public @Nullable Object asMap(@Nullable Object value) {
    return entities().asMap(value);
  }

  /**
   * Notes that an algorithm has given ids of a projected graph.
   *
   * @param test tells by its stamp whether a vertex has its id from a deleted one that was
   *     projected
   */
  public void takeIdsFrom(String graphName, BiPredicate<VertexId, Long> test) {
    successorTests.put(graphName, test);
  }

  @Override
  public boolean succeedsProjected(VertexId vertex) {
    long stamp = CreationStamps.stampOf(vertex, entities().row(vertex), catalog());
    long count = successorTests.values().stream().filter(test -> test.test(vertex, stamp)).count();
    if (count > 0 && count < successorTests.size()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "An id stands for a deleted node in one of this statement's projected graphs, and may stand for a later node in another. Take ids from one graph in each statement");
    }
    return count > 0;
  }

  @Override
  public String typeName(int token) {
    return catalog().types().name(token);
  }

  /** Its id, without the memory that it takes to notice another vertex with the same. */
  public long uncheckedIdOf(VertexId vertex) {
    return showsKey(vertex.label())
        ? ElementIds.id(vertex, catalog().idSecret())
        : ElementIds.hashedId(vertex, catalog().idSecret());
  }

  @Override
  public Comparator<VertexId> vertexOrder() {
    return graph.visibility().hidesAnything()
        ? new HiddenKeyOrder(graph.visibility(), catalog().idSecret())
        : Comparator.naturalOrder();
  }

  /** A key is in its vertex's id, so it is the one value that a read cannot leave out. */
  public boolean showsKey(int label) {
    return graph.visibility().showsKey(label);
  }

  /** The vertex that a key names for this user, whether or not it exists, or null. */
  public @Nullable VertexId vertexOfKey(int label, @Nullable Object key) {
    VertexId vertex = showsKey(label) ? VertexId.ofValue(label, key) : null;
    if (vertex != null && entities != null) {
      entities.requireKeyIsBack(vertex);
    }
    return vertex;
  }

  @Override
  public String elementIdOf(VertexId vertex) {
    return showsKey(vertex.label())
        ? ElementIds.of(vertex)
        : ElementIds.opaque(vertex, catalog().idSecret());
  }

  @Override
  public String elementIdOf(EdgeValue edge) {
    EdgeIds ids = graph.edgeIds();
    if (ids.isLocated(edge.id())) {
      VertexId former = edge.formerStart();
      return ids.of(
          edge.id(), edge.type(), former != null ? former : entities().identified(edge.start()));
    }
    if (entities().haveTheirKeys()) {
      VertexId start = entities().identified(edge.start());
      graph.seenEdges().add(edge.id(), new EdgeIds.Place(edge.type(), start));
    }
    return EdgeIds.shortForm(edge.id());
  }

  /** The vertex that has an element id for this user, whether or not it exists, or null. */
  public @Nullable VertexId vertexOfElementId(String elementId) {
    VertexId plain = ElementIds.vertexOf(elementId);
    return plain == null
        ? ElementIds.vertexOfOpaque(elementId, catalog().idSecret())
        : showsKey(plain.label()) ? plain : null;
  }

  @Override
  public long idOf(VertexId vertex) {
    long id = uncheckedIdOf(vertex);
    if (ElementIds.isHashed(id)) {
      if (hashedIds == null) {
        hashedIds = new HashedIds(reserve());
      }
      hashedIds.add(id, vertex);
    }
    return id;
  }
}
