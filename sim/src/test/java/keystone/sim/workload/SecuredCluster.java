package keystone.sim.workload;

import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.TransactionOptions;

/** A {@link CalmCluster} with the administrator root, for tests that act as several users. */
final class SecuredCluster {
  static final String PASSWORD = "'first-password'";

  static final NodeSettings SETTINGS =
      NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), Duration.ofMinutes(2)));

  final CalmCluster cluster;

  SecuredCluster() {
    this(withHistory());
  }

  SecuredCluster(CalmCluster cluster) {
    this.cluster = cluster;
    cluster.run(0, "CALL keystone.setUser('root', {password: " + PASSWORD + ", role: 'admin'})");
  }

  static CalmCluster withHistory() {
    return new CalmCluster(2, SETTINGS);
  }

  /** Runs statements as root, and returns the rows of the last. */
  String root(String... statements) {
    String rows = "";
    for (String statement : statements) {
      rows = cluster.run(0, cluster.identityOf("root"), statement);
    }
    return rows;
  }

  /** Makes a user with a role of its own name. Each privilege is a command without its TO. */
  void user(String name, String... privileges) {
    root("CREATE ROLE " + name);
    Stream.of(privileges).forEach(privilege -> root(privilege + " TO " + name));
    root(
        "CREATE USER " + name + " SET PASSWORD " + PASSWORD + " CHANGE NOT REQUIRED",
        "GRANT ROLE " + name + " TO " + name);
  }

  /** The statement's rows, or else its failure's code and message. */
  String as(String user, String statement) {
    return cluster.outcome(0, cluster.identityOf(user), statement);
  }

  /** The rows of a statement whose transaction has this metadata. */
  String with(Map<String, String> metadata, String user, String statement) {
    return cluster.await(
        cluster.start(
            0,
            cluster.identityOf(user),
            new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, metadata),
            transaction -> CalmCluster.autoCommit(transaction, statement, Map.of())));
  }

  OpenTransaction begin(String user) {
    return new OpenTransaction(cluster, 0, cluster.identityOf(user));
  }
}
