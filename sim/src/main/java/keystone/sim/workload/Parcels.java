package keystone.sim.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that are prepared early, and then change roles or expiry. Their last writes and
 * those changes must commit together, or not at all (W12, C7, E5). A parcel is an edge.
 */
public record Parcels(Client client) {
  /** The type whose cutoffs belong to none of the history's operations. */
  public static final String EXPIRING = "STALE";

  private static final String ADD =
      "MATCH (d:Depot {id: 0}) CREATE (d)-[:PARCEL {name: $name}]->(d)";
  private static final String REMOVE =
      "MATCH (:Depot {id: 0})-[p:PARCEL {name: $name}]->() DELETE p";
  private static final String COUNT =
      "MATCH (:Depot {id: 0})-[p:PARCEL {name: $name}]->() RETURN 1";
  private static final String ROLE = "SHOW ROLES YIELD role WHERE role = $name";

  private static final List<String> SETTINGS =
      List.of(
          "CALL keystone.expireBefore('" + EXPIRING + "', 'at', 1)",
          "CALL keystone.setRetention('" + EXPIRING + "', 'at', duration({days: $days}))",
          "CALL keystone.setTimeProperty('PARCEL', 'at', $days)");

  /** About as long as an early prepare lasts. */
  private static final long LAPSE_NANOS = MILLISECONDS.toNanos(500);

  /** Call it before any fault. */
  public boolean setUp() {
    return client.administer("CREATE CONSTRAINT IF NOT EXISTS FOR (d:Depot) REQUIRE d.id IS UNIQUE")
        && client.administer("MERGE (:Depot {id: 0})");
  }

  public void sendOne() {
    Map<String, @Nullable Object> parameters = new HashMap<>();
    parameters.put("name", "p" + client.random().nextLong(Long.MAX_VALUE));
    parameters.put("days", client.random().nextLong(100, 200));
    boolean takenBack = client.random().nextBoolean();
    try {
      // A proxy prepares a statement early once it has seen it come alone.
      commit(List.of(ADD), Map.of("name", "alone"));
      Set<Integer> possibleRoles = send(takenBack, parameters);
      int roles = commit(List.of(ROLE), parameters);
      int parcels = commit(List.of(COUNT), parameters);
      if (!possibleRoles.contains(roles) || parcels != (takenBack ? 0 : roles)) {
        throw new AssertionError(
            "%s has left %d parcels, and %d roles of %s. Taken back: %b"
                .formatted(parameters, parcels, roles, possibleRoles, takenBack));
      }
      commit(List.of(REMOVE, "DROP ROLE $name IF EXISTS"), parameters);
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        Client.requireExcusable(e, parameters);
      }
    }
  }

  /** Returns how many roles it may have made. */
  private Set<Integer> send(boolean takenBack, Map<String, @Nullable Object> parameters) {
    String setting = SETTINGS.get(client.random().nextInt(SETTINGS.size()));
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      run(transaction, takenBack ? List.of(ADD, REMOVE) : List.of(ADD), parameters);
      run(transaction, List.of("CREATE ROLE $name", setting), parameters);
      if (!takenBack) {
        run(transaction, List.of("MATCH (d:Depot {id: 0}) SET d._lock = null"), parameters);
        Fiber.sleep(client.random().nextLong(LAPSE_NANOS * 98 / 100, LAPSE_NANOS));
      }
      transaction.commit();
      return Set.of(1);
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
        return Set.of(0, 1);
      }
      Client.requireExcusable(e, setting);
      return Set.of(0);
    }
  }

  private int commit(List<String> statements, Map<String, ?> parameters) {
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      int rows = run(transaction, statements, parameters);
      transaction.commit();
      return rows;
    }
  }

  /** Returns the number of rows. */
  private static int run(
      Transaction transaction, List<String> statements, Map<String, ?> parameters) {
    AtomicInteger rows = new AtomicInteger();
    for (String statement : statements) {
      transaction.run(
          transaction.prepare(statement), new HashMap<>(parameters), _ -> rows.incrementAndGet());
    }
    return rows.get();
  }
}
