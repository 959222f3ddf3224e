// After a key's constraint is dropped, a repeated pattern that tests the former key scans its whole label in each step, with no SKIP or LIMIT.
// CONTROL=1 tests another property, which has the same values.
const {cluster, main} = require('../lib');
const property = process.env.CONTROL ? 'number' : 'id', COUNT = 200000;
const statement = `MATCH (:Station {id: 0}) ((a)-[:NEXT]->(b:Station)-[:ON]->(:Line {${property}: 7})<-[:HAS]-(c)){1,3} (z) RETURN count(*)`;
const plan = p => `${p.operatorType}(${p.arguments.Details ?? ''}) ` + p.children.map(plan).join('');

main(async () => {
  const c = cluster(['--memory', '512m', '--partitions', 8]);
  await c.must('CREATE CONSTRAINT FOR (s:Station) REQUIRE s.id IS UNIQUE');
  await c.must('CREATE CONSTRAINT lines FOR (l:Line) REQUIRE l.id IS UNIQUE');
  for (let from = 0; from < COUNT; from += 20000) await c.must(`UNWIND range(${from}, ${from + 19999}) AS i CREATE (:Line {id: i, number: i})`);
  await c.must('MATCH (l:Line {id: 7}) CREATE (:Station {id: 0})-[:NEXT]->(:Station {id: 1})-[:ON]->(l)<-[:HAS]-(:Station {id: 2})');
  await c.must('DROP CONSTRAINT lines', {}, {limitMs: 120000});
  const times = [];
  for (let i = 0; i < 9; i++) times.push((await c.run(statement)).ms);
  const steps = plan((await c.driver.executeQuery('EXPLAIN ' + statement)).summary.plan);
  console.log(`${steps}\nrows ${await c.must(statement)}, in ms: ${times}`);
  return /Scan\w*\([^)]*Line/.test(steps);
});
