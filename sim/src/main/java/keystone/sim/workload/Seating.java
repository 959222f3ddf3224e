package keystone.sim.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;

/**
 * Creates, checks and drops the unique constraint on members' seats. Methods say whether they
 * succeeded.
 */
public record Seating(Client client) {
  private static final String CREATE =
      "CREATE CONSTRAINT seats IF NOT EXISTS FOR (m:Member) REQUIRE m.seat IS UNIQUE";
  private static final String DROP = "DROP CONSTRAINT seats IF EXISTS";
  private static final String CHECK =
      "CALL keystone.indexes() YIELD name, state WHERE name = 'seats' CALL keystone.checkConstraint(name) YIELD missing, stray RETURN state, missing, stray";

  /** Mostly checks it, since a build or a drop replays every write in flight. */
  public boolean doAnything() {
    return switch (client.random().nextInt(16)) {
      case 0 -> client.administer(DROP);
      case 1, 2, 3 -> create();
      default -> check();
    };
  }

  /** Waits for a build or a drop that is left over, and checks the result. */
  public boolean settle() {
    return client.administer(Index.AWAIT_ALL) && check();
  }

  private boolean create() {
    long floor = client.history().newestVersionSeen();
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      transaction.runAndCommit(transaction.prepare(CREATE), Map.of(), _ -> {});
      return true;
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.CONSTRAINT_CREATION_FAILED) {
        if (String.valueOf(e.getMessage()).contains("both have")) {
          client
              .history()
              .clashes()
              .add(new History.Clash(null, floor, client.history().newestVersionSeen()));
        }
      } else if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        Client.requireExcusable(e, CREATE);
      }
      return false;
    }
  }

  private boolean check() {
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      List<List<?>> rows = new ArrayList<>();
      transaction.runAndCommit(
          transaction.prepare(CHECK), Map.of(), row -> rows.add(Arrays.asList(row)));
      for (List<?> row : rows) {
        boolean ready = "ONLINE".equals(row.getFirst());
        if (!row.equals(List.of(row.getFirst(), ready ? 0L : row.get(1), 0L))) {
          throw new AssertionError(
              "the constraint's state, missing entries and stray ones are "
                  + row
                  + " at version "
                  + transaction.version());
        }
        if (ready) {
          client.history().readyVersions().add(transaction.version());
        }
      }
      return true;
    } catch (KeystoneException e) {
      Client.requireExcusable(e, CHECK);
      return false;
    }
  }
}
