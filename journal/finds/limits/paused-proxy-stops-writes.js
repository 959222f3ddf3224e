// Two proxies serve writers of large rows. One is paused. The other's writers, of large rows and of small ones, should go on.
// CONTROL=1 kills the proxy, and does not pause it.
const {main, cluster, run, int, sleep} = require('../lib'), {proxy, pids, killAll, tell} = require('./support');
const BYTES = Number(process.env.BYTES || 6e6), PAUSE_MS = Number(process.env.PAUSE_MS || 12000);

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 8, '--proxies', 2, '--proxy-threads', 8, '--storage-threads', 2]);
  const pid = pids(c), other = proxy(c, 'proxy-1');
  await c.must('CREATE CONSTRAINT FOR (d:Doc) REQUIRE d.id IS UNIQUE');
  let id = 0, stop = false;
  const write = (driver, bytes) => run(driver, "CREATE (:Doc {id: $id, body: reduce(s = $s, i IN range(1, $n) | s + s)})", {id: int(id++), s: 'x'.repeat(Math.ceil(bytes / 1024)), n: int(bytes > 1024 ? 10 : 1)});
  const writeFor = async (ms, bytes) => {
    const start = Date.now(), results = [];
    while (Date.now() - start < ms) { results.push(await write(other, bytes)); await sleep(bytes > 1024 ? 500 : 20); }
    return results;
  };
  await Promise.all([writeFor(2000, 10), writeFor(2000, BYTES), write(c.driver, BYTES)]);
  const load = [];
  Array.from({length: 24}, async () => { while (!stop) { load.push(await write(c.driver, BYTES)); if (load.at(-1).error) await sleep(100); } });
  await sleep(Number(process.env.LOAD_MS || 1500));
  process.kill(pid['proxy-0'], process.env.CONTROL ? 'SIGKILL' : 'SIGSTOP');
  stop = true;
  tell('load', load);
  const [small, large] = await Promise.all([writeFor(PAUSE_MS, 10), writeFor(PAUSE_MS, BYTES)]);
  const seen = [tell('small writes', small), tell('large writes', large)];
  killAll(pid);
  return seen.some(({errors, longest}) => errors > 0 || longest > 2500);
});
