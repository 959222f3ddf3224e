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
import keystone.cypher.ast.StatementText;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.waiting.Lifeline;
import keystone.query.PreparedStatement;
import keystone.query.PreparedStatement.Kind;
import keystone.query.graph.Footprint;
import keystone.query.graph.OpenTransaction;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A client's transaction, which runs its statements and its commit on an {@link AttemptSeries}.
 *
 * <p>A statement of an explicit transaction may be prepared before its client is answered (W12), so
 * that a conflict costs a wait, and not an error at the commit.
 */
final class ProxyTransaction implements Transaction {

  private final Lane lane;
  private final TransactionOptions options;
  private final Identity identity;
  private final AttemptSeries attempts;
  private final EarlyStart earlyStart;
  private final Lifeline lifeline;
  private final History history;
  private final long number;
  private String text = "";
  private @Nullable ProxyBatches batches;
  private @Nullable KeystoneException explained;
  private boolean wroteData;
  private boolean changedSchema;
  private boolean closed;

  /** One run of a statement that writes, whose rows wait until that run is known to hold. */
  private record HeldRun(Summary summary, HeldRows rows) {}

  ProxyTransaction(Lane lane, TransactionOptions options, Identity identity) {
    this.lane = lane;
    this.options = options;
    this.identity = identity;
    this.attempts = new AttemptSeries(lane, options, identity);
    this.earlyStart = new EarlyStart(lane, attempts);
    this.lifeline = attempts.lifeline;
    this.history = attempts.history;
    this.number = lane.transactions.add(this);
  }

  @Override
  public PreparedStatement prepare(String text) {
    lifeline.check();
    PreparedStatement statement =
        lane.shared.planning().prepare(text, lane.latestCatalog(), lifeline);
    // Only now, since the log cannot tell data from names in a text that does not parse.
    this.text = text;
    return statement;
  }

  @Override
  public Summary run(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    return explaining(() -> runStatement(statement, parameters, sink));
  }

  @Override
  public Summary runAndCommit(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    return explaining(() -> runAlone(statement, parameters, sink));
  }

  private Summary runStatement(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    allow(statement.kind());

    boolean alone = earlyStart.beginStatement(text, statement.kind(), false);
    long startMillis = lane.loop.epochMillis();
    Inputs.Draws draws = new Inputs.Draws();
    attempts.inputs.drawFrom(draws);
    RowSink recording =
        row -> {
          history.addRow(row);
          sink.row(row);
        };
    Summary summary;
    if (writes(statement)) {
      Function<Attempt, HeldRun> body =
          current -> {
            HeldRows rows = new HeldRows(recording, current, true);
            long locksBefore = current.writes().lockCount();
            Summary result = execute(current, statement, parameters, startMillis, rows);
            if ((alone || current.writes().lockCount() > locksBefore)
                && !current.isShort()
                && history.isReplayable()
                && attempts.pending.mayPrepareEarly()) {
              attempts.prepareWrites(current);
            }
            return new HeldRun(result, rows);
          };
      HeldRun run = attempts.untilItHolds(() -> earlyStart.write(body));
      attempts.pending.startExpiry();
      run.rows().deliver();
      summary = run.summary();
      lane.outcomes.lateEdges += summary.lateEdges();
    } else {
      BiFunction<Attempt, RowSink, Summary> body =
          (current, rows) -> execute(current, statement, parameters, startMillis, rows);
      try {
        summary = attempts.untilItHolds(() -> earlyStart.read(body, recording));
      } catch (NoMoreRowsWanted e) {
        history.lose();
        return Summary.EMPTY;
      } finally {
        Attempt attempt = attempts.begun();
        if (attempt != null) {
          attempt.view().keepReadyToSettle();
        }
      }
    }
    history.addStatement(statement, parameters, startMillis, draws, summary);
    return summary;
  }

  private Summary runAlone(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    allow(statement.kind());
    earlyStart.beginStatement(text, statement.kind(), true);
    long startMillis = attempts.inputs.startMillis();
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
        return attempts.untilItHolds(() -> earlyStart.read(body, unrecorded));
      } catch (NoMoreRowsWanted e) {
        return Summary.EMPTY;
      }
    }
    List<@Nullable Object[]> rows = new ArrayList<>();
    Function<Attempt, Summary> body =
        current -> {
          rows.clear();
          current.allowStagedDeletes(attempts.deletes.beginStaging());
          RowSink holding =
              row -> {
                current.charge(Footprint.of(Arrays.asList(row)));
                rows.add(row);
              };
          return execute(current, statement, parameters, startMillis, holding);
        };
    SettingGuard guard = new SettingGuard(lane.loop, lane.directory);
    Summary summary =
        attempts.untilItHolds(() -> {
          Summary result = earlyStart.write(body);
          attempts.publish(guard);
          return result;
        });
    lane.outcomes.lateEdges += summary.lateEdges();
    Summary whole = attempts.deletes.complete(summary);
    // The client may still be given up on, but must not be told that nothing was applied.
    attempts.caller.effects().note(LastingEffects.Extent.COMMIT);
    lifeline.setPastNoReturn(false);
    rows.forEach(sink::row);
    return whole;
  }

  @Override
  public void commit() {
    explaining(() -> {
      lifeline.check();
      earlyStart.noteCommit();
      if (!attempts.hasChanges()) {
        return version();
      }
      SettingGuard guard = new SettingGuard(lane.loop, lane.directory);
      return attempts.untilItHolds(() -> attempts.publish(guard));
    });
  }

  @Override
  public void checkRights() {
    attempts.caller.rights().review();
  }

  @Override
  public KeystoneException explain(KeystoneException failure) {
    if (!failure.equals(explained)) {
      explained = attempts.caller.effects().explain(failure);
      if (batches != null) {
        explained = batches.report(explained);
      }
    }
    return requireNonNull(explained);
  }

  @Override
  public long version() {
    return attempts.version();
  }

  @Override
  public void awaitClient(BooleanSupplier ready) {
    TransactionMeter meter = attempts.meter;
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
      attempts.close();
      lane.transactions.remove(number);
      long nanos = lane.loop.nowNanos() - lifeline.startNanos();
      if (attempts.version() > 0) {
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
        new StatementText(text).unescaped().toLowerCase(Locale.ROOT).contains("setuser")
            ? "(changes a user)"
            : text,
        lifeline.status(),
        Instant.ofEpochMilli(attempts.inputs.startMillis()),
        Duration.ofNanos(lane.loop.nowNanos() - lifeline.startNanos()),
        options.metadata());
  }

  private Summary runInBatches(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    if (attempts.hasIdempotencyKey()) {
      throw KeystoneException.unsupported("An idempotency key for CALL { } IN TRANSACTIONS");
    }
    ProxyBatches own = new ProxyBatches(attempts, this::beginBatch);
    batches = own;
    attempts.caller.calls().holdNothing();
    return attempts.untilItHolds(() -> {
      Attempt current = attempts.current();
      current.view().willOnlyRead();
      current.allowBatches(own);
      return execute(current, statement, parameters, attempts.inputs.startMillis(), sink);
    });
  }

  private <T> T explaining(Supplier<T> work) {
    try {
      return work.get();
    } catch (KeystoneException e) {
      throw explain(e);
    }
  }

  private void allow(Kind kind) {
    if (kind != Kind.READ && kind != Kind.ADMINISTRATIVE && options.readOnly()) {
      throw writeInReadMode();
    }
    changedSchema = changedSchema || kind == Kind.SCHEMA;
    wroteData = wroteData || kind == Kind.WRITE || kind == Kind.READ_WRITE;
    if (changedSchema && wroteData) {
      throw new KeystoneException(
          ErrorCode.MIXED_TRANSACTION,
          "A transaction cannot both change the schema and write data");
    }
  }

  static KeystoneException writeInReadMode() {
    return new KeystoneException(
        ErrorCode.ACCESS_MODE, "Writing in read access mode is not allowed");
  }

  /** Whether it may leave something to commit. */
  private static boolean writes(PreparedStatement statement) {
    return statement.kind() != Kind.READ;
  }

  private Summary execute(
      Attempt current,
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      long startMillis,
      RowSink sink) {
    attempts.meter.start();
    return current.run(statement, parameters, startMillis, sink);
  }

  /** A transaction of the same user, with the same options. */
  private ProxyTransaction beginBatch() {
    lane.shared.departure().screenBatch();
    ProxyTransaction batch = new ProxyTransaction(lane, options, identity);
    batch.attempts.meter.continueStatement();
    batch.text = text;
    return batch;
  }
}
