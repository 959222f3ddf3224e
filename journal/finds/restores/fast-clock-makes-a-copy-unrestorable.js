// On release 0.4.0, the leader's clock is an hour fast when a scheduled checkpoint is taken, and is then set right. A follower copies that checkpoint and
// every later write. The new build refuses to restore the copy, since it takes it for a mix of two histories. Release 0.4.0 restores it whole.
// CONTROL=1 leaves the clock alone. It needs PREVIOUS_KEYSTONE (0.4.0) and libfaketime (the faketime command, or LIBFAKETIME).
const cp = require('child_process'), path = require('path'), {must, sleep, launcher, cluster, port} = require('../lib');
const {site, main, until, previous} = require('./site');

main(async () => {
  const library = process.env.LIBFAKETIME || cp.execFileSync('faketime', ['-m', '-f', '+0', 'sh', '-c', 'echo $LD_PRELOAD'], {encoding: 'utf8'}).trim(), old = previous();
  const s = await site({build: old, storageFlags: ['--history', '0s']}).up(), driver = s.driver(), vault = 'keystone://' + s.at(50);
  s.spawn('vault', old, ['blob', '--dir', path.join(s.root, 'vault'), '--listen', s.at(50)]);
  await must(driver, 'CREATE (:Order {n: 0})');
  if (!process.env.CONTROL) s.envOf.member0 = {LD_PRELOAD: library, FAKETIME: '+1h', FAKETIME_DONT_FAKE_MONOTONIC: '1', FAKETIME_FORCE_MONOTONIC_FIX: '0'};
  await s.restart('member0', old);
  await until('member0 to lead', async () => {
    const leader = await s.leader();
    if (leader && leader !== 'member0') await s.restart(leader, old);
    return leader === 'member0';
  }, 120);
  await s.must(['admin', 'settings', '--history', '1d'], old);
  await until('a checkpoint', async () => /ready/i.test(JSON.stringify(await must(driver, 'CALL keystone.checkpoints()'))));
  s.envOf.member0 = {};
  await s.restart('member0', old);

  s.spawn('follower', old, ['follow', '--directory', s.members, ...s.bucket, '--to-endpoint', vault, '--to-bucket', 'copy']);
  for (let n = 1; n < 10; n++, await sleep(500)) await must(driver, 'CREATE (:Order {n: $n})', {n});
  await until('the copy', async () => JSON.parse((await s.cli(['status', '--json'], old)).out).cluster.followers.some(f => f.restorable && !f.lagMillis));
  for (const who of ['follower', ...['proxy', 'node', 'member', 'blob'].flatMap(s.names)]) await s.stop(who, 'SIGKILL');

  const counts = [];
  for (const [name, command] of [['0.4.0', old], ['new', launcher]]) {
    const c = cluster(['--memory', '128m', '--partitions', 8], {name, at: port + 100 + 50 * counts.length, command});
    const r = c.cli(['restore', '--to-time', 'latest', '--source-endpoint', vault, '--source-bucket', 'copy']);
    counts.push(r.code === 0 ? (await c.must('MATCH (o:Order) RETURN count(o)'))[0][0] : 0);
    console.log(`${name}: exit ${r.code}, ${counts.at(-1)} of 10 orders. ${r.code ? r.err.trim().split('\n').pop() : ''}`);
    c.down();
  }
  if (counts[0] !== 10) throw new Error('release 0.4.0 did not restore it either');
  return counts[1] !== 10;
});
