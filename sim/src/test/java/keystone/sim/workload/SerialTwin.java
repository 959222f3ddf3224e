package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;

/** Repeats what has committed in a cluster on another, one statement at a time, and compares. */
final class SerialTwin {
  private record Committed(long version, String user, String statement, String rows) {}

  private final CalmCluster cluster;
  private final CalmCluster twin = new CalmCluster(4);
  private final List<Committed> committed = new ArrayList<>();

  /** Gives both the administrator root, who runs these statements. */
  SerialTwin(CalmCluster cluster, List<String> setUp) {
    this.cluster = cluster;
    for (CalmCluster each : List.of(cluster, twin)) {
      each.run(0, "CALL keystone.setUser('root', {password: 'first-password', role: 'admin'})");
      setUp.forEach(statement -> run(each, "root", statement));
    }
  }

  /** Starts a write in the cluster. It gives its rows, or its failure's code and message. */
  CompletableFuture<String> start(int proxy, String user, String statement) {
    return cluster.start(
        proxy,
        cluster.identityOf(user),
        TransactionOptions.DEFAULT,
        transaction -> {
          try {
            String rows = CalmCluster.autoCommit(transaction, statement, Map.of());
            committed.add(new Committed(transaction.version(), user, statement, rows));
            return rows;
          } catch (KeystoneException e) {
            return e.code() + ": " + e.getMessage();
          }
        });
  }

  /** Each write must give the same rows in the order of the commits, and then so must the reads. */
  void assertSame(List<String> reads) {
    committed.sort(Comparator.comparingLong(Committed::version));
    for (Committed write : committed) {
      assertThat(write.rows).as(write.statement).isEqualTo(run(twin, write.user, write.statement));
    }
    for (String read : reads) {
      assertThat(run(cluster, "root", read)).isNotEmpty().isEqualTo(run(twin, "root", read));
    }
  }

  private static String run(CalmCluster on, String user, String statement) {
    return on.run(1, on.identityOf(user), statement);
  }
}
