package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.User;
import keystone.model.change.Change;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Rights;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.cluster.Unconfirmed;
import keystone.proxy.commit.Conflict;
import keystone.proxy.commit.Contention;
import keystone.proxy.read.EarlyReads;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.waiting.Lifeline;
import keystone.query.PreparedStatement;
import keystone.query.PreparedStatement.Kind;
import keystone.query.graph.Footprint;
import keystone.query.graph.OpenTransaction;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as a series of {@link Attempt}s. When one cannot go on at its snapshot, because it
 * lost a conflict or the cluster changed under it, the next replays the {@link History} at a new
 * one, and the client notices only the delay.
 *
 * <p>A first statement that is expected to be the only one does not wait for its version: it is an
 * early read (T7), or a short write (W11). A statement of an explicit transaction may be prepared
 * before its client is answered (W12), so that a conflict costs a wait, and not an error at the
 * commit.
 */
final class ProxyTransaction implements Transaction {

  private static final int NO_HABIT = -1;

  private final Lane lane;
  private final TransactionOptions options;
  private final Identity identity;
  private final Lifeline lifeline;
  private final TransactionMeter meter;
  private final Inputs inputs;
  private final @Nullable IdempotencyKey idempotencyKey;
  private final long number;
  private final History history = new History();
  private final PendingWrites pending;
  private String text = "";
  private @Nullable Attempt attempt;
  private DirectoryAccess.@Nullable Request nextSnapshot;
  private Contention.@Nullable Turn turn;
  private @Nullable ProxyBatches batches;
  // The first statement's entry among the lane's habits.
  private int habit = NO_HABIT;
  private int statementCount;
  private boolean startsEarly;
  private boolean wroteData;
  private boolean changedSchema;
  private boolean closed;
  private long version;

  ProxyTransaction(Lane lane, TransactionOptions options, Identity identity) {
    this.identity = identity;
    this.lane = lane;
    this.options = options;
    this.inputs = new Inputs(lane);
    this.idempotencyKey =
        options.readOnly() ? null : IdempotencyKey.of(identity.team(), options.metadata());
    long timeoutMillis =
        options.timeoutMillis() == TransactionOptions.DEFAULT_TIMEOUT
            ? lane.shared.limits().defaultTimeoutMillis()
            : options.timeoutMillis();
    this.lifeline = lane.watchdog.watch(timeoutMillis, this::releaseAll);
    this.pending = new PendingWrites(lane, lifeline);
    this.meter = lane.admission.open(identity.team(), lifeline);
    this.number = lane.transactions.add(this);
  }

  @Override
  public PreparedStatement prepare(String text) {
    lifeline.check();
    PreparedStatement statement = lane.shared.planning().prepare(text, lane.latestCatalog());
    // Only now, since the log cannot tell data from names in a text that does not parse.
    this.text = text;
    return statement;
  }

  @Override
  public Summary run(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    allow(statement.kind());
    boolean alone = beginStatement(statement, false);
    long startMillis = lane.loop.epochMillis();
    RowSink recording =
        row -> {
          history.addRow(row);
          sink.row(row);
        };
    Summary summary;
    if (writes(statement)) {
      List<HeldRows> runs = new ArrayList<>(1);
      Function<Attempt, Summary> body =
          current -> {
            HeldRows rows = new HeldRows(recording, current, true);
            runs.clear();
            runs.add(rows);
            long locksBefore = current.writes().lockCount();
            Summary result = execute(current, statement, parameters, startMillis, rows);
            if ((alone || current.writes().lockCount() > locksBefore)
                && !current.isShort()
                && history.isReplayable()
                && pending.mayPrepareEarly()) {
              prepareWrites(current);
            }
            return result;
          };
      summary = untilItHolds(() -> write(body));
      pending.startExpiry();
      runs.getFirst().deliver();
    } else {
      try {
        summary =
            untilItHolds(() ->
                read(
                    (current, rows) -> execute(current, statement, parameters, startMillis, rows),
                    recording));
      } catch (NoMoreRowsWanted e) {
        history.lose();
        return Summary.EMPTY;
      } finally {
        if (attempt != null) {
          attempt.view().keepReadyToSettle();
        }
      }
    }
    if (statement.kind() == Kind.SCHEMA) {
      // It took effect at once, and a later statement must see it.
      dropAttempt();
    } else {
      history.addStatement(statement, parameters, startMillis, summary);
    }
    return summary;
  }

  @Override
  public Summary runAndCommit(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    allow(statement.kind());
    beginStatement(statement, true);
    long startMillis = inputs.startMillis();
    if (statement.writesInBatches()) {
      return runInBatches(statement, parameters, sink);
    }
    if (!writes(statement)) {
      RowSink unrecorded =
          row -> {
            history.lose();
            sink.row(row);
          };
      try {
        BiFunction<Attempt, RowSink, Summary> body =
            (current, rows) -> {
              current.view().willOnlyRead();
              return execute(current, statement, parameters, startMillis, rows);
            };
        return untilItHolds(() -> read(body, unrecorded));
      } catch (NoMoreRowsWanted e) {
        return Summary.EMPTY;
      }
    }
    List<@Nullable Object[]> rows = new ArrayList<>();
    Function<Attempt, Summary> body =
        current -> {
          rows.clear();
          current.allowStagedDeletes();
          RowSink holding =
              row -> {
                current.charge(Footprint.of(Arrays.asList(row)));
                rows.add(row);
              };
          return execute(current, statement, parameters, startMillis, holding);
        };
    Summary summary =
        untilItHolds(() -> {
          Summary result = write(body);
          publish();
          return result;
        });
    Summary whole = requireNonNull(attempt).completeStagedDeletes(summary);
    deliverAfterCommit(rows, sink);
    return whole;
  }

  @Override
  public void commit() {
    lifeline.check();
    if (habit != NO_HABIT && statementCount == 1) {
      lane.habits.noteAlone(habit, true);
    }
    if (attempt != null && !attempt.writes().isEmpty()) {
      untilItHolds(this::publish);
    }
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public void awaitClient(BooleanSupplier ready) {
    boolean wasRunning = meter.stop();
    meter.excuseStep();
    lifeline.await(ready);
    if (wasRunning) {
      meter.start();
    }
  }

  @Override
  public void terminate(KeystoneException reason) {
    lifeline.terminate(reason);
    if (batches != null) {
      batches.terminate(reason);
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      releaseAll();
      attempt = null;
      meter.close();
      lane.watchdog.forget(lifeline);
      lane.transactions.remove(number);
      long nanos = lane.loop.nowNanos() - lifeline.startNanos();
      if (version > 0) {
        (wroteData ? lane.outcomes.writes() : lane.outcomes.reads()).record(nanos);
      }
      lane.slowLog.ended(identity, text, nanos);
    }
  }

  String id() {
    return lane.transactions.id(number);
  }

  OpenTransaction describe() {
    return new OpenTransaction(
        id(),
        identity.user(),
        // A statement that could hold a password is withheld even from administrators.
        text.toLowerCase(Locale.ROOT).contains("setuser") ? "(changes a user)" : text,
        lifeline.status(),
        Instant.ofEpochMilli(inputs.startMillis()),
        Duration.ofNanos(lane.loop.nowNanos() - lifeline.startNanos()),
        options.metadata());
  }

  private Summary runInBatches(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    if (idempotencyKey != null) {
      throw KeystoneException.unsupported("An idempotency key for CALL { } IN TRANSACTIONS");
    }
    ProxyBatches own = new ProxyBatches(new BatchParent(), inputs.startMillis());
    batches = own;
    try {
      return untilItHolds(() -> {
        Attempt current = current();
        current.view().willOnlyRead();
        current.allowBatches(own);
        return execute(current, statement, parameters, inputs.startMillis(), sink);
      });
    } catch (KeystoneException e) {
      throw own.report(e);
    }
  }

  /** The client may still be given up on, but must not be told that nothing was applied. */
  private void deliverAfterCommit(List<@Nullable Object[]> rows, RowSink sink) {
    lifeline.setPastNoReturn(false);
    try {
      rows.forEach(sink::row);
    } catch (KeystoneException e) {
      throw new KeystoneException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The statement was committed, but its rows were not all read",
          e);
    }
  }

  private void allow(Kind kind) {
    if (kind != Kind.READ && options.readOnly()) {
      throw new KeystoneException(
          ErrorCode.ACCESS_MODE, "Writing in read access mode is not allowed");
    }
    changedSchema = changedSchema || kind == Kind.SCHEMA;
    wroteData = wroteData || kind == Kind.WRITE || kind == Kind.READ_WRITE;
    if (changedSchema && wroteData) {
      throw new KeystoneException(
          ErrorCode.MIXED_TRANSACTION,
          "A transaction cannot both change the schema and write data");
    }
  }

  private static boolean writes(PreparedStatement statement) {
    return statement.kind() == Kind.WRITE || statement.kind() == Kind.READ_WRITE;
  }

  /** Returns whether the statement is expected to be the transaction's only one. */
  private boolean beginStatement(PreparedStatement statement, boolean autoCommit) {
    pending.outdate();
    if (attempt != null && attempt.isShort()) {
      // Its premises cover only its own reads. It is replayed at the version that confirmed it.
      attempt.release();
      attempt = null;
    }
    if (++statementCount > 1 || statement.kind() == Kind.SCHEMA) {
      if (habit != NO_HABIT) {
        lane.habits.noteAlone(habit, false);
      }
      return false;
    }
    habit = StatementHabits.entryOf(text);
    boolean alone = autoCommit || lane.habits.comesAlone(habit);
    startsEarly =
        alone && (writes(statement) ? lane.habits.takeShortWay(habit) : idempotencyKey == null);
    return alone;
  }

  /** Does some work on the current attempt, or on as many new ones as it takes. */
  private <T> T untilItHolds(Supplier<T> work) {
    Retries retries = null;
    meter.beginStep();
    try {
      while (true) {
        try {
          lifeline.check();
          return work.get();
        } catch (StaleSnapshot failure) {
          meter.stop();
          if (!(failure instanceof Unconfirmed)) {
            cancelNextSnapshot();
          }
          dropAttempt();
          if (!history.isReplayable()) {
            throw failure;
          }
          retries = retries == null ? new Retries(lane.loop, lifeline) : retries;
          retries.pauseAfter(failure);
          lane.outcomes.replays++;
          if (failure instanceof Conflict conflict) {
            queueAt(conflict.element());
          }
        }
      }
    } finally {
      meter.endStep();
      queueAt(Contention.NONE);
    }
  }

  /**
   * Asks for the version, and returns the newest known one if the statement should start without
   * waiting for it. That is tried once.
   */
  private @Nullable Snapshot startEarly() {
    if (!startsEarly) {
      return null;
    }
    startsEarly = false;
    requestSnapshot();
    meter.start();
    Snapshot known = lane.directory.newestKnown();
    if (known == null) {
      meter.stop();
    }
    return known;
  }

  /** Runs a statement that writes no data. If it starts early, its rows wait to be confirmed. */
  private Summary read(BiFunction<Attempt, RowSink, Summary> body, RowSink sink) {
    Snapshot known = startEarly();
    if (known == null || requestSnapshot().hasArrived()) {
      return body.apply(current(), sink);
    }
    Attempt early = begin(known, false);
    early.view().startEarly(new EarlyReads(lane.reads, known, requestSnapshot(), meter));
    nextSnapshot = null;
    HeldRows rows = new HeldRows(sink, early, false);
    try {
      Summary summary = body.apply(early, rows);
      confirm(early, rows);
      return summary;
    } catch (RuntimeException e) {
      // It may only come of data or rights that are out of date.
      if (!(e instanceof KeystoneException failure && failure.code().isTransient())) {
        confirm(early, rows);
      }
      throw e;
    }
  }

  private void confirm(Attempt early, HeldRows rows) {
    early.view().confirm();
    version = early.view().oldestVersion();
    rows.deliver();
  }

  /** Runs a statement that writes. If it is short, it is then prepared, and confirmed. */
  private Summary write(Function<Attempt, Summary> body) {
    Snapshot known = startEarly();
    if (known == null) {
      return body.apply(current());
    }
    DirectoryAccess.Request confirmation = requestSnapshot();
    boolean confirmed = false;
    try {
      Attempt early = begin(known, true);
      Summary summary = body.apply(early);
      confirmed =
          prepareWrites(early)
              && confirmation.await().catalog().version() == known.catalog().version();
      if (!confirmed) {
        throw new Unconfirmed();
      }
      version = confirmation.await().version();
      return summary;
    } catch (KeystoneException e) {
      // It may only come of a wrong guess, or of data or rights that are out of date.
      throw e.code().isTransient() ? e : new Unconfirmed();
    } finally {
      lane.habits.noteShortWay(habit, confirmed);
    }
  }

  private Attempt current() {
    if (attempt != null) {
      if (attempt.view().isEarly()) {
        // Another statement has followed after all.
        attempt.view().settle();
        version = attempt.snapshot().version();
      }
      return attempt;
    }
    Snapshot snapshot = requestSnapshot().await();
    nextSnapshot = null;
    version = snapshot.version();
    return begin(snapshot, false);
  }

  private DirectoryAccess.Request requestSnapshot() {
    if (nextSnapshot == null) {
      nextSnapshot = lane.directory.requestSnapshot(lifeline);
    }
    return nextSnapshot;
  }

  private Attempt begin(Snapshot snapshot, boolean isShort) {
    Attempt fresh = new Attempt(lane, snapshot, lifeline, inputs, identity, meter::noteColdRead);
    attempt = fresh;
    if (isShort) {
      fresh.makeShort();
    }
    if (options.readOnly()) {
      fresh.view().willOnlyRead();
    }
    Administration.requireFormed(snapshot);
    meter.start();
    if (idempotencyKey != null) {
      Rights.of(identity, snapshot.catalog()).require(User.Role.WRITE, "write");
      idempotencyKey.requireUnused(fresh);
    }
    history.replay(fresh);
    return fresh;
  }

  private Summary execute(
      Attempt current,
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      RowSink sink) {
    meter.start();
    return current.run(statement, parameters, startMillis, sink);
  }

  /** Returns false if there are none. */
  private boolean prepareWrites(Attempt current) {
    meter.stop();
    List<Change> changes = current.finalChanges(idempotencyKey);
    if (changes.isEmpty()) {
      return false;
    }
    meter.addChanges(changes.size());
    Fences.pass(current.writes(), current.snapshot().catalog(), null, lane, lifeline);
    // One that holds locks is what the line is waiting for.
    if (turn == null && history.isReplayable() && !pending.exist()) {
      lane.shared.contention().giveWay(changes, lane.loop, lifeline);
    }
    pending.prepare(current, changes);
    return true;
  }

  private long publish() {
    if (pending.areReady() || prepareWrites(current())) {
      version = pending.publish();
      releaseAll();
    }
    return version;
  }

  private void queueAt(long element) {
    if (turn != null && turn.element() != element) {
      turn.close();
      turn = null;
    }
    if (turn == null && element != Contention.NONE) {
      turn = lane.shared.contention().awaitTurn(element, lane.loop, lifeline);
    }
    meter.setHoldsOthersUp(turn != null);
  }

  private void releaseAll() {
    cancelNextSnapshot();
    releaseAttempt();
  }

  private void cancelNextSnapshot() {
    if (nextSnapshot != null) {
      nextSnapshot.cancel();
      nextSnapshot = null;
    }
  }

  private void releaseAttempt() {
    pending.abort();
    if (attempt != null) {
      attempt.release();
    }
  }

  private void dropAttempt() {
    releaseAttempt();
    attempt = null;
  }

  private final class BatchParent implements ProxyBatches.Parent {
    @Override
    public ProxyTransaction beginBatch() {
      lane.shared.departure().screen();
      ProxyTransaction batch = new ProxyTransaction(lane, options, identity);
      batch.text = text;
      return batch;
    }

    @Override
    public <T> T standAside(Supplier<T> work) {
      history.lose();
      meter.stop();
      meter.excuseStep();
      try {
        return work.get();
      } finally {
        meter.start();
      }
    }

    @Override
    public Attempt attemptAtNewVersion() {
      Snapshot snapshot = lane.directory.awaitSnapshot(lifeline);
      version = snapshot.version();
      Attempt latest =
          new Attempt(lane, snapshot, lifeline, new Inputs(lane), identity, meter::noteColdRead);
      latest.view().willOnlyRead();
      return latest;
    }
  }
}
