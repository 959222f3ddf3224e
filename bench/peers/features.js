// Usage: node bench/peers/features.js BOLT_URI [PATTERN]
// Times what connectors, tools, fraud queries and entity resolution send, on Keystone or on Neo4j.
// PATTERN picks cases by name. A server is first given the data that those need and it lacks: a
// million accounts with two million payments, or a million customers.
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

const SYLLABLES = `'or,la,ven,wick,to,brin,da,sha,quil,lon,kem,mar,ta,si,gur,fen,ro,bel,an,dor,is,pet,ka,ul,mi,son,ber,
  gen,ha,ly,jo,nes,wa,cot,ze,phi,tru,ek,ash,nor,vik,ste,lu,hol,ez,ray,chi,mun,os,ger'`.replace(/\s/g, "");
/** 2,500 first names and 125,000 last ones, of which the first are the commonest. */
const CUSTOMERS = [
  `WITH split(${SYLLABLES}, ',') AS s UNWIND range($from, $to) AS i
   WITH s, i, toInteger(2500 * (i * 7919 % 1000003 / 1000003.0) ^ 2) AS f, toInteger(125000 * (i * i % 999983 / 999983.0) ^ 2) AS l
   WITH i, s[f / 50] + s[f % 50] AS first, s[l / 2500] + s[l / 50 % 50] + s[l % 50] AS last
   CREATE (c:Customer {id: i, name: first + ' ' + last, email: first + '.' + last + i + '@mail' + i % 1000 + '.test',
     at: point({latitude: 45 + i * 7919 % 100003 / 1e4, longitude: 5 + i * i % 99991 / 1e4})})
   CREATE (c)-[:OPENED {ref: i}]->(c)`,
];
const CUSTOMER_SCHEMA = [
  "CREATE FULLTEXT INDEX names FOR (c:Customer) ON EACH [c.name]",
  "CREATE TEXT INDEX FOR (c:Customer) ON (c.email)",
  "CREATE POINT INDEX FOR (c:Customer) ON (c.at)",
  "CREATE CONSTRAINT FOR ()-[o:OPENED]-() REQUIRE o.ref IS UNIQUE",
];
/** @param {string} query */
const search = (query) =>
  `CALL db.index.fulltext.queryNodes('names', ${query}) YIELD node, score WHERE node:Customer RETURN node.id, score`;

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
  "gds: project": `CALL gds.graph.drop('paid', false) YIELD graphName WITH count(*) AS dropped
    CALL gds.graph.project('paid', 'Account', 'PAID') YIELD nodeCount RETURN nodeCount`,
  "gds: wcc": "CALL gds.wcc.stream('paid') YIELD componentId RETURN count(DISTINCT componentId)",
  "gds: pageRank": "CALL gds.pageRank.stream('paid') YIELD score RETURN max(score)",
  "gds: nodeSimilarity": "CALL gds.nodeSimilarity.stream('paid') YIELD similarity RETURN count(*)",
  "gds: write degrees": "CALL gds.degree.write('paid', {writeProperty: 'degree'})",
  "resolve: word": search("'lavenwick'"),
  "resolve: fuzzy": search("'lavenwick~'"),
  "resolve: fuzzy name": search("'orla~1 AND orvenwick~'"),
  "resolve: prefix": search("'lavenw*'"),
  "resolve: phrase": search(`'"oror ororor"~1'`),
  "resolve: best 10 of a common word": search("'orla', {limit: 10}"),
  "resolve: 100 fuzzy names": `UNWIND range(1, 100) AS i MATCH (c:Customer {id: i * 997})
    ${search("replace(c.name, ' ', '~1 AND ') + '~1'")}`,
  "resolve: contains": "MATCH (c:Customer) WHERE c.email CONTAINS 'lavenwick' RETURN c.id",
  "resolve: ends with": "MATCH (c:Customer) WHERE c.email ENDS WITH '@mail77.test' RETURN count(*)",
  "resolve: radius": `MATCH (c:Customer) WHERE point.distance(c.at, point({latitude: 50, longitude: 8})) < 5000 RETURN c.id`,
  "resolve: 1,000 radii": `UNWIND range(1, 1000) AS i MATCH (a:Customer {id: i * 997})
    MATCH (c:Customer) WHERE point.distance(c.at, a.at) < 1000 RETURN count(*)`,
  "resolve: unique edge": "MATCH (c:Customer)-[:OPENED {ref: 777}]->() RETURN c.id",
  "resolve: 1,000 merges": `UNWIND range(1, 1000) AS i MATCH (a:Customer {id: i * 991})
    CREATE (b:Customer {id: -i, name: 'twin'})-[:KNOWS]->(a) WITH a, b
    CALL apoc.refactor.mergeNodes([a, b], {properties: 'discard', mergeRels: true}) YIELD node RETURN count(*)`,
};

const [uri = "", pattern = ""] = process.argv.slice(2);
const driver = neo4j.driver(uri);
const session = driver.session({ fetchSize: -1 });

/**
 * @param {string} label
 * @param {string[]} batches
 * @param {string[]} rest
 */
async function loadIfAbsent(label, batches, rest) {
  if ((await session.run(`MATCH (n:${label}) RETURN 1 LIMIT 1`)).records.length > 0) {
    return;
  }
  await session.run(`CREATE CONSTRAINT FOR (n:${label}) REQUIRE n.id IS UNIQUE`);
  for (const statement of batches) {
    for (let from = 0; from < ACCOUNTS; from += BATCH) {
      await driver.executeQuery(statement, { from: BigInt(from), to: BigInt(from + BATCH - 1) });
    }
  }
  for (const statement of rest) {
    const start = performance.now();
    await session.run(statement, {}, { timeout: 600_000 });
    await session.run("CALL db.awaitIndexes()");
    console.log(`${statement.slice(0, 40)}: ${((performance.now() - start) / 1000).toFixed(1)} s`);
  }
}

/** @param {string} statement */
async function time(statement) {
  const times = [];
  let rows = 0;
  // A quick statement runs for two seconds, so that its code gets compiled.
  for (const until = performance.now() + 2000; times.length < 5 || performance.now() < until; ) {
    const start = performance.now();
    rows = (await session.run(statement, {}, { timeout: 30_000 })).records.length;
    times.push(performance.now() - start);
  }
  const median = times.sort((a, b) => a - b)[times.length >> 1] ?? 0;
  return `${Math.min(...times).toFixed(1)} ms at best of ${times.length}, median ${median.toFixed(1)}, ${rows} rows`;
}

async function main() {
  const cases = Object.entries(CASES).filter(([name]) => name.match(pattern));
  if (cases.some(([, statement]) => !statement.includes("Customer"))) {
    await loadIfAbsent("Account", LOAD, []);
    await loadIfAbsent("Mule", [], [MULES]);
  }
  if (cases.some(([, statement]) => statement.includes("Customer"))) {
    await loadIfAbsent("Customer", CUSTOMERS, CUSTOMER_SCHEMA);
  }
  for (const [name, statement] of cases) {
    console.log(`${name}: ${await time(statement).catch((failure) => failure.code)}`);
  }
  await driver.close();
}

main();
