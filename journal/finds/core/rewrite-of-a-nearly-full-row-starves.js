// A value that nearly fills its row cannot be replaced, by one of the same size, while OTHER vertices of its partition are written.
// It is refused after 20 s, for a lack of room that there is not (ST8, LIM1, AVL1). CONTROL=1 has a value of 12 MB, and not 16.75.
const {cluster, main, int, sleep, connect, run} = require('../lib');
const text = (letter, length) => letter.repeat(length);
main(async () => {
  const c = cluster(['--memory', '1g', '--partitions', 1, '--proxies', 2]), size = process.env.CONTROL ? 12e6 : 16.75e6;
  const second = connect('bolt://' + c.status().processes.find(p => p.name === 'proxy-1').address);
  await c.must('CREATE CONSTRAINT FOR (d:Doc) REQUIRE d.id IS KEY');
  await c.must('UNWIND range(0, 2000) AS i CREATE (:Doc {id: i})');
  await c.must('MATCH (d:Doc {id: 0}) SET d.body = $body', {body: text('a', size)});
  let going = true, written = 0, failed = 0, refused = 0;
  const other = 'MATCH (d:Doc {id: $id}) SET d.body = $body';
  const others = Array.from({length: 8}, async () => {
    for (; going; await sleep(20)) (await run(second, other, {id: int(1 + Math.floor(Math.random() * 2000)), body: text('x', 5000)})).error ? failed++ : written++;
  });
  await sleep(8000);
  for (const letter of 'bce') {
    const r = await c.run('MATCH (d:Doc {id: 0}) SET d.body = $body', {body: text(letter, size)});
    console.log('beside the others:', r.error ?? 'done', `${r.ms} ms`);
    if (r.error && ++refused) break;
  }
  going = false;
  await Promise.all(others);
  const alone = await c.run('MATCH (d:Doc {id: 0}) SET d.body = $body', {body: text('d', size)});
  console.log('alone:', alone.error ?? 'done', `${alone.ms} ms; the others: ${written} written, ${failed} failed`);
  if (alone.error) throw new Error(alone.error);
  return refused > 0;
});
