// Two clusters get the same schema statement. In the first, one write releases the key. Its export is then refused by the second, which is
// empty, and the advice to rename a column cannot be followed. CONTROL=1 leaves that write out.
const lib = require('../lib');
const {small, show, need} = require('./support');

lib.main(async () => {
  const schema = 'CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE', copy = lib.scratch + '/copy', a = small('a', 0);
  await a.must(schema);
  await a.must('CREATE (:Person {id: 1})-[:KNOWS]->(:Person {id: 2})');
  if (!process.env.CONTROL) await a.must('MATCH (p:Person {id: 1}) SET p.id = 3');
  need('export', a.cli(['export', '--to', copy]));
  a.down();

  const b = small('b', 1);
  await b.must(schema);
  if (show('import', b.cli(['import', '--from', copy])).code === 0) return false;
  show('with the advice', b.cli(['import', '--from', copy, '--rename', '1=id']));
  show('without the schema', b.cli(['import', '--from', copy, '--skip-schema']));
  console.log('stored:', JSON.stringify(await b.must('MATCH (p:Person) RETURN p.id')));
  return true;
});
