// Companies have text ids, and the second label Entity. Accounts are then imported with that second label too, from a file of integer ids. The import exits 0,
// and stores their keys as text, so no lookup by the number finds one, and a MERGE makes each again. Release 0.4.0 stored integers.
// CONTROL=1 gives the companies no second label.
const fs = require('fs'), path = require('path'), {main, cluster, scratch} = require('../lib');

main(async () => {
  const c = cluster(), file = path.join(scratch, 'accounts.csv');
  await c.must('CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY');
  await c.must(`CREATE (:Company${process.env.CONTROL ? '' : ':Entity'} {id: 'DE-1'})`);
  fs.writeFileSync(file, 'id,name\n1,Ann\n2,Bob\n');
  const r = c.cli(['import', '--nodes', 'Account:Entity=' + file]);
  console.log(`exit ${r.code}: ${r.err.split('\n').filter(line => /Types|keystone:/.test(line))}`);
  if (r.code !== 0) {
    if (!/--type id=long/.test(r.err) || c.cli(['import', '--nodes', 'Account:Entity=' + file, '--type', 'id=long']).code !== 0) throw new Error(r.err);
  }
  await c.must('UNWIND [1, 2] AS id MERGE (:Account {id: id})');
  const keys = (await c.must('MATCH (a:Account) RETURN a.id')).flat();
  console.log('after a MERGE of the same ids, the keys are', keys);
  return keys.length !== 2;
});
