package keystone.proxy.attempt;

import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.change.ReadSetEntry;
import keystone.model.io.Level;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeIds;
import keystone.model.value.ValueTooLarge;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.RawGraph;
import keystone.proxy.access.WriteRights;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.read.Speculation;
import keystone.proxy.read.SpeculativeRead;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.query.PreparedStatement;
import keystone.query.graph.Batches;
import keystone.query.graph.Graph;
import keystone.query.graph.Guess;
import keystone.query.graph.Management;
import keystone.query.graph.Read;
import keystone.query.graph.SeenEdges;
import keystone.query.graph.Visibility;
import keystone.query.graph.WriteSet;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import keystone.query.result.UnknownName;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/** One run of a transaction's statements at one snapshot: the graph as the executor sees it. */
public final class Attempt implements Graph {
  private final GraphServices services;
  private final Caller caller;
  private final Clearance rights;
  private final AttemptMode mode;
  private final @Nullable Speculation speculation;
  private final Lifeline lifeline;
  private final Inputs inputs;

  private final AttemptCatalog catalog;
  private final AttemptReads reads;
  private final TrackedReads tracked;
  private final @Nullable Present present;
  private final AttemptMemory memory;
  private final WriteSet writes = new WriteSet();

  private long statementMillis;
  private int namesFound = Integer.MAX_VALUE;
  private boolean isRunning;
  private @Nullable Catalog answeredUnder;
  private @Nullable FinalChanges finalChanges;
  private @Nullable EdgeIds edgeIds;
  private @Nullable SeenEdges seenEdges;

  /**
   * Takes over the caller's hold on the snapshot.
   *
   * @param speculation null unless the snapshot is its V
   */
  public Attempt(
      GraphServices services,
      Caller caller,
      Inputs inputs,
      Snapshot snapshot,
      AttemptMode mode,
      @Nullable Speculation speculation) {
    this.services = services;
    this.caller = caller;
    this.rights = caller.clearance();
    this.lifeline = caller.lifeline();
    this.inputs = inputs;
    this.mode = mode;
    this.speculation = speculation;
    this.catalog = new AttemptCatalog(snapshot.catalog(), this::snapshot);
    this.memory = new AttemptMemory(services.memory(), lifeline);
    this.reads = new AttemptReads(services, lifeline, memory.account, catalog, inputs, snapshot);
    this.tracked = new TrackedReads(this, services, caller, catalog, memory, reads);
    this.present =
        snapshot.isOfCheckpoint()
            ? new Present(
                services, snapshot, this::openCommitted, this::charge, lifeline, reads::viewOf)
            : null;
    inputs.rewind();
    switch (mode) {
      case AttemptMode.ReadOnly _, AttemptMode.Batched _ -> reads.view().willOnlyRead();
      case AttemptMode.AutoCommit(StagedDeletes deletes) -> deletes.beginAttempt();
      case AttemptMode.ReadWrite _ -> {}
    }
    if (speculation instanceof SpeculativeRead read) {
      read.attach(reads.view());
    }
  }

  public Snapshot snapshot() {
    return reads.view().snapshot();
  }

  public @Nullable Speculation speculation() {
    return speculation;
  }

  public TrackedReads reads() {
    return tracked;
  }

  AttemptMode mode() {
    return mode;
  }

  /** Whether a statement has begun and not succeeded. */
  boolean isRunning() {
    return isRunning;
  }

  public Summary run(
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      RowSink sink) {
    statementMillis = startMillis;
    rights.admit(statement);
    memory.chargePlan(statement);
    int names = inputs.namesFound(judgedCatalog().properties().names().size());
    if (mode instanceof AttemptMode.Batched) {
      rights.shareNamesFound(names);
    }
    namesFound = rights.namesFound(names);
    isRunning = true;
    Summary summary = statement.run(this, parameters, sink);
    isRunning = false;
    memory.chargeWrites(writes, speculation);
    return summary;
  }

  /** Runs a statement that has succeeded in an earlier attempt. */
  public Summary replay(
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      Catalog answeredUnder,
      RowSink sink) {
    this.answeredUnder = answeredUnder;
    try {
      return run(statement, parameters, startMillis, sink);
    } finally {
      this.answeredUnder = null;
    }
  }

  @Override
  public @Nullable Catalog answeredUnder() {
    return answeredUnder;
  }

  public FinalChanges finalChanges() {
    if (finalChanges == null) {
      finalChanges = new FinalChanges(this, services, caller);
    }
    return finalChanges;
  }

  /** What its primaries must check beside its writes. */
  public List<ReadSetEntry> readSet() {
    return speculation instanceof SpeculativeWrite write ? write.readSet() : List.of();
  }

  /** The vertices that it leaves to be deleted in stages. */
  public Set<VertexId> stagedVertices() {
    return mode instanceof AttemptMode.AutoCommit(StagedDeletes deletes)
        ? deletes.vertices()
        : Set.of();
  }

  /** Comes before its statements. Every attempt looks anew, so this leaves it untouched. */
  public void requireUnused(IdempotencyKey key) {
    key.requireUnused(this);
    tracked.forgetAny();
  }

  /**
   * Whether its first statement has neither read nor written, so that a new attempt loses nothing.
   */
  public boolean isUntouched() {
    return !tracked.hasAny()
        && writes.isEmpty()
        && memory.planCount() == 1
        && !(mode instanceof AttemptMode.Batched);
  }

  @Override
  public boolean mayMove() {
    return tracked.mayMove();
  }

  /** Comes before a long wait, after which it reads no more. A snapshot holds flushes back. */
  public void releaseSnapshot() {
    reads.view().close();
    if (present != null) {
      present.release();
    }
  }

  public CatalogDraft draft() {
    return catalog.draft();
  }

  public long memoryBytes() {
    return memory.account.usedBytes();
  }

  public boolean changesCatalog() {
    return catalog.isChanged();
  }

  /** Lets go of the snapshot and the memory. It may be called again, to free later charges. */
  public void release() {
    releaseSnapshot();
    memory.account.shrinkTo(0);
  }

  @Override
  public Catalog catalog() {
    return catalog.current();
  }

  @Override
  public boolean hasOwnCutoffs() {
    return catalog.hasOwnCutoffs();
  }

  @Override
  public boolean isAt(Level level) {
    return services.loop().level().has(level);
  }

  @Override
  public Catalog draftCatalog() {
    return catalog.drafted();
  }

  @Override
  public Read open(ReadSpec spec, ReadInput input) {
    return open(spec, input, Guess.NONE);
  }

  @Override
  public Read open(ReadSpec spec, ReadInput input, Guess guess) {
    return tracked.openVisible(raw(), spec, input, guess);
  }

  @Override
  public Read openUnfiltered(ReadSpec spec, ReadInput input, Guess guess) {
    return rights.openUnfiltered(raw(), spec, input, guess);
  }

  @Override
  public Read openEntriesFor(ReadSpec scan, ReadSpec spec, ReadInput input, Guess guess) {
    return tracked.openEntriesFor(raw(), scan, spec, input, guess);
  }

  private RawGraph raw() {
    return new RawGraph(
        judgedCatalog(), this::openStored, namesFound, writes, present, this::checkpoint);
  }

  @Override
  public void noteScan(ReadSpec scan) {
    rights.scans(scan, judgedCatalog());
  }

  @Override
  public void noteNamed(BitSet labels, List<UnknownName> unknown) {
    rights.readsNames(labels, unknown, judgedCatalog());
  }

  /** With every name that can decide what the user sees. */
  private Catalog judgedCatalog() {
    return present == null ? catalog() : present.catalog;
  }

  private Read openStored(ReadSpec planned, ReadInput input, Guess guess) {
    return tracked.open(writes, planned, input, guess);
  }

  /** Reads the snapshot without its own changes. */
  Read openCommitted(ReadSpec planned, ReadInput input, Guess guess) {
    return tracked.open(new WriteSet(), planned, input, guess);
  }

  @Override
  public Visibility visibility() {
    return rights.visibility(judgedCatalog(), namesFound);
  }

  @Override
  public void require(Action action) {
    rights.require(action, "do this without the privilege " + action.words());
  }

  @Override
  public WriteRights writeGuard() {
    return new WriteRights(rights, this::catalog);
  }

  /** Takes memory for the team, until the result is run. */
  public Runnable holdBeyondEnd(long bytes) {
    return memory.holdBeyondEnd(bytes);
  }

  @Override
  public boolean mayRunMoreStatements() {
    return mode instanceof AttemptMode.ReadWrite;
  }

  @Override
  public KeystoneException refusalBy(Unique constraint, KeystoneException violation) {
    rights.isRefusedBy(constraint, catalog());
    return constraint.isReady()
        ? violation
        : new StaleSnapshot(
            ErrorCode.CONFLICT,
            (constraint.isRestoring()
                    ? "The constraint `%s` cannot judge the write until it has been built again, after a rebuild"
                    : "The write breaks the constraint `%s`, which is still being built")
                .formatted(constraint.name()));
  }

  @Override
  public WriteSet writes() {
    return writes;
  }

  @Override
  public long newId() {
    return inputs.nextId(lifeline);
  }

  @Override
  public EdgeIds edgeIds() {
    Catalog newest = services.directory().latestCatalog();
    edgeIds = EdgeIds.reusing(edgeIds, newest.firstLocatedEdge(), newest.idSecret());
    return edgeIds;
  }

  @Override
  public SeenEdges seenEdges() {
    if (seenEdges == null) {
      seenEdges = new SeenEdges(memoryLimitBytes(), this::charge);
    }
    return seenEdges;
  }

  @Override
  public void createTokens(List<String> labels, List<String> types, List<String> properties) {
    newNames()
        .make(
            new SessionCommand.MakeTokens(
                labels, types, properties, caller.identity().team(), false));
  }

  @Override
  public void createTokensForKeys(List<String> keys) {
    newNames()
        .make(
            new SessionCommand.MakeTokens(
                List.of(), List.of(), keys, caller.identity().team(), true));
  }

  @Override
  public void createStampToken() {
    newNames()
        .make(
            new SessionCommand.MakeTokens(
                List.of(), List.of(), List.of(LabelMarks.CREATION_STAMP)));
  }

  private NewNames newNames() {
    return new NewNames(this, catalog, services.directory(), lifeline);
  }

  @Override
  public boolean needsStages(VertexId vertex, long halves) {
    return Graph.super.needsStages(vertex, halves)
        || (mode instanceof AttemptMode.AutoCommit(StagedDeletes deletes)
            && deletes.hasProvedTooLarge(vertex, halves));
  }

  @Override
  public void deleteInStages(VertexId vertex) {
    if (tracked.areSerializable()) {
      throw SerializableRun.refusalOfStages();
    }
    if (!(mode instanceof AttemptMode.AutoCommit(StagedDeletes deletes))) {
      throw new ValueTooLarge(
          "A vertex has too many edges to delete in one transaction. Run its DETACH DELETE as an auto-commit statement of its own");
    }
    deletes.add(vertex, this);
  }

  @Override
  public Batches batches() {
    return mode instanceof AttemptMode.Batched(Batches batches) ? batches : Graph.super.batches();
  }

  @Override
  public String userName() {
    return caller.identity().user();
  }

  @Override
  public List<String> userRoles() {
    return rights.roles();
  }

  @Override
  public Management management() {
    tracked.noteManagement();
    return openManagement();
  }

  /** The vertex is then read like any other, so a serializable attempt may ask. */
  @Override
  public LongFunction<@Nullable VertexId> projectedIds() {
    return openManagement().projectedGraphs()::vertexWithId;
  }

  private Management openManagement() {
    requireUpToDate();
    tracked.loseLog();
    return caller.management(this);
  }

  @Override
  public void checkpoint() {
    lifeline.checkpoint();
    if (speculation != null) {
      speculation.poll();
    }
    caller.reviewRights();
    memory.chargeWrites(writes, speculation);
  }

  @Override
  public void charge(long bytes) {
    memory.charge(bytes);
  }

  @Override
  public long memoryLimitBytes() {
    return memory.account.mostBytes();
  }

  @Override
  public Instant transactionTime() {
    return Instant.ofEpochMilli(inputs.startMillis());
  }

  @Override
  public Instant statementTime() {
    return Instant.ofEpochMilli(statementMillis);
  }

  @Override
  public long reportedMillis(Duration taken) {
    return inputs.reportedMillis(taken.toMillis());
  }

  @Override
  public Instant realTime() {
    return Instant.ofEpochMilli(services.loop().epochMillis());
  }

  @Override
  public long nowNanos() {
    return services.loop().nowNanos();
  }

  @Override
  public RandomGenerator random() {
    return inputs.random();
  }

  /** Comes before anything that an abort cannot undo, which needs rights that are confirmed. */
  public void requireUpToDate() {
    if (tracked.areShared()) {
      throw SharedRows.doesNotFit();
    }
    if (speculation != null) {
      speculation.validate();
    }
  }

  public Inputs inputs() {
    return inputs;
  }
}
