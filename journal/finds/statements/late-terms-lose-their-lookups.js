// Lookups by key become scans and products, and run out of memory or time, if a later apoc.atomic may change any property, or a guard stands beside them.
// Release 0.4.0 answers each in milliseconds. CONTROL=1 writes the property's name out, and leaves the guard out.
const {main, cluster} = require('../lib'), control = process.env.CONTROL;
main(async () => {
  const c = cluster(), name = control ? "'n'" : '$name', guard = control ? '' : "AND apoc.util.validatePredicate(a.n < 0, 'no', [])";
  await c.must('CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS KEY');
  await c.must('UNWIND range(1, 30000) AS i CALL (i) { CREATE (:A {id: i, n: 0}) } IN TRANSACTIONS OF 5000 ROWS');
  let failed = false;
  for (const text of [`MATCH (a:A), (b:A) WHERE a.id = 1 AND b.id = 2 CALL apoc.atomic.add(a, ${name}, 1) YIELD newValue RETURN newValue`,
    `MATCH (a:A) MATCH (b:A) MATCH (c:A) WHERE a.id = 1 AND b.id = 2 AND c.id = 3 ${guard} RETURN a.id`]) {
    const r = await c.run(text, {name: 'n'}, {timeout: 10000});
    console.log(`${r.ms} ms: ${r.error || r.rows}`);
    failed ||= Boolean(r.error);
  }
  return failed;
});
