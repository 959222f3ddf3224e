// Two serializable transactions each see two doctors on call, and take one off. Both commit, if the first one's user is given or denied
// an unrelated edge type while it is open. Promise: SER1. Release 0.4.0 refuses one.
// CONTROL=1 leaves the user's rights as they are.
const {main, sleep} = require('../lib'), {secured, control} = require('./support');
const metadata = {isolation: 'serializable'}, COUNT = 'MATCH (d:Doctor {onCall: true}) RETURN count(d)';
const HOP = 'MATCH (:Ward {id: 1})-[:HAS]->(b:Bed) RETURN count(b)';

main(async () => {
  const {root, admin, user} = await secured();
  await root('CREATE CONSTRAINT FOR (d:Doctor) REQUIRE d.id IS KEY');
  await root('CREATE CONSTRAINT FOR (w:Ward) REQUIRE w.id IS KEY');
  await root('CREATE (:Doctor {id: 1, onCall: true}), (:Doctor {id: 2, onCall: true}), (:Ward {id: 1})-[:HAS]->(:Bed), (:Firm)-[:OWES]->(:Firm)');
  const ana = await user('ana', ['GRANT MATCH {*} ON GRAPH *', 'GRANT WRITE ON GRAPH *']);
  const DENY = 'DENY TRAVERSE ON GRAPH * RELATIONSHIPS OWES';
  const set = async limited => { await root(limited ? `${DENY} TO ana` : `REVOKE ${DENY} FROM ana`); await sleep(400); };
  let skews = 0;
  for (const limitedAtFirst of [true, false, true, false, true, false]) {
    await root('MATCH (d:Doctor) SET d.onCall = true');
    await set(limitedAtFirst);
    const one = ana.session().beginTransaction({metadata}), two = admin.session().beginTransaction({metadata});
    const ask = async (transaction, text) => (await transaction.run(text)).records[0].get(0);
    const first = await ask(one, limitedAtFirst ? HOP : COUNT);
    if (!control) await set(!limitedAtFirst);
    const second = await ask(one, limitedAtFirst ? COUNT : HOP), seen = [limitedAtFirst ? second : first, await ask(two, COUNT)];
    const end = (transaction, id) => transaction.run(`MATCH (d:Doctor {id: ${id}}) SET d.onCall = false`).then(() => transaction.commit()).then(() => 'committed', e => e.code);
    const outcomes = [await end(two, 2), await end(one, 1)], [[left]] = await root(COUNT);
    console.log(`${limitedAtFirst ? 'a denial is revoked' : 'a denial is added'}: they saw ${seen}; ${outcomes.join(', ')}; ${left} on call`);
    if (left === 0) skews++;
  }
  return skews > 0;
});
