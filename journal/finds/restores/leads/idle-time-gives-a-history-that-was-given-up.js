// A lead: this has not shown the bug. The comment below says what it looks for.
// A cluster's disks are put back to a snapshot from a few seconds before, and it keeps its bucket. It is then idle for a while, and later goes on.
// A restore to a time in that idle spell exits 0 with the writes that were given up, which the cluster did not have then. A refusal passes.
// CONTROL=1 writes once before that time.
const fs = require('fs'), cp = require('child_process'), path = require('path'), {main, cluster, sleep, scratch, port} = require('../../lib');
const CONTENTS = 'MATCH (n) RETURN labels(n)[0] AS label, count(*) ORDER BY label', FLAGS = ['--memory', '128m', '--partitions', 4];

main(async () => {
  const a = cluster(FLAGS, {name: 'a'}), snapshot = path.join(scratch, 'snapshot');
  const write = async (label, count) => { for (let i = 0; i < count; i++) await a.must(`CREATE (:${label})`); await sleep(2000); };
  const start = async () => { if (a.up().code !== 0) throw new Error('up failed'); while ((await a.run('RETURN 1')).error) await sleep(200); };
  await write('Account', 5);
  const blob = JSON.parse(fs.readFileSync(path.join(a.dir, 'cluster.json'))).members.find(m => m.role === 'blob');
  const disks = a.status().processes.filter(p => p.dataDir && p.name !== blob.name).map(p => p.dataDir);
  a.down();
  fs.mkdirSync(snapshot);
  disks.forEach((dir, i) => cp.execFileSync('cp', ['-a', dir, path.join(snapshot, String(i))]));
  await start();
  await write('Mistake', 20);
  a.down();
  disks.forEach((dir, i) => { fs.rmSync(dir, {recursive: true}); fs.renameSync(path.join(snapshot, String(i)), dir); });
  await start();
  if (process.env.CONTROL) await write('Payment', 1);
  await sleep(3000);
  const then = JSON.stringify(await a.must(CONTENTS)), time = new Date().toISOString();
  await sleep(1000);
  await write('Payment', 200);

  const b = cluster(FLAGS, {name: 'b', at: port + 30});
  const r = b.cli(['restore', '--to-time', time, '--source-endpoint', 'keystone://127.0.0.1:' + blob.ports[0]]);
  if (r.code !== 0) {
    console.log(r.err.trim().split('\n').pop());
    if (!/does not show/.test(r.err)) throw new Error('the restore failed');
    return false;
  }
  const restored = JSON.stringify(await b.must(CONTENTS));
  console.log(`the cluster at ${time}: ${then}\nrestored to that time: ${restored}`);
  return restored !== then;
});
