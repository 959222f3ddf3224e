package keystone.proxy.bolt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.RedactedFailure;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamAccount;
import keystone.proxy.bolt.TransactionBlock.Mode;
import keystone.proxy.packstream.Dialect;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Build;
import keystone.runtime.Fiber;
import keystone.runtime.LocalName;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bolt's state machine for one connection. It is the body of that connection's fiber. */
final class BoltSession {
  private static final Logger LOG = LoggerFactory.getLogger(BoltSession.class);

  /** The Java driver talks only to a server whose agent starts with "Neo4j/". */
  private static final String AGENT = "Neo4j/5.26.0 (compatible; Keystone/" + Build.VERSION + ")";

  /** Longer than a sign-in may wait for the directory, and then for its hash. */
  static final long SIGN_IN_NANOS = TimeUnit.SECONDS.toNanos(50);

  private enum State {
    AWAITING_HELLO,
    AWAITING_LOGON,
    READY,
    FAILED,
    CLOSED
  }

  private final Conversation client;
  private final RoutingTable routingTable = new RoutingTable();
  private final ActiveLoops.Member member;
  private final long silenceSeconds;

  /** For the requests and responses of the connection. */
  private final MemoryBudget.Account memory;

  private final MemoryBudget.Account setAsideMemory;
  private final String connectionId;
  private final BoltVersion version;
  private Database database;
  private Loop loop;
  private State state = State.AWAITING_HELLO;
  private @Nullable TransactionBlock transaction;
  private Identity identity = Identity.ANONYMOUS;
  private TransactionOptions.Client sender = TransactionOptions.Client.UNKNOWN;
  private Warnings warnings;
  private Loop.Timer signInDeadline;
  private long beganNanos;

  /** A failure that came while no request was waiting for a summary. The next one gets it. */
  private @Nullable KeystoneException unreported;

  BoltSession(
      Conversation client,
      BoltConnection.Service service,
      ActiveLoops.Member member,
      MemoryBudget.Account memory,
      String connectionId,
      BoltVersion version) {
    this.client = client;
    this.member = member;
    this.database = service.database();
    this.loop = service.loop();
    this.silenceSeconds = service.silenceSeconds();
    this.memory = memory;
    this.setAsideMemory = memory.openBeside(null);
    this.connectionId = connectionId;
    this.version = version;
    this.warnings = Warnings.of(version);
    this.signInDeadline = loop.schedule(SIGN_IN_NANOS, client::hangUp);
  }

  /**
   * Serves on the service's loop until the session is closed, or until a request finds it between
   * transactions and due to move. That request is left for the next call.
   */
  void serveUntil(BoltConnection.Service service, BooleanSupplier mustMove) {
    database = service.database();
    loop = service.loop();
    try {
      // One request for each move, so that a connection cannot be passed round unserved.
      serve(client.take());
      while (state != State.CLOSED) {
        awaitRequest();
        if (transaction == null && isSignedIn() && mustMove.getAsBoolean()) {
          return;
        }
        serve(client.take());
      }
    } catch (RuntimeException | Error e) {
      LOG.error("Closing {} after an internal error", connectionId, RedactedFailure.of(e));
      state = State.CLOSED;
    }
    endTransaction();
    signInDeadline.cancel();
    client.close();
    memory.shrinkTo(0);
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean isSignedIn() {
    return state == State.READY || state == State.FAILED;
  }

  /** Stops the running transaction, since a RESET has arrived or the client has gone. */
  void interrupt() {
    if (transaction != null) {
      transaction.terminate(Conversation.interruption());
    }
  }

  /** A transaction that is terminated meanwhile lets go of its requests and rows at once. */
  private void awaitRequest() {
    if (transaction != null) {
      try {
        transaction.awaitRequest();
      } catch (KeystoneException e) {
        if (!client.isInterrupted()) {
          fail(e);
          client.endOfTransaction();
        }
      }
    }
    client.awaitRequest();
  }

  private void serve(Request request) {
    long restNanos = 0;
    try {
      dispatch(request);
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.INTERNAL) {
        LOG.error("Internal error on {}", connectionId, RedactedFailure.of(e));
      }
      fail(e);
      restNanos = e.code() == ErrorCode.OVERLOADED ? database.restAfterRefusalNanos() : 0;
    } catch (StackOverflowError e) {
      fail(new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "A query or value nests too deeply"));
    } catch (RuntimeException | Error e) {
      // A full heap never gets here: the JVM exits at once.
      LOG.error("Internal error on {}", connectionId, RedactedFailure.of(e));
      fail(new KeystoneException(ErrorCode.INTERNAL, "Internal error: " + e, e));
    }
    if (transaction == null) {
      client.endOfTransaction();
    }
    if (restNanos > 0) {
      Fiber.sleep(restNanos);
    }
  }

  private void dispatch(Request request) {
    if (request == Request.Signal.GOODBYE) {
      state = State.CLOSED;
    } else if (state == State.AWAITING_HELLO || state == State.AWAITING_LOGON) {
      signIn(request);
    } else if (request == Request.Signal.LOGOFF) {
      signOut();
    } else if (request instanceof Request.Logon || request instanceof Request.Hello) {
      forgetUser();
      throw Request.invalid("Send LOGOFF before signing in again");
    } else if (request == Request.Signal.RESET) {
      endTransaction();
      unreported = null;
      state = State.READY;
      client.success(Map.of());
    } else if (state == State.FAILED || client.isInterrupted()) {
      client.ignored();
    } else if (unreported != null && request == Request.Signal.ROLLBACK && wasStopped(unreported)) {
      unreported = null;
      client.success(Map.of());
    } else if (unreported != null) {
      throw inAnswerTo(request, unreported);
    } else if (request instanceof Request.Refused refused) {
      throw refused.failure();
    } else if (transaction == null) {
      outsideTransaction(request);
    } else {
      insideTransaction(request, transaction);
    }
  }

  private static boolean wasStopped(KeystoneException failure) {
    return failure.code() == ErrorCode.TIMED_OUT || failure.code() == ErrorCode.TERMINATED;
  }

  private void signIn(Request request) {
    if (state == State.AWAITING_HELLO && request instanceof Request.Hello hello) {
      greet(hello);
    } else if (state == State.AWAITING_LOGON && request instanceof Request.Logon logon) {
      signInWith(logon.credentials());
      state = State.READY;
      client.success(Map.of());
    } else {
      throw Request.invalid("A connection must begin with HELLO and LOGON");
    }
  }

  private void greet(Request.Hello hello) {
    if (LocalName.meansAnotherProcess(hello.extra().get("user_agent"))) {
      throw Request.invalid("This port now belongs to the proxy of another cluster");
    }
    if (!version.hasLogon()) {
      signInWith(hello.extra());
    }
    sender =
        new TransactionOptions.Client(
            "bolt",
            client.host(),
            hello.extra().get("user_agent") instanceof String agent ? agent : "");
    warnings = warnings.with(hello.extra());
    routingTable.greet(database, hello);
    state = version.hasLogon() ? State.AWAITING_LOGON : State.READY;
    Map<String, Object> greeting = new HashMap<>();
    greeting.put("server", AGENT);
    greeting.put("connection_id", connectionId);
    // Without the first hint, a driver asks for a route before every query.
    greeting.put(
        "hints", Map.of("ssr.enabled", true, "connection.recv_timeout_seconds", silenceSeconds));
    Dialect dialect = version.dialect(hello);
    if (dialect == Dialect.BOLT_4_UTC) {
      greeting.put("patch_bolt", List.of("utc"));
    }
    client.speak(dialect);
    client.success(greeting);
  }

  private void signInWith(Map<String, @Nullable Object> credentials) {
    identity = database.signIn(credentials, client.host(), client::hasLeft);
    signInDeadline.cancel();
    TeamAccount team = database.teamOf(identity);
    memory.moveTo(team);
    setAsideMemory.moveTo(team);
  }

  /**
   * It is never ignored, since a driver takes a change of user as made. Out of turn it closes the
   * connection, unless a RESET that has come would have cleared the way for it.
   */
  private void signOut() {
    boolean inTurn = state == State.READY && transaction == null && unreported == null;
    forgetUser();
    if (!inTurn && !client.isInterrupted()) {
      throw Request.invalid("LOGOFF cannot be sent inside a transaction, or after a failure");
    }
    client.success(Map.of());
  }

  /** From here only a sign-in leads on, and any failure closes the connection. */
  private void forgetUser() {
    endTransaction();
    unreported = null;
    identity = Identity.ANONYMOUS;
    state = State.AWAITING_LOGON;
    signInDeadline = loop.schedule(SIGN_IN_NANOS, client::hangUp);
  }

  private void outsideTransaction(Request request) {
    switch (request) {
      case Request.Run run -> {
        begin(Mode.AUTO_COMMIT, run.extra()).run(run);
        endTransaction();
      }
      case Request.Begin begin -> {
        begin(Extras.isImplicit(begin.extra()) ? Mode.IMPLICIT : Mode.EXPLICIT, begin.extra());
        client.success(Map.of("db", Extras.database(begin.extra())));
      }
      case Request.Route route -> client.success(Map.of("rt", routingTable.next(database, route)));
      case Request.Signal.TELEMETRY -> client.success(Map.of());
      default -> throw Request.invalid("That message cannot be sent outside a transaction");
    }
  }

  private void insideTransaction(Request request, TransactionBlock open) {
    switch (request) {
      case Request.Run run -> open.run(run);
      case Request.Demand demand -> open.resume(demand);
      case Request.Signal.COMMIT -> {
        client.success(Map.of("bookmark", open.commit()));
        endTransaction();
      }
      case Request.Signal.ROLLBACK -> {
        endTransaction();
        client.success(Map.of());
      }
      default -> throw Request.invalid("That message cannot be sent inside a transaction");
    }
  }

  private TransactionBlock begin(Mode mode, Map<String, @Nullable Object> extra) {
    TransactionOptions options = Extras.options(extra).from(sender);
    Identity actor = Extras.actor(database, identity, extra.get("imp_user"), sender.host());
    ResultStream.Outlet outlet =
        new ResultStream.Outlet(
            client, loop, setAsideMemory, warnings.with(extra), Extras.database(extra));
    beganNanos = loop.nowNanos();
    transaction = new TransactionBlock(mode, () -> database.begin(options, actor), outlet);
    return transaction;
  }

  /** A client that hears this in answer to a RUN must not take that statement for committed. */
  private static KeystoneException inAnswerTo(Request request, KeystoneException earlier) {
    return request instanceof Request.Run && earlier.code() == ErrorCode.OUTCOME_UNKNOWN
        ? new KeystoneException(
            ErrorCode.PARTLY_APPLIED,
            "This statement was not run, since the one before it failed: " + earlier.getMessage())
        : earlier;
  }

  private void fail(KeystoneException cause) {
    KeystoneException failure = transaction == null ? cause : transaction.explain(cause);
    if (unreported == null) {
      database.countError(failure);
    }
    endTransaction();
    if (client.isSummaryOwed()) {
      client.failure(failure);
      // RESET leads from FAILED to READY, so a client that has not signed in must never get there.
      state = state == State.READY ? State.FAILED : State.CLOSED;
    } else {
      unreported = failure;
    }
  }

  private void endTransaction() {
    if (transaction != null) {
      transaction.close();
      member.transactionEnded(loop.nowNanos() - beganNanos - transaction.idleNanos());
      transaction = null;
    }
  }
}
