package keystone.proxy.bolt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.query.PreparedStatement;
import keystone.query.graph.Graph;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the cluster. The statement {@code count} returns {@code $n} rows, as does {@code
 * write}, {@code echo} returns {@code $n} itself and {@code repeat} a thousand of it, {@code fail}
 * fails after {@code $n} rows, {@code break} throws an {@link Error}, and {@code hang} never ends.
 */
final class CountingDatabase implements Database {
  private final Watchdog watchdog;
  long rowsProduced;
  int commits;
  int open;
  boolean dropsUser;
  TransactionOptions latestOptions = TransactionOptions.DEFAULT;

  List<KnownProxy> proxies =
      List.of(
          new KnownProxy(Address.loopback(1), Standing.SERVING, 1),
          new KnownProxy(Address.loopback(2), Standing.SERVING, 2));

  /** Who began each transaction. */
  final List<String> users = new ArrayList<>();

  CountingDatabase(Loop loop) {
    watchdog = new Watchdog(loop);
  }

  @Override
  public Identity signIn(
      Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft) {
    if (credentials.get("principal") instanceof String name) {
      if (!credentials.containsKey("credentials")) {
        throw new KeystoneException(ErrorCode.UNAUTHORIZED, "there is no password");
      }
      return new Identity(name, name, "");
    }
    return Identity.ANONYMOUS;
  }

  @Override
  public Transaction begin(TransactionOptions options, Identity identity) {
    open++;
    latestOptions = options;
    users.add(identity.user());
    return new Counting(watchdog.watch(Math.max(0, options.timeoutMillis()), () -> {}));
  }

  @Override
  public long restAfterRefusalNanos() {
    return 0;
  }

  @Override
  public List<KnownProxy> proxies(UnaryOperator<List<KnownProxy>> choice) {
    return choice.apply(proxies);
  }

  @Override
  public List<KnownProxy> lastKnownProxies() {
    return proxies;
  }

  private record Named(String text) implements PreparedStatement {
    @Override
    public Kind kind() {
      return text.equals("write") ? Kind.READ_WRITE : Kind.READ;
    }

    @Override
    public List<String> columns() {
      return List.of("n");
    }

    @Override
    public Summary run(
        Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
      throw new UnsupportedOperationException();
    }
  }

  private final class Counting implements Transaction {
    private final Lifeline lifeline;
    private boolean committed;

    Counting(Lifeline lifeline) {
      this.lifeline = lifeline;
    }

    @Override
    public PreparedStatement prepare(String text) {
      lifeline.check();
      if (!List.of("count", "write", "echo", "repeat", "fail", "break", "hang").contains(text)) {
        throw new KeystoneException(ErrorCode.SYNTAX, "unknown statement");
      }
      return new Named(text);
    }

    @Override
    public Summary run(
        PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
      String text = ((Named) statement).text();
      lifeline.await(() -> !text.equals("hang"));
      try {
        if (text.equals("echo")) {
          sink.row(new @Nullable Object[] {parameters.get("n")});
        } else if (text.equals("repeat")) {
          sink.row(new Object[] {Collections.nCopies(1000, parameters.get("n"))});
        } else if (text.equals("break")) {
          throw new AssertionError("a bug");
        } else if (parameters.get("n") instanceof Long count) {
          for (long row = 0; row < Math.min(count, 1_000_000); row++) {
            rowsProduced++;
            sink.row(new Object[] {row});
          }
        }
      } catch (NoMoreRowsWanted _) {
        return Summary.EMPTY;
      }
      if (text.equals("fail")) {
        throw new KeystoneException(ErrorCode.ARITHMETIC, "/ by zero");
      }
      return Summary.EMPTY;
    }

    @Override
    public Summary runAndCommit(
        PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink) {
      if (((Named) statement).kind() != PreparedStatement.Kind.READ) {
        commit();
      }
      return run(statement, parameters, sink);
    }

    @Override
    public void commit() {
      lifeline.check();
      commits++;
      committed = true;
    }

    @Override
    public void checkRights() {
      if (dropsUser) {
        throw new KeystoneException(ErrorCode.SIGN_IN_EXPIRED, "the user was dropped");
      }
    }

    @Override
    public KeystoneException explain(KeystoneException failure) {
      return committed ? new KeystoneException(ErrorCode.OUTCOME_UNKNOWN, "committed") : failure;
    }

    @Override
    public long version() {
      return 7;
    }

    @Override
    public long idleNanos() {
      return lifeline.idleNanos();
    }

    @Override
    public void awaitClient(BooleanSupplier ready) {
      lifeline.await(ready);
    }

    @Override
    public void terminate(KeystoneException reason) {
      lifeline.terminate(reason);
    }

    @Override
    public void close() {
      open--;
      watchdog.forget(lifeline);
    }
  }
}
