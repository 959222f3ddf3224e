// With a unique constraint on ANY edge type, DETACH DELETE of a supernode whose edges have some properties fails with LimitExceeded,
// every time, and is not run in stages (SUP2). CONTROL=1 leaves out the constraint, which is on a type that has no edges.
const {cluster, main, int} = require('../lib');
main(async () => {
  const c = cluster(['--memory', '512m', '--partitions', 4]), edges = 110000;
  await c.must('CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY');
  await c.must('UNWIND range(0, 1000) AS i CREATE (:Account {id: i})');
  for (let i = 0; i < edges; i += 1000) {
    await c.must(`MATCH (hub:Account {id: 0}) UNWIND range(1, 1000) AS i MATCH (a:Account {id: i})
      CREATE (a)-[:PAID {features: $features}]->(hub)`, {features: Array.from({length: 384}, (_, j) => int(j % 50))});
  }
  if (!process.env.CONTROL) await c.must('CREATE CONSTRAINT FOR ()-[r:UNRELATED]-() REQUIRE r.ref IS UNIQUE');
  let refused = 0;
  for (let i = 0; i < 3; i++) {
    const r = await c.run('MATCH (hub:Account {id: 0}) DETACH DELETE hub', {}, {limitMs: 200000});
    console.log('DETACH DELETE:', r.error ?? 'done', `${r.ms} ms`);
    if (!r.error) break;
    if (!/LimitExceeded/.test(r.code)) throw new Error(r.error);
    refused++;
  }
  const [[left]] = await c.must('MATCH ()-[r:PAID]->() RETURN count(r)');
  console.log('edges left:', left);
  return refused > 0 || left > 0;
});
