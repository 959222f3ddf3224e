// A subquery that calls apoc.atomic sees what the clauses AFTER it write, if another apoc.atomic call on that property follows. So it loses
// rows, or gains some, and other data is committed. No guard on the balance is needed. CONTROL=1 has the second call change another property.
const {cluster, main} = require('../lib');
const credited = process.env.CONTROL ? 'received' : 'balance';
const debit = where => `MATCH (a:Account) CALL (a) { MATCH (a)-[t:PAYS]->(s:Shop) ${where} CALL apoc.atomic.subtract(a, 'balance', 10) YIELD newValue RETURN s, t }`;
const credit = `WITH * CALL apoc.atomic.add(s, '${credited}', 10) YIELD newValue RETURN count(*)`;
const statements = [
  `${debit('WHERE s.open')} SET s.open = false ${credit}`,
  `${debit('WHERE NOT (s)-[:RECEIPT]->()')} CREATE (s)-[:RECEIPT]->(:Receipt) ${credit}`,
  `${debit('')} WITH * MATCH (other:Account) WHERE other.id = a.id % 3 + 1 CREATE (other)-[:PAYS]->(s) ${credit}`,
];

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 4]);
  let seen = false;
  for (const statement of statements) {
    await c.must('MATCH (n) DETACH DELETE n');
    await c.must('CREATE (s:Shop {open: true, balance: 0, received: 0}) WITH s UNWIND [1, 2, 3] AS id CREATE (:Account {id: id, balance: 100})-[:PAYS]->(s)');
    const [[rows]] = await c.must(statement);
    const balances = (await c.must('MATCH (a:Account) RETURN a.balance ORDER BY a.id')).flat().join();
    console.log(`${statement}\n  ${rows} rows and balances of ${balances}, where 3 and 90,90,90 are right`);
    seen ||= rows !== 3 || balances !== '90,90,90';
  }
  return seen;
});
