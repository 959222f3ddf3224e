// A limited user's serializable statement tests whether a busy merchant has any payment, which stays true, while snapshot writers add
// payments. The recheck compares the whole list at two versions, so it loses until it gives up. Release 0.4.0 commits it at once.
// Promise: SER9. CONTROL=1 hides nothing from the user.
const {main, run} = require('../lib'), {secured, control} = require('./support');

main(async () => {
  const {root, admin, user} = await secured();
  await root('CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY');
  await root('CREATE (:Account {id: 1}), (:Account:Sealed {id: 2}), (:Note)');
  await root('MATCH (h:Account {id: 1}) UNWIND range(1, 10000) AS i CREATE (h)<-[:PAID]-(:Card)');
  const ana = await user('ana', ['GRANT MATCH {*} ON GRAPH *', 'GRANT WRITE ON GRAPH *', ...control ? [] : ['DENY TRAVERSE ON GRAPH * NODES Sealed']]);
  const note = () => run(ana, 'MATCH (h:Account {id: 1}) WHERE EXISTS { (h)<-[:PAID]-() } CREATE (:Note)', {}, {metadata: {isolation: 'serializable'}});
  let busy = true, made = 0, failed = 0;
  const payers = Array.from({length: 6}, async () => {
    while (busy) { await run(admin, 'MATCH (h:Account {id: 1}) CREATE (h)<-[:PAID]-(:Card)'); made++; }
  });
  while (made < 300) await new Promise(done => setTimeout(done, 100));
  for (let i = 0, start = Date.now(); i < 5 && Date.now() - start < 30000; i++) {
    const r = await note();
    console.log(`${r.ms} ms, after ${made} payments: ${r.error || 'committed'}`);
    if (r.error || r.ms > 5000) failed++;
  }
  busy = false;
  await Promise.all(payers);
  return failed > 0;
});
