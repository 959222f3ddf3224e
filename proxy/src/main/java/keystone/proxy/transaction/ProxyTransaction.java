package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.User;
import keystone.model.change.Change;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Rights;
import keystone.proxy.admission.Tab;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.commit.Committer;
import keystone.proxy.commit.Conflict;
import keystone.proxy.commit.Contention;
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
 */
final class ProxyTransaction implements Transaction {

  private final Lane lane;
  private final TransactionOptions options;
  private final Identity identity;
  private final Lifeline lifeline;
  private final Tab tab;
  private final Inputs inputs;
  private final @Nullable IdempotencyKey idempotencyKey;
  private final long number;
  private final History history = new History();
  private String text = "";
  private @Nullable Attempt attempt;
  private Contention.@Nullable Turn turn;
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
    this.lifeline = lane.watchdog.watch(timeoutMillis, this::releaseAttempt);
    this.tab = lane.admission.open(identity.team(), lifeline);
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
    long startMillis = lane.loop.epochMillis();
    RowSink recording =
        row -> {
          history.addRow(row);
          sink.row(row);
        };
    Summary summary;
    try {
      summary =
          untilItHolds(current -> execute(current, statement, parameters, startMillis, recording));
    } catch (NoMoreRowsWanted e) {
      history.lose();
      return Summary.EMPTY;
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
    long startMillis = inputs.startMillis();
    if (statement.kind() == Kind.READ || statement.kind() == Kind.SCHEMA) {
      RowSink unrecorded =
          row -> {
            history.lose();
            sink.row(row);
          };
      try {
        return untilItHolds(current -> {
          current.willOnlyRead();
          return execute(current, statement, parameters, startMillis, unrecorded);
        });
      } catch (NoMoreRowsWanted e) {
        return Summary.EMPTY;
      }
    }
    List<@Nullable Object[]> rows = new ArrayList<>();
    Summary summary =
        untilItHolds(current -> {
          rows.clear();
          current.allowStagedDeletes();
          RowSink holding =
              row -> {
                current.charge(Footprint.of(Arrays.asList(row)));
                rows.add(row);
              };
          Summary result = execute(current, statement, parameters, startMillis, holding);
          commit(current);
          return result;
        });
    Summary whole = requireNonNull(attempt).completeStagedDeletes(summary);
    deliverAfterCommit(rows, sink);
    return whole;
  }

  @Override
  public void commit() {
    lifeline.check();
    if (attempt != null && !attempt.writes().isEmpty()) {
      untilItHolds(this::commit);
    }
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public void awaitClient(BooleanSupplier ready) {
    boolean wasRunning = tab.stop();
    tab.excuseStep();
    lifeline.await(ready);
    if (wasRunning) {
      tab.start();
    }
  }

  @Override
  public void terminate(KeystoneException reason) {
    lifeline.terminate(reason);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      dropAttempt();
      tab.close();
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

  /** Does some work on the current attempt, or on as many new ones as it takes. */
  private <T> T untilItHolds(Function<Attempt, T> work) {
    Retries retries = null;
    tab.beginStep();
    try {
      while (true) {
        try {
          lifeline.check();
          return work.apply(attempt == null ? newAttempt() : attempt);
        } catch (StaleSnapshot failure) {
          tab.stop();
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
      tab.endStep();
      queueAt(Contention.NONE);
    }
  }

  private Attempt newAttempt() {
    Snapshot snapshot = lane.directory.awaitSnapshot(lifeline);
    Attempt fresh = new Attempt(lane, snapshot, lifeline, inputs, identity, tab::noteColdRead);
    attempt = fresh;
    if (options.readOnly()) {
      fresh.willOnlyRead();
    }
    version = snapshot.version();
    Administration.requireFormed(snapshot);
    tab.start();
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
    tab.start();
    return current.run(statement, parameters, startMillis, sink);
  }

  private long commit(Attempt current) {
    tab.stop();
    List<Change> changes = current.finalChanges(idempotencyKey);
    if (changes.isEmpty()) {
      return version;
    }
    tab.addChanges(changes.size());
    Snapshot snapshot = current.snapshot();
    Fences.pass(current.writes(), snapshot.catalog(), null, lane, lifeline);
    if (turn == null && history.isReplayable()) {
      lane.shared.contention().giveWay(changes, lane.loop, lifeline);
    }
    version =
        lane.committer.commit(
            snapshot, Committer.byPartition(changes, snapshot.partitionCount()), lifeline);
    current.release();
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
    tab.setHoldsOthersUp(turn != null);
  }

  private void releaseAttempt() {
    if (attempt != null) {
      attempt.release();
    }
  }

  private void dropAttempt() {
    releaseAttempt();
    attempt = null;
  }
}
