// Usage: node bench/peers/features.js BOLT_URI [PATTERN]
// Times what connectors, tools and fraud queries send, on Keystone or on Neo4j. A server that is
// empty is first given a million accounts and two million payments. PATTERN picks cases by name.
const neo4j = require("neo4j-driver");

const ACCOUNTS = 1_000_000;
const BATCH = 10_000;
const LOAD = [
  "UNWIND range($from, $to) AS i CREATE (:Account {id: i, name: 'holder ' + i})",
  `UNWIND range($from, $to) AS i UNWIND [7, 7919] AS step
   MATCH (a:Account {id: i}), (b:Account {id: i * step % ${ACCOUNTS}})
   CREATE (a)-[:PAID {amount: i % 997, at: i * 31 % 86400}]->(b)`,
];
const EVENTS = `UNWIND range(1, 5000) AS i
  WITH {id: i * 199, label: 'Account', type: ['LIKES', 'KNOWS'][i % 2], add: ['Seen'], remove: ['New']} AS e`;
const PAYMENTS = "MATCH (source:Account) MATCH (target:Account) MATCH (source)-[rel:PAID]->(target)";

const MULES = `UNWIND range(0, 1999) AS i CREATE (:Mule {id: i}) WITH count(*) AS mules UNWIND range(1, 20 * mules) AS i
  MATCH (a:Mule {id: i % mules}), (b:Mule {id: i * i % 999983 % mules}) CREATE (a)-[:SENT {at: i * i * i % 86413}]->(b)`;
const RING = "CYPHER 25 MATCH (a:Mule {id: 0}) (()-[ts:SENT]->()){6} (a) WHERE";

const CASES = {
  "kafka: set and remove labels": `${EVENTS} CALL (e) { MERGE (n:Account {id: e.id}) SET n += {seen: true}
    SET n:$(e.add) REMOVE n:$(e.remove) RETURN 0 AS x } FINISH`,
  "kafka: merge edges of computed types": `${EVENTS} MATCH (a:$(e.label) {id: e.id})
    MATCH (b:$(e.label) {id: e.id + 1}) MERGE (a)-[r:$(e.type)]->(b) SET r.seen = true`,
  "spark: page 1 of 20, edges": `${PAYMENTS} RETURN source.id, target.id, rel.amount ORDER BY id(rel) LIMIT 100000`,
  "spark: page 20 of 20, edges": `${PAYMENTS} RETURN source.id, target.id, rel.amount
    ORDER BY id(rel) SKIP 1900000 LIMIT 100000`,
  "spark: page 5 of 10, vertices": "MATCH (n:Account) RETURN n ORDER BY id(n) SKIP 400000 LIMIT 100000",
  "ring: unrolled": `MATCH (a:Mule {id: 0})-[t1:SENT]->()-[t2:SENT]->()-[t3:SENT]->()-[t4:SENT]->()-[t5:SENT]->()-[t6:SENT]->(a)
    WHERE t1.at < t2.at < t3.at < t4.at < t5.at < t6.at RETURN count(*)`,
  "ring: all": `${RING} all(i IN range(0, size(ts) - 2) WHERE ts[i].at < ts[i + 1].at) RETURN count(*)`,
  "ring: allReduce": `${RING} allReduce(s = {at: -1}, t IN ts | {at: t.at, ok: t.at > s.at}, s.ok) RETURN count(*)`,
  "paths: ACYCLIC": "CYPHER 25 MATCH ACYCLIC (:Mule {id: 0})-[:SENT]->{1,4}() RETURN count(*)",
  "functions: normalize": "MATCH (a:Account) RETURN max(normalize(a.name, NFD))",
  "functions: cosine": "MATCH (a:Account) RETURN max(vector.similarity.cosine([a.id, 1, 2], [3, 2, 1]))",
  "apoc: names": "MATCH (a:Account) RETURN min(apoc.text.levenshteinDistance(apoc.text.clean(a.name), 'holder77'))",
  "apoc: maps": "MATCH (a:Account) RETURN max(apoc.convert.toJson(apoc.map.setKey({}, a.name, apoc.coll.toSet([a.id, 1]))))",
  "apoc: meta.data": "CALL apoc.meta.data()",
  "apoc: meta.stats": "CALL apoc.meta.stats()",
};

const [uri = "", pattern = ""] = process.argv.slice(2);
const driver = neo4j.driver(uri);
const session = driver.session({ fetchSize: -1 });

async function load() {
  await session.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
  for (const statement of LOAD) {
    for (let from = 0; from < ACCOUNTS; from += BATCH) {
      await driver.executeQuery(statement, { from: BigInt(from), to: BigInt(from + BATCH - 1) });
    }
  }
}

/** @param {string} statement */
async function time(statement) {
  const times = [];
  let rows = 0;
  for (let round = 0; round < 5; round++) {
    const start = performance.now();
    rows = (await session.run(statement, {}, { timeout: 30_000 })).records.length;
    times.push(performance.now() - start);
  }
  return `${Math.min(...times).toFixed(1)} ms at best of 5, ${rows} rows`;
}

async function main() {
  if ((await session.run("MATCH (n) RETURN 1 LIMIT 1")).records.length === 0) {
    await load();
  }
  if ((await session.run("MATCH (n:Mule) RETURN 1 LIMIT 1")).records.length === 0) {
    await session.run("CREATE CONSTRAINT FOR (m:Mule) REQUIRE m.id IS UNIQUE");
    await session.run(MULES);
  }
  for (const [name, statement] of Object.entries(CASES)) {
    if (name.match(pattern)) {
      console.log(`${name}: ${await time(statement).catch((failure) => failure.code)}`);
    }
  }
  await driver.close();
}

main();
