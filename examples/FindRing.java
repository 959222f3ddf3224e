// Records three payments, exactly once, and finds the ring that they make.
// With org.neo4j.driver:neo4j-java-driver on the class path: java FindRing.java neo4j://127.0.0.1:7687

import java.util.Map;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.ClientException;

void main(String[] args) {
  try (Driver driver = GraphDatabase.driver(args[0]);
      Session session = driver.session()) {
    session.run("CREATE CONSTRAINT IF NOT EXISTS FOR (a:Account) REQUIRE a.id IS KEY").consume();
    pay(session, "payment-1", "gus", "hal");
    pay(session, "payment-2", "hal", "ivy");
    pay(session, "payment-3", "ivy", "gus");

    String rings =
        """
        MATCH (a:Account {id: $id})-[:TRANSFER]->(b)-[:TRANSFER]->(c)-[:TRANSFER]->(a)
        RETURN a.id + ' -> ' + b.id + ' -> ' + c.id AS ring
        """;
    session
        .executeRead(tx -> tx.run(rings, Map.of("id", "gus")).list())
        .forEach(row -> IO.println(row.get("ring").asString()));
  }
}

/** The key makes any repeat harmless: the driver's own retry, or a second run of this program. */
void pay(Session session, String paymentId, String payer, String payee) {
  String transfer =
      """
      MERGE (a:Account {id: $payer}) MERGE (b:Account {id: $payee})
      CREATE (a)-[:TRANSFER {amount: 500}]->(b)
      """;
  try {
    session.executeWriteWithoutResult(
        tx -> tx.run(transfer, Map.of("payer", payer, "payee", payee)).consume(),
        TransactionConfig.builder().withMetadata(Map.of("idempotencyKey", paymentId)).build());
  } catch (ClientException e) {
    if (!e.code().equals("Neo.ClientError.Transaction.AlreadyApplied")) {
      throw e;
    }
  }
}
