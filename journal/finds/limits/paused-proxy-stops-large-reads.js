// Two proxies serve readers of large rows. One is paused. The other's readers should go on, since no node and no member has a fault.
// CONTROL=1 kills the proxy, and does not pause it.
const {main, cluster, run, int, sleep} = require('../lib'), {proxy, pids, killAll, tell} = require('./support');
const BYTES = Number(process.env.BYTES || 4e6), PAUSE_MS = Number(process.env.PAUSE_MS || 12000);

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 8, '--proxies', 2, '--proxy-threads', 4, '--storage-threads', 2]);
  const pid = pids(c), other = proxy(c, 'proxy-1');
  await c.must('CREATE CONSTRAINT FOR (d:Doc) REQUIRE d.id IS UNIQUE');
  for (let id = 0; id < 6; id++) await c.must('CREATE (:Doc {id: $id, body: $body})', {id: int(id), body: 'x'.repeat(BYTES)});
  const read = (driver, i) => run(driver, 'MATCH (d:Doc {id: $id}) RETURN size(d.body)', {id: int(i % 6)});
  const readFor = async ms => {
    const start = Date.now(), results = [];
    for (let i = 0; Date.now() - start < ms; i++) results.push(await read(other, i));
    return results;
  };
  await readFor(1000);
  let stop = false;
  Array.from({length: 90}, async (_, i) => { while (!stop) if ((await read(c.driver, i)).error) await sleep(100); });
  tell('reads beside the load', await readFor(4000));
  process.kill(pid['proxy-0'], process.env.CONTROL ? 'SIGKILL' : 'SIGSTOP');
  stop = true;
  const {longest, errors} = tell('reads after the fault', await readFor(PAUSE_MS));
  killAll(pid);
  return errors > 0 || longest > 2500;
});
