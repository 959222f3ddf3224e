package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.function.BooleanSupplier;
import keystone.cypher.ast.StatementText;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.proxy.access.AuditTrail;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.AttemptMode;
import keystone.proxy.management.AdministrativeCalls;
import keystone.proxy.management.Roster;
import keystone.proxy.management.ShownParameters;
import keystone.proxy.transaction.ResultBuffer.Hold;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.proxy.waiting.Timeline;
import keystone.query.PreparedStatement;
import keystone.query.PreparedStatement.Kind;
import keystone.query.graph.OpenTransaction;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** A client's transaction, which runs its statements and its commit on an {@link AttemptSeries}. */
public final class ProxyTransaction implements Transaction, Roster.Entry {
  private final TransactionServices services;
  private final Loop loop;
  private final TransactionOptions options;
  private final Identity identity;
  private final AttemptSeries attempts;
  private final Tries tries;
  private final AuditTrail audit;
  private final StatementBill bill;
  private final Forecast forecast;
  private final Lifeline lifeline;
  private final History history;
  private final long number;
  private String text = "";
  private String redactedText = "";
  private @Nullable PreparedStatement running;
  private Map<String, @Nullable Object> runningWith = Map.of();
  private @Nullable ProxyBatches batches;
  private @Nullable KeystoneException explained;
  private MemoryBudget.@Nullable Account clientMemory;
  private boolean wroteData;
  private boolean changedSchema;
  private boolean closed;

  public ProxyTransaction(
      TransactionServices services, TransactionOptions options, Identity identity) {
    this(services, options, identity, new Clearance());
  }

  private ProxyTransaction(
      TransactionServices services,
      TransactionOptions options,
      Identity identity,
      Clearance clearance) {
    this.services = services;
    this.loop = services.graph().loop();
    this.options = options;
    this.identity = identity;
    this.audit = new AuditTrail(identity, options.client().host(), this::id);
    this.attempts = new AttemptSeries(services, options, identity, audit, clearance);
    this.tries = new Tries(services, attempts);
    this.bill =
        new StatementBill(
            services.management().activity().costs(), attempts.meter, loop, identity.team());
    this.forecast = new Forecast(services.habits());
    this.lifeline = attempts.lifeline;
    this.history = attempts.history;
    services.outcomes().stages().begin(lifeline);
    this.number = services.open().add(this);
  }

  @Override
  public PreparedStatement prepare(String text) {
    identity.requireUnexpired(loop);
    lifeline.check();
    PreparedStatement statement =
        services
            .planning()
            .prepare(text, services.graph().directory().latestCatalog(), lifeline, attempts.meter);
    // Only now, since the log cannot tell data from names in a text that does not parse.
    this.text = text;
    redactedText = statement.redactedText();
    bill.open(redactedText);
    return statement;
  }

  @Override
  public Summary run(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    attempts.inputs.keepOrder();
    return timed(statement, parameters, sink, false);
  }

  @Override
  public Summary runAndCommit(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
    return timed(statement, parameters, sink, true);
  }

  @Override
  public void commit() {
    try {
      lifeline.check();
      forecast.noteCommit();
      if (attempts.hasChanges()) {
        tries.untilItHolds(new TransactionCommit(attempts)::publish);
      }
      audit.committed();
    } catch (KeystoneException e) {
      throw explain(e);
    }
  }

  @Override
  public void countMemoryWith(MemoryBudget.Account client) {
    clientMemory = client;
    attempts.meter.setClientMemory(client);
  }

  @Override
  public void checkRights() {
    attempts.client.reviewRights();
  }

  @Override
  public KeystoneException explain(KeystoneException failure) {
    if (!failure.equals(explained)) {
      explained = attempts.releases.addTo(attempts.client.effects().explain(failure));
      audit.failed(explained);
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
  public long idleNanos() {
    return lifeline.idleNanos();
  }

  @Override
  public void awaitClient(BooleanSupplier ready) {
    TransactionMeter meter = attempts.meter;
    boolean wasRunning = meter.stop();
    meter.excuseStep();
    lifeline.await(Stage.CLIENT, ready);
    if (wasRunning) {
      meter.start();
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
      audit.closed();
      attempts.close();
      bill.settle();
      services.open().remove(number);
      long nanos = loop.nowNanos() - lifeline.startNanos();
      // Its batches wait on lifelines of their own.
      Stage rest = batches == null ? Stage.RUNNING : Stage.OTHER;
      Timeline timeline = services.outcomes().stages().end(lifeline, rest, nanos);
      if (attempts.version() > 0) {
        services.outcomes().stages().count(timeline, wroteData);
        (wroteData ? services.outcomes().writes() : services.outcomes().reads()).record(nanos);
      }
      services.slowLog().ended(identity, text, nanos, timeline);
    }
  }

  @Override
  public String id() {
    return services.open().id(number);
  }

  @Override
  public String user() {
    return identity.user();
  }

  @Override
  public OpenTransaction describe(String proxy) {
    return new OpenTransaction(
        id(),
        identity.user(),
        shownText(),
        lifeline.status(),
        attempts.inputs.startMillis(),
        loop.nowNanos() - lifeline.startNanos(),
        options.metadata(),
        attempts.meter.cpuNanos(),
        attempts.memoryBytes(),
        options.client().host(),
        options.client().agent(),
        identity.team(),
        proxy,
        running == null || mayHoldPassword()
            ? Map.of()
            : ShownParameters.of(runningWith, running.parameters()),
        lifeline.describeWait(),
        mentions("setuser") ? shownText() : redactedText);
  }

  private Summary timed(
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      RowSink sink,
      boolean autoCommit) {
    running = statement;
    runningWith = parameters;
    long startNanos = loop.nowNanos();
    try {
      return attempts.releases.addTo(execute(statement, parameters, sink, autoCommit));
    } catch (KeystoneException e) {
      throw explain(e);
    } finally {
      running = null;
      runningWith = Map.of();
      attempts.client.clearance().settle();
      bill.addElapsed(loop.nowNanos() - startNanos);
    }
  }

  /** A statement that could hold a password is withheld even from administrators. */
  private String shownText() {
    return mentions("setuser") ? "(changes a user)" : mentions("password") ? redactedText : text;
  }

  private boolean mayHoldPassword() {
    return mentions("setuser") || mentions("password");
  }

  private boolean mentions(String word) {
    return Strings.lowerAscii(new StatementText(text).unescaped()).contains(word);
  }

  /** The one path of every statement. An auto-commit statement's tries include its commit. */
  private Summary execute(
      PreparedStatement statement,
      Map<String, @Nullable Object> parameters,
      RowSink sink,
      boolean autoCommit) {
    audit.beginStatement(redactedText);
    allow(statement.kind());
    if (statement.isCommand()) {
      attempts.key.noteCommand();
    }
    if (statement.kind() != Kind.READ) {
      attempts.meter.noteWriting();
    }
    boolean writes = StatementRun.writes(statement);
    TransactionCommit commit = autoCommit && writes ? new TransactionCommit(attempts) : null;
    attempts.beginStatement(autoCommit ? autoCommitMode(statement, commit) : explicitMode());
    forecast.beginStatement(text, statement.kind(), autoCommit);
    long startMillis = autoCommit ? attempts.inputs.startMillis() : loop.epochMillis();
    Hold hold =
        commit != null ? Hold.UNTIL_COMMIT : writes ? Hold.UNTIL_END : Hold.WHILE_SPECULATIVE;
    ResultBuffer rows = new ResultBuffer(sink, hold, history, !autoCommit);
    Summary summary;
    try {
      StatementRun run =
          new StatementRun(attempts, forecast, statement, parameters, startMillis, rows, commit);
      summary = tries.untilItHolds(run, writes ? run::tryToCombine : Tries.Combining.NEVER);
    } catch (NoMoreRowsWanted e) {
      if (statement.kind() != Kind.READ) {
        throw e;
      }
      history.cutShort();
      summary = Summary.EMPTY;
    }
    services.outcomes().lateEdges += writes ? summary.lateEdges() : 0;
    if (commit != null) {
      audit.committed();
      summary = commit.complete(summary);
    } else if (!autoCommit) {
      attempts.expectClient();
    }
    rows.deliver();
    if (!autoCommit) {
      history.addStatement(
          statement,
          parameters,
          startMillis,
          attempts.latest(),
          attempts.inputs.endStatement(),
          summary);
    }
    return summary;
  }

  private AttemptMode explicitMode() {
    return options.readOnly() ? AttemptMode.READ_ONLY : AttemptMode.READ_WRITE;
  }

  private AttemptMode autoCommitMode(
      PreparedStatement statement, @Nullable TransactionCommit commit) {
    if (!statement.runsInBatches()) {
      return commit == null || options.readOnly()
          ? AttemptMode.READ_ONLY
          : new AttemptMode.AutoCommit(commit.deletes());
    }
    if (attempts.key.isGiven()) {
      throw KeystoneException.unsupported(
          "An idempotency key for a statement that commits in batches");
    }
    batches =
        new ProxyBatches(
            attempts,
            id(),
            statement.kind() == Kind.READ ? Kind.READ : Kind.WRITE,
            services.screenBatch(),
            this::beginBatch);
    attempts.client.calls().holdNothing();
    return new AttemptMode.Batched(batches);
  }

  private void allow(Kind kind) {
    if (kind != Kind.READ && kind != Kind.ADMINISTRATIVE && options.readOnly()) {
      throw AdministrativeCalls.writeInReadMode();
    }
    changedSchema = changedSchema || kind == Kind.SCHEMA;
    wroteData = wroteData || kind == Kind.WRITE || kind == Kind.READ_WRITE;
    if (changedSchema && wroteData) {
      throw new KeystoneException(
          ErrorCode.MIXED_TRANSACTION,
          "A transaction cannot both change the schema and write data");
    }
  }

  /** A transaction of the same user, with the same options. */
  private ProxyTransaction beginBatch() {
    ProxyTransaction batch =
        new ProxyTransaction(services, options, identity, attempts.client.clearance().forBatch());
    batch.lifeline.joinAsBatch(lifeline);
    batch.attempts.meter.continueStatement();
    if (clientMemory != null) {
      batch.countMemoryWith(clientMemory);
    }
    batch.attempts.releases.passOnTo(attempts.releases);
    batch.text = text;
    batch.redactedText = redactedText;
    batch.bill.openForBatch(redactedText);
    return batch;
  }
}
