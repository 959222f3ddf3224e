// A check that passed: names, roles and keys change across a paused bucket, a new leader, a rebuild and a kill of everything. Every copy must agree.
const {main, sleep} = require('../lib'), {small, until, status, kill, rebuild, endpointOf, need} = require('./recovery-support');
const SHOWN = ['SHOW ROLES', 'SHOW PRIVILEGES', 'SHOW CONSTRAINTS YIELD name, labelsOrTypes, properties', 'SHOW INDEXES YIELD name, labelsOrTypes, properties'];

main(async () => {
  const c = small('a', 0, ['--storage', 4], 4);
  let n = 0, wrong = false;
  const churn = async count => {
    for (const end = n + count; n < end; n++) {
      await c.must(`CREATE ROLE r${n * 7 % 1000} IF NOT EXISTS`);
      await c.must(`GRANT READ {p${n}} ON GRAPH * NODES L${n % 9} TO r${n * 7 % 1000}`);
      await c.must(`CREATE (:L${n} {p${n}: 1})`);
      if (n % 4 === 3) await c.must(`DROP ROLE r${(n - 2) * 7 % 1000} IF EXISTS`);
      if (n % 10 === 0) await c.must(`CREATE CONSTRAINT k${n} IF NOT EXISTS FOR (k:K${n}) REQUIRE k.id IS KEY`);
    }
  };
  const seen = async of => { const all = []; for (const text of SHOWN) all.push((await of.must(text)).map(row => JSON.stringify(row)).sort()); return JSON.stringify(all); };
  const compare = (what, a, b) => { console.log(what, a === b ? 'same' : 'DIFFERENT', a.length, b.length); wrong ||= a !== b; };
  await churn(40);
  await c.must("CALL keystone.checkpoint('one')");
  await churn(20);
  const {processes} = await status(c), bucket = processes.find(p => p.role === 'blob');
  process.kill(bucket.pid, 'SIGSTOP');
  await churn(20);
  const before = await seen(c);
  await kill(processes.filter(p => p.role === 'storage').slice(0, 3), true);
  await kill([bucket]);
  await rebuild(c);
  await until('it answers', async () => !(await c.run('CALL db.awaitIndexes()')).error);
  compare('after the rebuild', before, await seen(c));
  await churn(20);
  const last = await seen(c);
  await kill((await status(c)).processes.filter(p => p.running));
  need('up', c.up());
  compare('after a kill of everything', last, await seen(c));
  await churn(10);
  await sleep(4000);
  const b = small('b', 20, [], 4);
  need('restore', b.cli(['restore', '--to-time', 'latest', '--source-endpoint', endpointOf(c)]));
  compare('restored', await seen(c), await seen(b));
  return wrong;
});
