package keystone.sim.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.jspecify.annotations.Nullable;

/** Runs auto-commit statements on one simulated proxy. Each returns its first column. */
public record Statements(SimProcess process, Database database) {
  /** Call it on a fiber of the proxy. */
  public List<Object> run(String statement, Map<String, Object> parameters) {
    List<Object> column = new ArrayList<>();
    try (Transaction transaction = database.begin(TransactionOptions.DEFAULT)) {
      transaction.runAndCommit(
          transaction.prepare(statement),
          new HashMap<String, @Nullable Object>(parameters),
          row -> column.add(Objects.requireNonNull(row[0])));
    }
    return column;
  }

  /** Runs the simulation until the statement has ended. */
  public List<Object> await(Simulation simulation, String statement, Duration limit) {
    return simulation.await(Fiber.submit(process, () -> run(statement, Map.of())), limit);
  }

  /** Starts a task on a new fiber of the proxy. */
  public void start(Runnable task) {
    process.execute(() -> Fiber.start(process, task));
  }
}
