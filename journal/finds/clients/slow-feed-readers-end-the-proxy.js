// With the feed on, a vertex with a large value is updated a few times. Consumers then read the ids of those events, and are slow to ask for
// more. Each keeps whole events that nothing charges, so none is refused, and the proxy ends with an OutOfMemoryError.
// CONTROL=1 has as many consumers read to the end at once.
const {cluster, main, connect, sleep, int} = require('../lib'), fs = require('fs'), path = require('path');
const READERS = Number(process.env.READERS || 150), MB = Number(process.env.MB || 8);

main(async () => {
  const c = cluster(['--memory', '400m', '--partitions', 2]);
  await c.must("CREATE (:Doc {seen: 0, body: $body})", {body: 'x'.repeat(MB << 20)});
  await c.must("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
  const [[cursor]] = await c.must('CALL db.cdc.current()');
  for (let i = 0; i < 4; i++) await c.must('MATCH (d:Doc) SET d.seen = d.seen + 1');
  const TEXT = 'CALL db.cdc.query($cursor) YIELD id RETURN id';
  if ((await c.must(TEXT, {cursor})).length !== 4) throw new Error('expected four events');

  const driver = connect(c.uri, undefined, {maxConnectionPoolSize: READERS}), outcomes = {}, open = [];
  let lost = false;
  for (let i = 0; i < READERS && !lost; i++) {
    let outcome;
    if (process.env.CONTROL) {
      outcome = await driver.session().run(TEXT, {cursor}).then(() => 'done', e => e.code);
    } else {
      const rows = driver.session({fetchSize: 1}).run(TEXT, {cursor})[Symbol.asyncIterator]();
      outcome = await rows.next().then(() => 'reading', e => e.code);
      open.push(rows);
    }
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
    lost = !/^(reading|done|Neo\.)/.test(outcome);
  }
  await sleep(lost ? 5000 : 0);
  const dead = c.dead().filter(name => fs.readFileSync(path.join(c.dir, 'logs', `${name}.log`), 'utf8').includes('OutOfMemoryError'));
  console.log(JSON.stringify(outcomes), 'out of memory:', dead.join(', ') || 'none');
  if (lost && !dead.length) throw new Error('a connection was lost for another reason');
  return dead.length > 0;
});
