// While the bucket hangs, what the nodes have cached on disk must still be read. Flushes that wait for the bucket hold their memory meanwhile.
// Promise AVL9. It shows only if every replica's node has a flush stuck, so one pass proves nothing. OUTAGE_S=70 watches for longer.
// CONTROL=1 writes nothing during the outage.
const {main, cluster, int, sleep} = require('../lib'), {pids, killAll, tell} = require('./support');
const BYTES = Number(process.env.BYTES || 16.5e6), ROWS = Number(process.env.ROWS || 6), crypto = require('crypto');

main(async () => {
  const c = cluster(['--memory', process.env.MEMORY || '64m', '--partitions', 3, '--proxy-threads', 2, '--storage-threads', 2],
    {env: process.env.HEAP === 'usual' ? {} : {KEYSTONE_JAVA_OPTIONS: `-Xms64m -Xmx${process.env.HEAP || '580m'}`}});
  const pid = pids(c), body = crypto.randomBytes(BYTES * 3 / 4).toString('base64');
  if (process.env.FEED) await c.must("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'DIFF'");
  await c.must('CREATE CONSTRAINT FOR (d:Doc) REQUIRE d.id IS UNIQUE');
  for (let id = 0; id < ROWS; id++) await c.must('CREATE (:Doc {id: $id, body: $body})', {id: int(id), body});
  await c.must("CALL keystone.checkpoint('flushed')", {}, {limitMs: 100000});
  const readAll = async () => {
    const results = [];
    for (let id = 0; id < ROWS; id++) results.push(await c.run('MATCH (d:Doc {id: $id}) RETURN size(d.body)', {id: int(id)}, {limitMs: 2500}));
    return results;
  };
  await sleep(3000);
  for (let i = 0; i < 2; i++) tell('reads before', await readAll());
  process.kill(pid['blob-0'], process.env.SIGNAL || 'SIGSTOP');
  const start = Date.now();
  tell('reads early in the outage', await readAll());
  const writes = [];
  for (let id = 0; id < 9 && !process.env.CONTROL; id++) writes.push(await c.run('CREATE (:Other {body: $body})', {body}, {limitMs: 3000}));
  tell('writes', writes);
  await sleep(2000);
  let errors = 0;
  do errors += tell(`reads from ${Math.round((Date.now() - start) / 1000)} s`, await readAll()).errors;
  while (errors > 0 && Date.now() - start < 1000 * Number(process.env.OUTAGE_S || 0) && !await sleep(1000));
  killAll(pid);
  return errors > 0;
});
