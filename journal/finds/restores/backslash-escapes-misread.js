// --backslash-escapes does not reach a file's first line, so Spark's files without a header are refused if their first row has a quote in a cell.
// With --no-quotes as well, the import exits 0 and stores "a""b" for "a\"b". CONTROL=1 moves that row down, and leaves out the escapes from the second import.
const fs = require('fs'), path = require('path'), {main, cluster, scratch} = require('../lib');

main(async () => {
  const c = cluster(), file = (name, text) => (fs.writeFileSync(path.join(scratch, name), text), path.join(scratch, name));
  const rows = ['1,"a\\"b"', '2,plain'], header = file('header.csv', 'id,text\n');
  if (process.env.CONTROL) rows.reverse();
  const part = file('part-0.csv', rows.join('\n') + '\n'), textOf = async label => (await c.must(`MATCH (n:${label} {id: 1}) RETURN n.text`))[0]?.[0];
  const first = c.cli(['import', '--nodes', `A=${header},${part}`, '--backslash-escapes']);
  console.log(`without a header: exit ${first.code}, text ${await textOf('A')}`);
  const second = c.cli(['import', '--nodes', `B=${header},${part}`, '--no-quotes', ...process.env.CONTROL ? [] : ['--backslash-escapes']]);
  console.log(`with --no-quotes: exit ${second.code}, text ${await textOf('B')}`);
  return await textOf('A') !== 'a"b' || (second.code === 0 && await textOf('B') !== '"a\\"b"');
});
