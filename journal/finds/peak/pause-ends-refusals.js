// A proxy that is full refuses the excess within a fraction of a second. After it has stood still for a second, it refuses nothing for a long time but
// still serves the newest first, so the statements at the bottom of its queue hang for 20 s and then fail (AVL1, AVL14, docs/failures.md).
// CONTROL=1 leaves the pause out.
const {cluster, main, sleep, connect, run, int} = require('../lib');
const env = (name, usual) => Number(process.env[name] || usual);
const CLIENTS = env('CLIENTS', 600), WORK = env('WORK', 100000), PAUSE_MS = env('PAUSE_MS', 1000), WATCH_S = env('WATCH_S', 24);

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 8, '--proxy-threads', 1]);
  await c.must('CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE');
  await c.must('UNWIND range(0, 999) AS i CREATE (:A {id: i, n: i})');
  const proxy = c.status().processes.find(p => p.role === 'proxy').pid;
  const driver = connect(c.uri, undefined, {maxConnectionPoolSize: CLIENTS, connectionTimeout: 60000});
  const text = 'MATCH (a:A {id: $id}) UNWIND range(1, $work) AS x WITH sum(x * a.n % 7) % 1000 AS s MATCH (b:A {id: s}) RETURN b.n';
  const record = [];
  let stop = false;
  const client = async () => {
    while (!stop) {
      const r = await run(driver, text, {id: int(Math.floor(Math.random() * 1000)), work: int(WORK)});
      record.push({...r, end: Date.now()});
      if (r.error) await sleep(200);
    }
  };
  const clients = [];
  for (let i = 0; i < CLIENTS; i++) { clients.push(client()); await sleep(i < 8 ? 500 : 10); }
  await sleep(14000);
  // It matters where in a turn the pause falls, so it is repeated until refusals stop.
  let healed = Date.now();
  for (let pauses = 1; !process.env.CONTROL && pauses <= env('PAUSES', 18); pauses++) {
    process.kill(proxy, 'SIGSTOP');
    await sleep(PAUSE_MS);
    process.kill(proxy, 'SIGCONT');
    healed = Date.now();
    await sleep(3000);
    const refused = record.filter(r => r.error && r.end > healed + 2000).length;
    console.log(`pause ${pauses}: ${refused} refused 2 to 3 s later`);
    if (refused === 0) break;
  }
  await sleep(WATCH_S * 1000);
  stop = true;
  await Promise.all(clients);

  console.log('second  answered  failed  slowest ms');
  for (let s = -12; s < WATCH_S + 8; s += 2) {
    const rs = record.filter(r => r.end >= healed + s * 1000 && r.end < healed + (s + 2) * 1000), failed = rs.filter(r => r.error).length;
    console.log([s, rs.length - failed, failed, rs.reduce((most, r) => Math.max(most, r.ms), 0)].map(n => String(n).padStart(7)).join(' '));
  }
  const hung = record.filter(r => r.ms > 10000);
  console.log(`${hung.length} statements waited over 10 s`, [...new Set(hung.map(r => r.error || 'answered'))]);
  return hung.length > 0;
});
