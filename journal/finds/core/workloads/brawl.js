// Many rivals on a tiny graph, with every feature at once. Auditors check in one snapshot what must hold at every version.
import { pick, range, rnd, sleep } from '../util.js';
const J = JSON.stringify, bag = r => J(r.map(x => J(x)).sort());
export const brawl = (clients = 12) => async t => {
  let g, gen = 0, clock = 1000; const errs = {}, oks = {};
  const fresh = async () => { const w = ++gen, n = { w, V: 'B' + w, S: 'BS' + w, E: 'BE' + w, M: 'BM' + w, U: 'BU' + w, cut: 0, made: new Set(), at: Date.now() };
    await t.sure(`CREATE CONSTRAINT b${w} IF NOT EXISTS FOR (v:${n.V}) REQUIRE v.id IS UNIQUE`); await t.sure(`UNWIND range(0, 11) AS i MERGE (v:${n.V} {id: i}) SET v.bal = 0, v.paid = 0, v.f = false`); g = n; };
  await fresh();
  const k = () => rnd(3) ? rnd(3) : rnd(12);
  const OPS = ({ V, S, E, M, U }) => { const A = `MATCH (a:${V} {id: $a})`, B = `MATCH (b:${V} {id: $b})`; return {
    make: `MERGE (a:${V} {id: $a}) ON CREATE SET a.bal = 0, a.paid = 0, a.f = false`,
    make2: `MERGE (a:${V} {id: $a}) ON CREATE SET a.bal = 0, a.paid = 0 SET a.bal = a.bal + 1 MERGE (b:${V} {id: $b}) ON CREATE SET b.bal = 0, b.paid = 0 SET a.bal = a.bal - 1 MERGE (a)-[r:${M}]->(b) SET r.ts = $ts`,
    make3: `MERGE (a:${V} {id: $b}) ON CREATE SET a.bal = 0, a.paid = 0, a.f = false`,
    bump: `${A} SET a.bal = a.bal + 1, a.paid = a.paid + 1`, bump2: `${A} ${B} SET a.bal = a.bal + 1, a.paid = a.paid + 1 CREATE (a)-[:${E} {ts: $ts, y: $y}]->(b)`,
    bump3: `${A} ${B} SET a.bal = a.bal + 1, a.paid = a.paid + 1, a.x = b.bal % 7 CREATE (b)-[:${U} {ref: $ref}]->(a)`,
    bump4: `${A} SET a.bal = a.bal + 1, a.paid = a.paid + 1 MERGE (b:${V} {id: $b}) ON CREATE SET b.bal = 0, b.paid = 0, b.u = $y CREATE (a)-[:${E} {ts: $ts}]->(b)`,
    bump5: `${A} SET a.bal = a.bal + 1, a.paid = a.paid + 1, a:${S}, a.f = (a.bal % 9 = 0)`,
    blind: `${A} SET a.x = $y`, flag: `${A} SET a.f = $f`, u: `${A} SET a.u = $y`, unu: `${A} REMOVE a.u`, lab: `${A} SET a:${S}`, unlab: `${A} REMOVE a:${S}`, s: `${A} SET a.s = $y % 4`,
    edge: `${A} ${B} CREATE (a)-[:${E} {ts: $ts, y: $y}]->(b)`, ref: `${A} ${B} CREATE (a)-[:${U} {ref: $y}]->(b)`, unref: `MATCH ()-[r:${U} {ref: $y}]->() DELETE r`, reref: `MATCH ()-[r:${U} {ref: $y}]->() SET r.ref = $b`,
    merge: `${A} ${B} MERGE (a)-[r:${M}]->(b) SET r.ts = $ts`, renew: `${A} MATCH (a)-[r:${M}]-() SET r.ts = $ts`, renewE: `${A} MATCH (a)-[r:${E} {y: $y}]-() SET r.ts = $ts`,
    cut: `${A} MATCH (a)-[r {y: $y}]-() DELETE r`, del: `MATCH (b:${V} {id: $b}) DETACH DELETE b`, plain: `MATCH (b:${V} {id: $b}) WHERE NOT (b)--() DELETE b`,
    again: `${B} WITH b, properties(b) AS p DETACH DELETE b CREATE (c:${V}) SET c = p`,
    rare_grow: `${A} ${B} UNWIND range(1, 1200) AS i CREATE (a)-[:${E} {ts: $ts + i % 30, y: i % 20}]->(b)`, rare_hub: `${A} DETACH DELETE a`,
    late_rekey: `${B} SET b.id = $c`, late_swap: `${A} ${B} WITH a, b, a.id AS x, b.id AS y SET a.id = y, b.id = x`,
  }; };
  const P = () => ({ a: k(), b: rnd(12), c: rnd(14), y: rnd(20), f: !rnd(9), ts: clock + rnd(6), ref: 100 + t.id() });
  const one = n => { const o = OPS(n); for (;;) { const name = pick(Object.keys(o)); if (/^rare/.test(name) && rnd(3) || /^late/.test(name) && Date.now() - n.at < 20000) continue; return [name, o[name], P()]; } };
  const allow = /ConstraintValidationFailed|ConstraintCreationFailed|LimitExceeded|Unsupported|EntityNotFound/;
  const tell = (name, op) => { if (op.is === 'ok') oks[name] = (oks[name] ?? 0) + 1; else if (/ClientError|DatabaseError/.test(op.code)) { const m = op.code.split('.').pop() + ' ' + op.message.replace(/\d+/g, 'N').slice(0, 110); errs[m] = (errs[m] ?? 0) + 1; } };
  const SCHEMA = ({ V, S, E, M, U }) => [['INDEX', `FOR (v:${V}) ON (v.x)`], ['INDEX', `FOR (v:${V}) ON (v.f)`], ['INDEX', `FOR (v:${S}) ON (v.x, v.f)`], ['INDEX', `FOR ()-[r:${E}]-() ON (r.y)`],
    ['CONSTRAINT', `FOR (v:${V}) REQUIRE v.u IS UNIQUE`, `MATCH (v:${V}) WHERE v.u IS NOT NULL WITH v.u AS u, collect(v) AS l UNWIND l[1..] AS v REMOVE v.u`], ['CONSTRAINT', `FOR (v:${S}) REQUIRE v.s IS UNIQUE OPTIONS {key: false}`, `MATCH (v:${V}) REMOVE v.s`],
    ['CONSTRAINT', `FOR ()-[r:${U}]-() REQUIRE r.ref IS UNIQUE`, `MATCH ()-[r:${U}]->() WHERE r.ref < 100 DELETE r`], ['CONSTRAINT', `FOR (v:${V}) REQUIRE (v.id, v.x) IS UNIQUE`]];
  async function audit(n) { const { V, S, E, M, U, w } = n;
    await t.tx(async run => { const D = 'CYPHER disable=all ', same = (name, a, b) => t.check('BR2 BR4 brawl: ' + name, bag(a) === bag(b), { w, a: a.length, b: b.length, A: bag(a).slice(0, 500), B: bag(b).slice(0, 500) });
      const vs = await run(D + `MATCH (v:${V}) RETURN elementId(v), v.id, v.bal, v.paid, v.u, v.x, v.f, v:${S}, v.s`), ids = new Set(vs.map(v => v[0]));
      const uniq = (name, l) => t.check('UNQ1 ISO9 brawl: ' + name, new Set(l).size === l.length, { w, l });
      uniq('keys', vs.map(v => v[1])); t.check('ISO4 REL2 brawl: rows are whole', vs.every(v => v[1] !== null && v[2] === v[3] && v[2] !== null), vs);
      const out = await run(D + `MATCH (a:${V})-[r]->(b) RETURN elementId(a), elementId(b), type(r), count(*), sum(id(r) % 1000003), sum(r.ts), sum(r.y)`);
      same('both halves', out, await run(D + `MATCH (b:${V})<-[r]-(a) RETURN elementId(a), elementId(b), type(r), count(*), sum(id(r) % 1000003), sum(r.ts), sum(r.y)`));
      t.check('CYP4 brawl: no edge dangles', out.every(e => ids.has(e[1])), { vs, out });
      t.check('ISO9 brawl: one merged edge a pair', out.every(e => e[2] !== M || e[3] === 1), { w, out: out.filter(e => e[2] === M && e[3] > 1) });
      for (const ty of [E, M, U]) same('count of a type', await run(`MATCH ()-[r:${ty}]->() RETURN count(*)`), [[out.filter(e => e[2] === ty).reduce((a, e) => a + e[3], 0)]]);
      same('degrees', await run(`MATCH (v:${V}) RETURN elementId(v), COUNT { (v)-->() }, COUNT { (v)<--() }`), vs.map(v => [v[0], ...[0, 1].map(i => out.filter(e => e[i] === v[0]).reduce((a, e) => a + e[3], 0))]));
      same('count', await run(`MATCH (v:${V}) RETURN count(*)`), [[vs.length]]);
      for (const [p, i] of [['id', 1], ['u', 4], ['x', 5]]) same('lookup ' + p, await run(`UNWIND range(0, 20) AS i MATCH (v:${V} {${p}: i}) RETURN elementId(v), i`), vs.filter(v => v[i] !== null).map(v => [v[0], v[i]]));
      same('lookup s', await run(`UNWIND range(0, 4) AS i MATCH (v:${S} {s: i}) RETURN elementId(v), i`), vs.filter(v => v[7] && v[8] !== null).map(v => [v[0], v[8]]));
      same('lookup ref', await run(`UNWIND range(0, 20) AS i MATCH (a)-[r:${U} {ref: i}]->() RETURN id(r), i`), await run(D + `MATCH (a:${V})-[r:${U}]->() WHERE r.ref + 0 <= 20 RETURN id(r), r.ref`));
      const y = rnd(20); same('lookup y', await run(`MATCH ()-[r:${E} {y: $y}]->() RETURN count(*), sum(r.ts)`, { y }), await run(D + `MATCH (a:${V})-[r:${E}]->() WHERE r.y + 0 = $y RETURN count(*), sum(r.ts)`, { y }));
    }, { read: true, long: true }); }
  return { start() {
    t.loop(clients, 8, async () => { const n = g, d = rnd(10), o = { allow, long: true, key: rnd(2) ? 'b' + t.id() : undefined, metadata: rnd(5) ? undefined : { isolation: 'serializable' } };
      if (d < 7) { const [name, q, p] = one(n); tell(name, await t[d ? 'auto' : 'execute'](q, p, o)); }
      else tell('tx', await t.tx(async run => { for (const _ of range(1 + rnd(3))) { const [, q, p] = one(n); await run(q, p); if (!rnd(4)) await sleep(rnd(700)); } }, o)); });
    t.loop(1, 600, async () => { const n = g; clock += 3; tell('expire', await t.auto(`CALL keystone.expireBefore('${pick([n.M, n.M, n.E])}', 'ts', $c, {allowOtherTimes: true, dropLateEdges: true})`, { c: clock - rnd(8) }, { allow, long: true })); });
    t.loop(1, 700, async () => { const n = g, all = SCHEMA(n), i = rnd(all.length), [kind, rest, tidy] = all[i], name = `z${n.w}_${i}`;
      if (Date.now() - n.at > 45000) return fresh();
      if (n.made.has(i)) { if (kind === 'CONSTRAINT') { const r = await t.auto(`CALL keystone.checkConstraint('${name}')`, {}, { long: true }); if (r.is === 'ok') t.check('UNQ3 brawl: entries', J(r.value[0].slice(-2)) === '[0,0]', { rest, r: r.value }); } if (rnd(2)) return; await t.sure(`DROP ${kind} ${name} IF EXISTS`); return n.made.delete(i); }
      if (tidy) await t.auto(tidy, {}, { allow, long: true }); const op = await t.auto(`CREATE ${kind} ${name} IF NOT EXISTS ${rest}`, {}, { allow, long: true }); tell('schema', op); if (op.is === 'ok') n.made.add(i); });
    t.loop(2, 150, () => audit(g)); },
  async finish() { await audit(g); t.note(J(oks)); for (const [m, n] of Object.entries(errs)) t.note(n + ' x ' + m); } };
};
