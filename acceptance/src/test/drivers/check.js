// Exercises the official JavaScript driver against the proxy at the first argument.
const assert = require("node:assert/strict");
const neo4j = require("neo4j-driver");

/** @param {import("neo4j-driver").Driver} driver */
async function check(driver) {
  await driver.getServerInfo();
  await driver.executeQuery("CREATE CONSTRAINT FOR (j:Js) REQUIRE j.id IS UNIQUE");

  const values = [
    null,
    false,
    neo4j.int("9223372036854775807"),
    1.5,
    "é😀",
    new Int8Array([0, -1]),
    { a: [] },
    new neo4j.Date(neo4j.int(1969), neo4j.int(7), neo4j.int(20)),
  ];
  assert.deepEqual(
    (await driver.executeQuery("RETURN $values AS v", { values })).records[0].get("v"),
    values,
  );

  // A JavaScript number arrives as a float, and must still find the integer key.
  const { summary } = await driver.executeQuery(
    "CREATE (:Js {id: 1})-[:PAID {amount: 5}]->(:Js {id: 2})",
  );
  assert.equal(summary.counters.updates().nodesCreated, 2);
  const { records } = await driver.executeQuery(
    "MATCH (a:Js {id: $id})-[p]->(b) RETURN a, p, b LIMIT $limit",
    { id: 1, limit: neo4j.int(5) },
    { routing: "READ" },
  );
  assert.deepEqual(records[0].get("a").labels, ["Js"]);
  assert.equal(records[0].get("p").properties.amount.toNumber(), 5);
  assert.equal(records[0].get("p").endNodeElementId, records[0].get("b").elementId);

  const session = driver.session({ fetchSize: 100 });
  let sum = 0;
  for await (const row of session.run("UNWIND range(1, 2500) AS n RETURN n")) {
    sum += row.get("n").toNumber();
  }
  assert.equal(sum, (2500 * 2501) / 2);

  /** @param {Pick<import("neo4j-driver").ManagedTransaction, "run">} runner */
  const count = async (runner) =>
    (await runner.run("MATCH (j:Js) RETURN count(j)")).records[0].get(0).toNumber();
  const tx = session.beginTransaction();
  await tx.run("CREATE (:Js {id: 3})");
  assert.equal(await count(tx), 3);
  await tx.rollback();
  assert.equal(await session.executeRead(count), 2);

  await assert.rejects(session.run("RETRUN 1"), { code: "Neo.ClientError.Statement.SyntaxError" });
  await assert.rejects(session.run("CREATE (:Js {id: $id})", { id: 2 }), {
    code: "Neo.ClientError.Schema.ConstraintValidationFailed",
  });
  await session.close();
}

/** Ids must survive being plain numbers, whatever the key. */
async function checkIds() {
  const plain = neo4j.driver(process.argv[2], undefined, { disableLosslessIntegers: true });
  const { records } = await plain.executeQuery(`
    UNWIND range(1, 50) AS i
    CREATE (a:Js {id: 100 + i})-[:PAID]->(b:Js {id: 'k' + i}), (c:Js {id: -i}), (d:Keyless)
    WITH [a, b, c, d] AS all UNWIND all AS n RETURN n`);
  assert.equal(records.length, 200);
  for (const node of records.map((record) => record.get("n"))) {
    assert.ok(Number.isSafeInteger(node.identity));
    const found = await plain.executeQuery("MATCH (n) WHERE id(n) = $id RETURN elementId(n)", {
      id: node.identity,
    });
    assert.deepEqual(
      found.records.map((record) => record.get(0)),
      [node.elementId],
    );
  }
  await plain.close();
}

const driver = neo4j.driver(process.argv[2]);
check(driver)
  .then(checkIds)
  .then(() => console.log("ok"))
  .finally(() => driver.close());
