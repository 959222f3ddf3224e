// A limited user that may write no edge looks for an edge by a unique property, finds none, and is then refused exactly if an edge that is
// hidden from it got that value meanwhile. With one open transaction for each guess it learns the value. Promises: SEC6, RGT6; bug D1.
// CONTROL=1 leaves the constraint out.
const {main, must} = require('../lib'), {secured, control} = require('./support');
const metadata = {isolation: 'serializable'};

main(async () => {
  const {root, admin, user} = await secured();
  if (!control) await root('CREATE CONSTRAINT FOR ()-[p:PAID]-() REQUIRE p.ref IS UNIQUE');
  await root("CREATE (:Person)-[:PAID {ref: -1}]->(:Person:Sealed), (:Note {by: 0})");
  const base = ['GRANT MATCH {*} ON GRAPH *', 'GRANT MERGE {*} ON GRAPH * NODES Note'];
  const users = {
    'its end is hidden': await user('ana', [...base, 'DENY TRAVERSE ON GRAPH * NODES Sealed']),
    'its type is hidden': await user('bob', [...base, 'DENY TRAVERSE ON GRAPH * RELATIONSHIPS PAID']),
    'the property is hidden': await user('cat', [...base, 'DENY READ {ref} ON GRAPH * RELATIONSHIPS PAID'])};
  let learnt = 0, from = 0;
  for (const [how, driver] of Object.entries(users)) {
    for (let round = 0; round < 3; round++, from += 8) {
      const open = [], refused = [], ref = from + (round * 3 + 1);
      for (let guess = from; guess < from + 8; guess++) {
        const transaction = driver.session().beginTransaction({metadata});
        // The clock's reading keeps the proxy from replaying it unseen.
        await transaction.run('OPTIONAL MATCH ()-[p:PAID {ref: toInteger($guess)}]->() RETURN count(p), datetime.realtime()', {guess});
        open.push([guess, transaction]);
      }
      await must(admin, 'CREATE (:Person:Sealed)-[:PAID {ref: toInteger($ref)}]->(:Person:Sealed)', {ref}, {metadata});
      for (const [guess, transaction] of open) await transaction.run('CREATE (:Note {by: 1})').then(() => transaction.commit()).catch(() => refused.push(guess));
      console.log(`${how}: the edge has ${ref}; refused: ${JSON.stringify(refused)}`);
      if (refused.length === 1 && refused[0] === ref) learnt++;
    }
  }
  return learnt > 1;
});
