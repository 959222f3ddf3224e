// A limited user merges a vertex by a property that is neither a key nor unique. It is refused exactly if another user has meanwhile merged
// a hidden vertex with that value. It needs no commit, and either isolation does. Promises: SEC6, RGT6; bug D1.
// CONTROL=1 has the other user write CREATE for MERGE.
const {main, must} = require('../lib'), {secured, control} = require('./support');

main(async () => {
  const {root, admin, user} = await secured();
  await root("CREATE (:Patient {diagnosis: 'none'}), (:Patient:Sealed {diagnosis: 'none'})");
  const ana = await user('ana', ['GRANT MATCH {*} ON GRAPH *', 'DENY TRAVERSE ON GRAPH * NODES Sealed', 'GRANT MERGE {*} ON GRAPH * NODES Patient']);
  let learnt = 0, from = 0;
  for (const isolation of ['serializable', 'snapshot']) for (const pattern of ['MERGE (p:Patient:Sealed {diagnosis: $d})', 'MERGE (p:Patient {diagnosis: $d}) SET p:Sealed']) {
    for (let round = 0; round < 2; round++, from += 8) {
      const open = [], refused = [], d = 'code' + (from + round * 3 + 1), metadata = {isolation};
      for (let i = from; i < from + 8; i++) {
        const transaction = ana.session().beginTransaction({metadata});
        // The clock's reading keeps the proxy from replaying it unseen.
        await transaction.run('MATCH (p:Patient) RETURN count(p), datetime.realtime()');
        open.push(['code' + i, transaction]);
      }
      await must(admin, control ? pattern.replace('MERGE', 'CREATE') : pattern, {d}, {metadata});
      for (const [guess, transaction] of open) {
        await transaction.run('MERGE (p:Patient {diagnosis: $guess}) WITH p CALL apoc.lock.nodes([p]) RETURN 1', {guess})
            .then(() => transaction.rollback()).catch(e => refused.push(/Transient/.test(e.code) ? guess : e.code));
      }
      console.log(`${isolation}, ${pattern}: it has ${d}; refused: ${JSON.stringify(refused)}`);
      if (refused.length === 1 && refused[0] === d) learnt++;
    }
  }
  return learnt > 1;
});
