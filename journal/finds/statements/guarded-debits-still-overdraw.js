// Two debits of 60 from 100 pass a guard that Neo4j with APOC fails. cypher.md: a row's guards and filters see the calls of earlier rows.
// CONTROL=1 runs the plain form. OPEN=1 runs the form that is still open.
const {main, cluster} = require('../lib');
const debit = "CALL apoc.atomic.subtract(a, 'b', t.v) YIELD newValue", guard = "CALL apoc.util.validate(a.b < t.v, 'no', [])", owed = 'MATCH (a)-[t:T]->()';
const forms = process.env.CONTROL ? [`${owed} ${guard} ${debit}`] : process.env.OPEN ? [`CALL (a) { ${owed} ${guard} RETURN t } ${debit}`] : [
  `${owed} ${guard} CALL (a, t) { ${debit} CREATE (:Log) }`,
  `${owed} ${guard} CALL (a, t) { ${debit} RETURN 1 AS x UNION RETURN 2 AS x }`,
  `OPTIONAL ${owed} WHERE apoc.util.validatePredicate(a.b < t.v, 'no', []) ${debit}`,
  `OPTIONAL MATCH (a)-[t:$(toUpper('t'))]->() WHERE a.b >= t.v ${debit}`];
main(async () => {
  const c = cluster();
  await c.must('CREATE (a:A)-[:T {v: 60}]->(), (a)-[:T {v: 60}]->()');
  let overdrawn = false;
  for (const form of forms) {
    await c.must('MATCH (a:A) SET a.b = 100');
    const r = await c.run(`MATCH (a:A) ${form} RETURN 1`), [[balance]] = await c.must('MATCH (a:A) RETURN a.b');
    if (r.error && !/ProcedureCallFailed/.test(r.code)) throw new Error(r.error);
    console.log(`${balance} after ${form}`);
    overdrawn ||= balance < 0;
  }
  return overdrawn;
});
