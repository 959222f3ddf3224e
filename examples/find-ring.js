// Records three payments, exactly once, and finds the ring that they make.
// With the neo4j-driver package installed: node find-ring.js neo4j://127.0.0.1:7687
const neo4j = require("neo4j-driver");

const TRANSFER = `
  MERGE (a:Account {id: $payer}) MERGE (b:Account {id: $payee})
  CREATE (a)-[:TRANSFER {amount: 500}]->(b)`;
const RINGS = `
  MATCH (a:Account {id: $id})-[:TRANSFER]->(b)-[:TRANSFER]->(c)-[:TRANSFER]->(a)
  RETURN a.id + ' -> ' + b.id + ' -> ' + c.id AS ring`;

// The key makes any repeat harmless: the driver's own retry, or a second run of this program.
async function pay(driver, paymentId, payer, payee) {
  try {
    await driver.executeQuery(TRANSFER, { payer, payee }, {
      transactionConfig: { metadata: { idempotencyKey: paymentId } },
    });
  } catch (error) {
    if (error.code !== "Neo.ClientError.Transaction.AlreadyApplied") throw error;
  }
}

async function main(driver) {
  await driver.executeQuery("CREATE CONSTRAINT IF NOT EXISTS FOR (a:Account) REQUIRE a.id IS KEY");
  await pay(driver, "payment-1", "gus", "hal");
  await pay(driver, "payment-2", "hal", "ivy");
  await pay(driver, "payment-3", "ivy", "gus");
  const { records } = await driver.executeQuery(RINGS, { id: "gus" }, { routing: "READ" });
  records.forEach((row) => console.log(row.get("ring")));
}

const driver = neo4j.driver(process.argv[2]);
main(driver).finally(() => driver.close());
