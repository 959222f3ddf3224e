// A pooled client sends at a steady rate that the cluster can serve. The proxy stands still for 4 s. While it works the backlog off it refuses
// nothing, but serves the newest first, so statements that it already has wait for the whole recovery (AVL1). CONTROL=1 leaves the pause out.
const {cluster, main, sleep, connect, run, int} = require('../lib');
const env = (name, usual) => Number(process.env[name] || usual);
const POOL = env('POOL', 400), WORK = env('WORK', 100000), LOAD = env('LOAD', 0.8), WATCH_S = env('WATCH_S', 28);

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 8, '--proxy-threads', 1]);
  await c.must('CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE');
  await c.must('UNWIND range(0, 999) AS i CREATE (:A {id: i, n: i})');
  const proxy = c.status().processes.find(p => p.role === 'proxy').pid;
  const driver = connect(c.uri, undefined, {maxConnectionPoolSize: POOL, connectionTimeout: 60000});
  const text = 'MATCH (a:A {id: $id}) UNWIND range(1, $work) AS x WITH sum(x * a.n % 7) % 1000 AS s MATCH (b:A {id: s}) RETURN b.n';
  const one = () => run(driver, text, {id: int(Math.floor(Math.random() * 1000)), work: int(WORK)});
  const closedLoop = async ms => {
    let done = 0;
    const until = Date.now() + ms;
    await Promise.all(Array.from({length: 30}, async () => { while (Date.now() < until) { await one(); done++; } }));
    return done * 1000 / ms;
  };
  await Promise.all(Array.from({length: POOL}, () => run(driver, 'RETURN 1')));
  await closedLoop(8000);
  const rate = LOAD * await closedLoop(4000);
  console.log(`sending ${Math.round(rate)} a second`);

  // A statement's time counts from when it has a connection.
  const record = [], start = Date.now();
  let sent = 0, out = 0, stop = false;
  const due = () => Math.floor((Date.now() - start) * rate / 1000) - sent;
  const pump = () => {
    for (; !stop && out < POOL && due() > 0; sent++, out++) one().then(r => { record.push({...r, end: Date.now(), behind: due()}); out--; pump(); });
  };
  setInterval(pump, 2);
  await sleep(5000);
  if (!process.env.CONTROL) {
    process.kill(proxy, 'SIGSTOP');
    await sleep(4000);
    process.kill(proxy, 'SIGCONT');
  }
  const healed = Date.now();
  await sleep(WATCH_S * 1000);
  stop = true;
  while (out > 0) await sleep(100);

  console.log('second  answered  failed  slowest ms  waiting in the client');
  for (let s = -8; s < WATCH_S + 2; s += 2) {
    const rs = record.filter(r => r.end >= healed + s * 1000 && r.end < healed + (s + 2) * 1000), failed = rs.filter(r => r.error).length;
    console.log([s, rs.length - failed, failed, rs.reduce((most, r) => Math.max(most, r.ms), 0), rs.at(-1)?.behind ?? '-'].map(n => String(n).padStart(7)).join(' '));
  }
  const hung = record.filter(r => r.ms > 10000);
  console.log(`${hung.length} statements waited over 10 s`, [...new Set(hung.map(r => r.error || 'answered'))]);
  return hung.length > 0;
});
