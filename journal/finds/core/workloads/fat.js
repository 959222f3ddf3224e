// Groups of several rounds, on nodes that are short of room, with the feed on.
import { pick, range, rnd, sleep } from '../util.js';
export const fat = async t => {
  await t.keyed('F', 'G'); await t.sure('CREATE CONSTRAINT FOR ()-[r:P]-() REQUIRE r.op IS UNIQUE'); await t.sure('CREATE INDEX FOR (f:F) ON (f.last)'); await t.sure('CREATE INDEX FOR (f:G) ON (f.op)');
  await t.sure('UNWIND range(0, 9) AS i CREATE (:F {id: i, n: 0, last: 0})'); await t.sure("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'DIFF'");
  let [[cursor]] = await t.sure('CALL db.cdc.current()'); const done = new Map(), refused = new Set(), told = [];
  const Q = ['MATCH (a:F {id: $a}), (b:F {id: $b}) SET a.n = a.n + 1, a.last = $op CREATE (a)-[:P {op: $op, n: a.n, memo: $m}]->(b) RETURN a.n',
    'MATCH (a:F {id: $a}) SET a.n = a.n + 1, a.last = $op MERGE (g:G {id: $op / 3}) SET g.op = $op, g.memo = $m CREATE (a)-[:P {op: $op, n: a.n}]->(g) RETURN a.n'];
  return { start() { t.loop(90, 30, async () => { const op = t.id(), p = { a: rnd(5) ? 0 : 1, b: rnd(10), op, m: 'm'.repeat(pick([10, 3000, 12000, rnd(20) ? 100 : 200000])) }, q = pick(Q); let doubt = false;
      for (;;) { const go = () => t.auto(q, p, { key: 'f' + op, long: true, timeout: rnd(30) ? undefined : 20 + rnd(300), allow: /TimedOut/ }), rs = await Promise.all(rnd(8) ? [go()] : [go(), go()]), ok = rs.filter(r => r.is === 'ok'); doubt ||= rs.some(r => r.is === 'info');
        t.check('CMB4 fat: once', ok.length < 2, rs);
        if (ok.length) return done.set(op, [p.a, ok[0].value[0][0]]);
        if (rs.some(r => /AlreadyApplied/.test(r.code))) { t.check('ERR1 fat: AlreadyApplied only after a doubt', doubt, rs); return done.set(op, [p.a]); } } }); },
    async finish() { const es = await t.sure('MATCH (a:F)-[r:P]->() RETURN r.op, a.id, r.n'), ins = await t.sure('MATCH (a)<-[r:P]-() RETURN count(*)');
      t.check('DUR1 fat: all edges', es.length === done.size && ins[0][0] === es.length && new Set(es.map(e => e[1] + '/' + e[2])).size === es.length, [es.length, done.size, ins]);
      for (const [op, a, n] of es) t.check('CMB2 fat: each was told its own', done.get(op)?.[0] === a && (done.get(op)[1] ?? n) === n, [op, a, n, done.get(op)]);
      t.check('CMB1 fat: counters', (await t.sure('MATCH (f:F) RETURN sum(f.n)'))[0][0] === done.size);
      const txs = new Map(), last = [0, 0];
      for (;;) { const rows = await t.sure('CALL db.cdc.query($cursor) YIELD id, txId, metadata, event RETURN id, toString(txId), metadata.txMetadata.idempotencyKey, event.eventType, event.labels[0], event.state.after.properties.op, event.state.after.properties.last, event.state.before.properties.n, event.state.after.properties.n, event.keys LIMIT 3000', { cursor }); if (!rows.length) break; cursor = rows.at(-1)[0]; for (const r of rows) txs.set(r[1], [...txs.get(r[1]) ?? [], r.slice(2)]); }
      t.check('CMB5 fat: transactions', txs.size === done.size, [txs.size, done.size]);
      for (const ev of txs.values()) { const op = +ev[0][0].slice(1), f = ev.find(e => e[2] === 'F'), a = done.get(op)?.[0]; t.check('CMB5 fat: own events, in order', ev.every(e => (e[3] ?? e[4]) === op) && ev.filter(e => e[1] === 'r').length === 1 && f?.[5] === last[a] && f[6] === last[a] + 1, ev); last[a] = f?.[6]; } } };
};
