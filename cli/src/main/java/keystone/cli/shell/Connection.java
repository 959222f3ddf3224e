package keystone.cli.shell;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.logging.LogManager;
import java.util.stream.Stream;
import keystone.cli.CommandFailure;
import keystone.cli.local.ProxyTarget;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.exceptions.ServiceUnavailableException;

/** A driver's session with one proxy, and the explicit transaction that may be open on it. */
final class Connection implements AutoCloseable {
  private final Driver driver;
  private final ProxyTarget proxy;
  private final TransactionConfig config;
  private Session session;
  private @Nullable Transaction transaction;

  /** A failure rolled the transaction back, and the user has yet to end it. */
  private boolean failed;

  private Connection(Driver driver, ProxyTarget proxy, TransactionConfig config) {
    this.driver = driver;
    this.proxy = proxy;
    this.config = config;
    this.session = driver.session();
  }

  /** Connects to the first of the proxies that answers. */
  static Connection open(
      List<ProxyTarget> proxies,
      AuthToken credentials,
      Function<ProxyTarget, Config> driverConfig,
      TransactionConfig config) {
    // The driver logs through System.Logger, and its messages repeat the errors that it throws.
    LogManager.getLogManager().reset();
    for (ProxyTarget proxy : proxies) {
      Driver driver =
          GraphDatabase.driver("bolt://" + proxy.address(), credentials, driverConfig.apply(proxy));
      try {
        driver.verifyConnectivity();
        return new Connection(driver, proxy, config);
      } catch (ServiceUnavailableException _) {
        driver.close();
      } catch (Neo4jException e) {
        driver.close();
        throw new CommandFailure(proxy + ": " + e.getMessage(), e);
      }
    }
    throw new CommandFailure(
        "no proxy answers at " + proxies + ". Is the cluster up, and does it use TLS?");
  }

  Address address() {
    return proxy.address();
  }

  boolean inTransaction() {
    return transaction != null || failed;
  }

  <T> T run(String text, Map<String, Object> parameters, Function<Result, T> consume) {
    if (failed) {
      throw new CommandFailure("the transaction has failed; end it with :rollback");
    }
    if (transaction == null) {
      proxy.requireRunning();
    }
    try {
      return consume.apply(
          transaction == null
              ? session.run(text, parameters, config)
              : transaction.run(text, parameters));
    } catch (Neo4jException e) {
      failed = transaction != null;
      throw recover(e);
    }
  }

  void begin() {
    if (inTransaction()) {
      throw new CommandFailure("a transaction is already open");
    }
    proxy.requireRunning();
    try {
      transaction = session.beginTransaction(config);
    } catch (Neo4jException e) {
      throw recover(e);
    }
  }

  void end(boolean commit) {
    if (!inTransaction()) {
      throw new CommandFailure("no transaction is open");
    }
    Transaction ending = transaction;
    transaction = null;
    failed = false;
    try {
      if (ending == null && commit) {
        throw new CommandFailure("the transaction had failed, and was rolled back");
      } else if (ending != null && commit) {
        ending.commit();
      } else if (ending != null) {
        ending.rollback();
      }
    } catch (Neo4jException e) {
      throw recover(e);
    }
  }

  @Override
  public void close() {
    driver.close();
  }

  /** Leaves a usable session, and words the failure. An interrupt is the user's Ctrl-C. */
  private CommandFailure recover(Neo4jException failure) {
    boolean interrupted = Thread.interrupted();
    boolean rolledBack = transaction != null;
    transaction = null;
    try {
      session.close();
    } catch (Neo4jException again) {
      if (!again.equals(failure)) {
        failure.addSuppressed(again);
      }
    }
    session = driver.session();
    if (interrupted) {
      return new CommandFailure(
          rolledBack
              ? "cancelled, and the transaction is rolled back"
              : "interrupted: a read is cancelled, but a write may have been applied, so look before repeating it",
          failure);
    }
    String code = failure.code().startsWith("Neo.") ? " (" + failure.code() + ")" : "";
    // The code goes on the first line, since a syntax error goes on to point at the place.
    String[] lines =
        Stream.of(String.valueOf(failure.getMessage()).split("\n", -1))
            .map(ValueText::printable)
            .toArray(String[]::new);
    lines[0] += code;
    return new CommandFailure(String.join("\n", lines), failure);
  }
}
