// A limited user's serializable statement reads an account by its key and some edges, and updates the account, which others update too.
// It loses in the recheck, before any prepare, so it never gets the lock on its row, and fails after 20 s. Release 0.4.0 commits it.
// CONTROL=1 hides nothing from the user. RIVALS=snapshot changes the other writers' isolation.
const {main, run, sleep, connect, neo4j} = require('../lib'), {secured, control, PASSWORD} = require('./support');
const metadata = {isolation: 'serializable'};

main(async () => {
  const {c, root, user} = await secured(['--memory', '128m', '--partitions', 8, '--proxies', 2]);
  const admin = connect(`bolt://${c.status().processes.find(p => p.name === 'proxy-1').address}`, neo4j.auth.basic('root', PASSWORD));
  await root('CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY');
  await root("CREATE (:Account {id: 1, balance: 0}), (:Account:Sealed {id: 2})");
  for (let made = 0; made < Number(process.env.EDGES || 50000); made += 10000) {
    await root('MATCH (a:Account {id: 1}) UNWIND range(1, 10000) AS i CREATE (a)-[:PAID {amount: 1}]->(:Shop {rate: i})');
  }
  const ana = await user('ana', ['GRANT MATCH {*} ON GRAPH *', 'GRANT WRITE ON GRAPH *', ...control ? [] : ['DENY TRAVERSE ON GRAPH * NODES Sealed']]);
  const DEBIT = 'MATCH (a:Account {id: 1})-[p:PAID]->(s) WITH a, sum(p.amount * s.rate) AS fee SET a.balance = a.balance - fee RETURN a.balance';
  for (let i = 0; i < 8; i++) { const r = await run(ana, DEBIT, {}, {metadata}); if (r.error) throw new Error(r.error); if (i === 7) console.log(`alone: ${r.ms} ms`); }
  let busy = true, credits = 0, refusals = 0, failed = 0;
  const rivals = Array.from({length: Number(process.env.WRITERS || 4)}, async () => {
    while (busy) {
      const r = await run(admin, 'MATCH (a:Account {id: 1}) SET a.balance = a.balance + 1', {}, {metadata: {isolation: process.env.RIVALS || 'serializable'}});
      if (!r.error) credits++; else if (refusals++ < 3) console.log(`a credit failed: ${r.error}`);
    }
  });
  for (const end = Date.now() + 60000; credits < 300; await sleep(100)) if (Date.now() > end) throw new Error('the credits did not begin');
  credits = 0;
  const start = Date.now(), times = [];
  while (times.length < 8 && Date.now() - start < 30000) {
    const r = await run(ana, DEBIT, {}, {metadata});
    times.push(r.ms);
    if (r.error) { failed++; console.log(`after ${r.ms} ms: ${r.error}`); }
  }
  busy = false;
  await Promise.all(rivals);
  console.log(`${failed} of ${times.length} debits failed, beside ${Math.round(credits / ((Date.now() - start) / 1000))} credits a second. Milliseconds: ${times}`);
  return failed > 0;
});
