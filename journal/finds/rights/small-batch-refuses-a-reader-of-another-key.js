// A serializable transaction reads one account by its key. Another creates 200 other accounts, of six properties, and the first is refused.
// No user is limited. A write now lists two keys for each value, so it passes 2,048 keys, and meets every read in its label, at about half
// the size that it did in release 0.4.0. Promise: SER9 (only a change that balances.md's table lists). CONTROL=1 creates 100.
const {main, cluster} = require('../lib');
const metadata = {isolation: 'serializable'}, size = process.env.CONTROL ? 100 : 200;

main(async () => {
  const c = cluster();
  await c.must('CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY');
  await c.must('CREATE (:Account {id: 0, a: 0, b: 0, c: 0, d: 0, e: 0}), (:Note)');
  let refused = 0;
  for (const from of [1000, 2000, 3000]) {
    const open = c.driver.session().beginTransaction({metadata});
    // The clock's reading keeps the proxy from replaying it unseen.
    await open.run('MATCH (a:Account {id: 0}) RETURN a.a, datetime.realtime()');
    await c.must(`UNWIND range(${from + 1}, ${from + size}) AS i CREATE (:Account {id: i, a: i, b: i, c: i, d: i, e: i})`, {}, {metadata});
    console.log(await open.run('CREATE (:Note)').then(() => open.commit()).then(() => 'committed', e => (refused++, e.code)));
  }
  return refused > 0;
});
