package keystone.sim.workload;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;

/** Runs auto-commit statements under idempotency keys. */
record KeyedCalls(CalmCluster cluster) {
  /** Gives "ok", or else the failure's code. A timeout of 0 is no limit. */
  CompletableFuture<String> start(int proxy, String key, long timeoutMillis, String statement) {
    return cluster.start(
        proxy,
        new TransactionOptions(false, timeoutMillis, Map.of("idempotencyKey", key)),
        one -> {
          try {
            CalmCluster.autoCommit(one, statement, Map.of());
            return "ok";
          } catch (KeystoneException e) {
            return e.code().name();
          }
        });
  }
}
