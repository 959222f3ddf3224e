package keystone.sim.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Isolation;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.sim.check.SerialOrder;
import org.jspecify.annotations.Nullable;

/**
 * Serializable transactions, each of which lists the duties of one rota and adds a duty to another,
 * or to the same. Their holds seldom meet, so only certificates keep them in order (W50). A duty
 * stores what was listed, so the check also covers those whose outcome was unknown.
 */
public final class Rotas {
  private static final TransactionOptions SERIALIZABLE =
      new TransactionOptions(
          false, TransactionOptions.DEFAULT_TIMEOUT, Map.of(Isolation.SETTING, "serializable"));

  /** The even ones also list their duties in their own row, whose updates may be combined. */
  private static final int ROTAS = 3;

  /** A shift's rotas begin absent. */
  private static final int DUTIES_PER_SHIFT = 20;

  private static final String SCHEMA =
      "CREATE CONSTRAINT IF NOT EXISTS FOR (n:#) REQUIRE n.id IS UNIQUE";

  private static final List<String> LISTINGS =
      List.of(
          "OPTIONAL MATCH (:Rota {id: $from})-[e:ON_DUTY]->() WITH collect(e.duty) AS saw",
          "OPTIONAL MATCH (d:Duty {rota: $from}) WITH collect(d.id) AS saw",
          "OPTIONAL MATCH (d:Duty) WHERE $from <= d.rota < $from + 1 WITH collect(d.id) AS saw",
          "OPTIONAL MATCH ()-[e:ON_DUTY {rota: $from}]->() WITH collect(e.duty) AS saw",
          "UNWIND range($first, $last) AS id OPTIONAL MATCH (d:Duty {id: id}) WHERE d.rota = $from"
              + " WITH collect(d.id) AS saw");
  private static final String BY_ROW =
      "OPTIONAL MATCH (o:Rota {id: $from}) WITH coalesce(o.duties, []) AS saw";
  private static final String ADD =
      " CREATE (r)-[:ON_DUTY {rota: $to, duty: $id}]->(:Duty {id: $id, rota: $to, listed: $from, saw: saw})";
  private static final String INSPECT =
      "MATCH (d:Duty) WHERE $first <= d.id <= $last RETURN d.id, d.rota, d.listed, d.saw";

  private final Map<Long, SerialOrder> shifts = new HashMap<>();
  private long duties;

  public boolean setUp(Client client) {
    return client.administer(SCHEMA.replace("#", "Rota"))
        && client.administer(SCHEMA.replace("#", "Duty"));
  }

  public void addDuty(Client client) {
    RandomGenerator random = client.random();
    long id = duties++;
    long shift = id / DUTIES_PER_SHIFT;
    int from = random.nextInt(ROTAS);
    int to = random.nextInt(ROTAS);
    Map<String, @Nullable Object> parameters = parametersOf(shift);
    parameters.putAll(Map.of("id", id, "from", shift * ROTAS + from, "to", shift * ROTAS + to));
    String listing =
        from % 2 == 0 && random.nextBoolean()
            ? BY_ROW
            : LISTINGS.get(random.nextInt(LISTINGS.size()));
    String adding =
        " MERGE (r:Rota {id: $to})"
            + (to % 2 == 0 ? " SET r.duties = coalesce(r.duties, []) + $id" : "")
            + ADD;
    try (Transaction transaction = client.database().begin(SERIALIZABLE)) {
      if (random.nextInt(3) > 0) {
        transaction.runAndCommit(transaction.prepare(listing + adding), parameters, _ -> {});
        return;
      }
      transaction.run(
          transaction.prepare(listing + " RETURN saw"),
          new HashMap<>(parameters),
          row -> parameters.put("saw", row[0]));
      client.pause();
      transaction.run(transaction.prepare("WITH $saw AS saw" + adding), parameters, _ -> {});
      transaction.commit();
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN && !Client.isTooEarly(e)) {
        Client.requireExcusable(e, listing + adding);
      }
    }
  }

  public void inspectLatest(Client client) {
    var _ = inspect(client, duties / DUTIES_PER_SHIFT);
  }

  public boolean inspectAll(Client client) {
    for (long shift = 0; shift <= duties / DUTIES_PER_SHIFT; shift++) {
      if (!inspect(client, shift)) {
        return false;
      }
    }
    return true;
  }

  private boolean inspect(Client client, long shift) {
    List<SerialOrder.Duty> seen = new ArrayList<>();
    try (Transaction transaction = client.database().begin(SERIALIZABLE)) {
      transaction.runAndCommit(
          transaction.prepare(INSPECT),
          parametersOf(shift),
          row -> seen.add(SerialOrder.Duty.of(row)));
    } catch (KeystoneException e) {
      Client.requireExcusable(e, INSPECT);
      return false;
    }
    shifts.computeIfAbsent(shift, _ -> new SerialOrder()).addSnapshot(seen);
    return true;
  }

  private static Map<String, @Nullable Object> parametersOf(long shift) {
    long first = shift * DUTIES_PER_SHIFT;
    return new HashMap<>(Map.of("first", first, "last", first + DUTIES_PER_SHIFT - 1));
  }
}
