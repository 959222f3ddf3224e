package keystone.sim.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;

/**
 * Transactions of several schema commands, which must commit all of them or none (C7, U8). Methods
 * say whether they succeeded.
 */
public record Migrations(Client client) {
  /** Two rivals for one name make the directory refuse a transaction's last command. */
  private static final List<String> CREATE =
      List.of(
          "CREATE INDEX pair_%1$s IF NOT EXISTS FOR (a:Account) ON (a.%1$s)",
          "CREATE CONSTRAINT pair_unique FOR (a:Account) REQUIRE a.%1$s IS UNIQUE");

  private static final List<String> DROP =
      List.of("DROP INDEX pair_%s", "DROP CONSTRAINT pair_unique");
  private static final String NEVER =
      "CREATE INDEX pair_never IF NOT EXISTS FOR (a:Account) ON (a.never)";
  private static final String PAIR =
      "SHOW INDEXES YIELD name, properties WHERE name STARTS WITH 'pair_' RETURN properties[0]";

  /** Creates a pair of an index and a constraint if there is none, and otherwise drops it. */
  public boolean migrate() {
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      List<String> pair = requirePair(transaction);
      String property = pair.isEmpty() ? "p" + client.random().nextInt(2) : pair.getFirst();
      for (String command : pair.isEmpty() ? CREATE : DROP) {
        run(transaction, command.formatted(property));
        client.pause();
      }
      if (requirePair(transaction).size() + pair.size() != 2) {
        throw new AssertionError("a transaction does not see its own schema commands");
      }
      if (client.random().nextInt(4) == 0) {
        run(transaction, NEVER);
        return false;
      }
      transaction.commit();
      return true;
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        Client.requireExcusable(e, "a migration");
      }
      return false;
    }
  }

  private static List<String> requirePair(Transaction transaction) {
    List<String> properties = run(transaction, PAIR);
    if (!properties.isEmpty()
        && (properties.size() != 2 || !properties.getFirst().equals(properties.getLast()))) {
      throw new AssertionError(
          "migrations have left " + properties + " at version " + transaction.version());
    }
    return properties;
  }

  private static List<String> run(Transaction transaction, String statement) {
    List<String> values = new ArrayList<>();
    transaction.run(
        transaction.prepare(statement), Map.of(), row -> values.add(String.valueOf(row[0])));
    return values;
  }
}
