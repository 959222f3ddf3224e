// Seventy edges have a short subject, with a full-text index, and an attachment of 4 MB. Two dozen clients search at once for a word that none
// has. Each search gathers a sample of 65 whole edges that nothing charges, so none is refused, and the proxy ends with an OutOfMemoryError.
// VERTICES=1 indexes texts of that size on vertices instead. CONTROL=1 runs the same searches one after another.
const {cluster, main, int, sleep} = require('../lib'), fs = require('fs'), path = require('path');
const SEARCHES = Number(process.env.SEARCHES || 24), MB = Number(process.env.MB || 4), EDGES = !process.env.VERTICES;

main(async () => {
  const c = cluster(['--memory', '600m', '--partitions', 8]);
  await c.must(`CREATE FULLTEXT INDEX docs FOR ${EDGES ? '()-[d:MAILED]-() ON EACH [d.subject]' : '(d:Doc) ON EACH [d.body]'}`);
  const body = 'report' + ' '.repeat(MB << 20);
  for (let i = 0; i < 70; i++) {
    await c.must(EDGES ? "CREATE ()-[:MAILED {subject: 'report', body: $body + $i}]->()" : 'CREATE (:Doc {body: $body + $i})', {body, i: int(i)});
  }
  await c.must('CALL db.awaitIndexes()');
  const outcomes = {}, search = async () => {
    const r = await c.run(`CALL db.index.fulltext.query${EDGES ? 'Relationships' : 'Nodes'}('docs', 'absent', {limit: 1}) YIELD score RETURN score`, {}, {limitMs: 120000});
    outcomes[r.code ?? 'answered'] = (outcomes[r.code ?? 'answered'] ?? 0) + 1;
  };
  if (process.env.CONTROL) for (let i = 0; i < SEARCHES; i++) await search();
  else await Promise.all(Array.from({length: SEARCHES}, search));
  await sleep(outcomes.ServiceUnavailable ? 5000 : 0);
  const dead = c.dead().filter(name => fs.readFileSync(path.join(c.dir, 'logs', `${name}.log`), 'utf8').includes('OutOfMemoryError'));
  console.log(JSON.stringify(outcomes), 'out of memory:', dead.join(', ') || 'none');
  return dead.length > 0;
});
