// Times a constraint's build and a cold scan beside a steady read load, on a cold cluster whose bucket has latency, and checks their answers.
const {cluster, main, sleep, scratch, int, launcher} = require('../lib');
const fs = require('fs'), crypto = require('crypto'), cp = require('child_process');
const N = Number(process.env.N || 400000);
main(async () => {
  const c = cluster(['--memory', '16m', '--partitions', 8, '--disk-cache', 0]);
  const file = fs.openSync(`${scratch}/a.csv`, 'w');
  fs.writeSync(file, 'id,number,notes\n');
  for (let from = 0; from < N; from += 10000) fs.writeSync(file, Array.from({length: 10000}, (_, i) => `${from + i},${from + i},x${crypto.randomBytes(100).toString('hex')}\n`).join(''));
  await c.must('CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE');
  const loaded = c.cli(['import', '--nodes', `Account=${scratch}/a.csv`]);
  if (loaded.code) throw new Error(loaded.err);
  const bucket = c.status().processes.find(p => p.role === 'blob').address;
  const faults = q => fetch(`http://${bucket}/_faults?${q}`, {method: 'PUT'});
  let stop = false, reads = 0, errors = {}, wrong = 0;
  const load = Array.from({length: 12}, async (_, n) => {
    while (!stop) {
      const id = Math.floor(Math.random() * (n ? 50 : N)), r = await c.run('MATCH (a:Account {id: $id}) RETURN a.number', {id: int(id)});
      reads++;
      if (r.error) errors[r.error] = (errors[r.error] || 0) + 1; else if (r.rows[0]?.[0] !== id) wrong++;
      await sleep(2);
    }
  });
  await sleep(3000);
  await faults(process.env.FAULTS || 'medianLatencyMillis=40&p99LatencyMillis=200&errorRate=0.05');
  const timed = async (name, text) => { const r = await c.run(text, {}, {limitMs: 50000}); console.log(name, r.ms, r.error || JSON.stringify(r.rows)); return r.error; };
  const failed = await Promise.all([
    timed('scan', 'MATCH (a:Account) RETURN count(a), sum(size(a.notes))'),
    timed('build', 'CREATE CONSTRAINT FOR (a:Account) REQUIRE a.number IS UNIQUE')]);
  stop = true;
  await Promise.all(load);
  await faults('medianLatencyMillis=0&p99LatencyMillis=0&errorRate=0');
  console.log({reads, wrong, errors});
  return wrong > 0 || failed.some(Boolean);
});
