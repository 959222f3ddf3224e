package keystone.proxy.bolt;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.bolt.TransactionBlock.Mode;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.proxy.packstream.PackStreamWriter.MapKey;
import keystone.proxy.transaction.Transaction;
import keystone.query.PreparedStatement;
import keystone.query.graph.Footprint;
import keystone.query.result.Counter;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One statement's rows on their way to the client, at the pace of its PULLs.
 *
 * <p>The statement pushes rows, and blocks here while the client has asked for no more. If the
 * client turns to something else in the transaction, the rest of the rows are set aside, since a
 * statement must end before the next begins.
 */
final class ResultStream implements RowSink {
  private static final MapKey FIELDS = new MapKey("fields");
  private static final MapKey T_FIRST = new MapKey("t_first");
  private static final MapKey T_LAST = new MapKey("t_last");
  private static final MapKey DB = new MapKey("db");
  private static final MapKey QID = new MapKey("qid");
  private static final MapKey TYPE = new MapKey("type");
  private static final MapKey BOOKMARK = new MapKey("bookmark");
  private static final MapKey STATS = new MapKey("stats");
  private static final MapKey CONTAINS_UPDATES = new MapKey("contains-updates");
  private static final List<MapKey> COUNTERS =
      Arrays.stream(Counter.values()).map(counter -> new MapKey(counter.boltName())).toList();

  /**
   * What all the results of a {@link TransactionBlock} share.
   *
   * @param memory for rows that are set aside
   */
  record Outlet(
      Conversation client,
      Loop loop,
      MemoryBudget.Account memory,
      Warnings warnings,
      String database) {}

  private final Conversation client;
  private final Transaction transaction;
  private final PreparedStatement statement;
  private final Mode mode;
  private final long queryId;
  private final Loop loop;
  private final long startNanos;
  private final Warnings warnings;
  private final String database;
  private final MemoryBudget.Account memory;
  private @Nullable ArrayDeque<@Nullable Object[]> setAside;
  private Summary summary = Summary.EMPTY;
  private boolean answeredRun;
  private long wantedRows;
  private boolean discarding;

  ResultStream(
      Outlet outlet,
      Transaction transaction,
      PreparedStatement statement,
      Mode mode,
      long queryId) {
    this.client = outlet.client();
    this.loop = outlet.loop();
    this.memory = outlet.memory();
    this.warnings = outlet.warnings();
    this.database = outlet.database();
    this.transaction = transaction;
    this.statement = statement;
    this.mode = mode;
    this.queryId = queryId;
    this.startNanos = loop.nowNanos();
  }

  Transaction transaction() {
    return transaction;
  }

  /** Runs the statement. Returns whether the client has had all of the result. */
  boolean run(Map<String, @Nullable Object> parameters) {
    summary =
        mode == Mode.EXPLICIT
            ? transaction.run(statement, parameters, this)
            : transaction.runAndCommit(statement, parameters, this);
    answerRun();
    if (setAside == null) {
      sendSummary();
    }
    return setAside == null;
  }

  @Override
  public void row(@Nullable Object[] values) {
    answerRun();
    if (wantedRows == 0 && setAside == null) {
      client.success(Map.of("has_more", true));
      awaitDemand();
    }
    if (setAside != null) {
      memory.charge(Footprint.ofRow(values));
      setAside.add(values);
    } else if (discarding && wantedRows == Request.Demand.ALL && mayEndEarly()) {
      throw new Transaction.NoMoreRowsWanted();
    } else {
      send(values);
    }
  }

  /** Serves rows that were set aside. Returns whether the client has now had all of the result. */
  boolean resume(Request.Demand demand) {
    accept(demand);
    while (setAside != null && !setAside.isEmpty()) {
      if (wantedRows == 0) {
        client.success(Map.of("has_more", true));
        return false;
      }
      send(setAside.removeFirst());
    }
    sendSummary();
    return true;
  }

  /**
   * RUN is answered only at the first row, or at the end. Python's driver waits for nothing else,
   * and drops a later failure if the result is never read.
   */
  private void answerRun() {
    if (answeredRun) {
      return;
    }
    answeredRun = true;
    PackStreamWriter out = client.startSuccess(3);
    out.writeKey(FIELDS).writeValue(statement.columns());
    out.writeKey(T_FIRST).writeInteger(0);
    if (mode == Mode.AUTO_COMMIT) {
      out.writeKey(DB).writeString(database);
    } else {
      out.writeKey(QID).writeInteger(queryId);
    }
    client.endSuccess();
    awaitDemand();
  }

  private void awaitDemand() {
    Request next = client.peek(transaction);
    if (next instanceof Request.Demand demand
        && (demand.queryId() == Request.Demand.LATEST || demand.queryId() == queryId)) {
      client.take();
      accept(demand);
    } else if (next instanceof Request.Refused refused && mode != Mode.IMPLICIT) {
      throw refused.failure();
    } else if (mode == Mode.AUTO_COMMIT) {
      throw Request.invalid("The result of an auto-commit statement must be pulled or discarded");
    } else {
      setAside = new ArrayDeque<>();
    }
  }

  private void accept(Request.Demand demand) {
    wantedRows = demand.rows();
    discarding = demand.discard();
  }

  private void send(@Nullable Object[] values) {
    if (wantedRows != Request.Demand.ALL) {
      wantedRows--;
    }
    if (!discarding) {
      transaction.checkRights();
      client.record(transaction, values);
    }
  }

  private boolean mayEndEarly() {
    return statement.kind() == PreparedStatement.Kind.READ && !statement.isProfiled();
  }

  private void sendSummary() {
    boolean autoCommit = mode == Mode.AUTO_COMMIT;
    Map<Counter, Long> counters = summary.updates();
    PackStreamWriter out =
        client.startSuccess(
            3
                + (autoCommit ? 1 : 0)
                + (counters.isEmpty() ? 0 : 1)
                + (warnings.reports(summary) ? 1 : 0)
                + (summary.plan() == null ? 0 : 1)
                + (summary.profile() == null ? 0 : 1));
    out.writeKey(TYPE).writeString(statement.reportedKind().code());
    out.writeKey(T_LAST).writeInteger((loop.nowNanos() - startNanos) / 1_000_000);
    out.writeKey(DB).writeString(database);
    if (autoCommit) {
      out.writeKey(BOOKMARK).writeString(Transaction.bookmark(transaction.version()));
    }
    if (!counters.isEmpty()) {
      out.writeKey(STATS).writeMapHeader(counters.size() + 1);
      counters.forEach(
          (counter, count) -> out.writeKey(COUNTERS.get(counter.ordinal())).writeInteger(count));
      out.writeKey(CONTAINS_UPDATES).writeValue(true);
    }
    if (warnings.reports(summary)) {
      warnings.write(summary, out);
    }
    if (summary.plan() != null) {
      out.writeEntry("plan", summary.plan());
    }
    if (summary.profile() != null) {
      out.writeEntry("profile", summary.profile());
    }
    client.endSuccess();
  }
}
