// Each client owns a small world with a supernode, and knows it exactly. Keys, constraints, indexes and expiry change under its own writes.
import { pick, range, rnd, sleep } from '../util.js';
let worlds = 0;
const u64 = x => BigInt.asUintN(64, x), mix = x => { x = u64((x ^ x >> 30n) * 0xBF58476D1CE4E5B9n); x = u64((x ^ x >> 27n) * 0x94D049BB133111EBn); return x ^ x >> 31n; };
const word = s => [...s].reduce((w, c) => w << 16n | BigInt(c.charCodeAt(0)), 0n);
const twin = i => { for (let j = 0; ; j++) { const a = String.fromCharCode(97 + j) + String(i).padStart(3, '0'), w = mix(u64(9n * 0x9E3779B97F4A7C15n) ^ word(a)) ^ BigInt(i % 3), cs = [48n, 32n, 16n, 0n].map(s => Number(w >> s & 0xffffn)); if (cs.every(c => c > 0 && (c < 0xd800 || c > 0xdfff))) return a + String.fromCharCode(...cs); } };
const J = JSON.stringify, bag = r => r.map(x => J(x)).sort(), sum = a => a.reduce((x, y) => x + y, 0), N = x => x ?? null;
export const world = (clients = 4, steps = 250) => async t => {
  await t.sure('CREATE CONSTRAINT FOR (h:Hot) REQUIRE h.id IS KEY'); await t.sure('CREATE (:Hot {id: 0, n: 0})');
  let bumps = 0, sharedCut = 0; const tally = {};
  async function live() {
    const w = ++worlds, V = 'V' + w, S = 'S' + w, E = 'E' + w, F = 'F' + w, text = process.env.TWINS && w % 2 || !rnd(3), dt = !rnd(3), odd = !rnd(3), log = [];
    const twins = process.env.TWINS && w % 2, K = i => twins && i < 1000 ? twin(i) : text ? 'k' + i : i, T = e => dt ? `datetime({epochSeconds: ${e}})` : e, U = e => dt ? `${e}.epochSeconds` : e;
    let m = { v: {}, e: [], cut: 0, serial: 0 }, now = 1000, keyN = 0, held, broken = false, timed = false; const made = new Set();
    await t.sure(`CREATE CONSTRAINT c${w} IF NOT EXISTS FOR (v:${V}) REQUIRE v.id IS UNIQUE`);
    const vs = m => Object.values(m.v), es = (m, ty) => m.e.filter(e => !ty || e.ty === ty), any = m => pick(vs(m)), hub = m => rnd(4) ? vs(m)[0] : any(m);
    const X = () => pick([null, 0, 1, 2, 3, 4, 5, rnd(1000), 'a']), flag = () => rnd(15) ? false : pick([true, null]);
    const row = m => ({ n: ++m.serial, id: K(keyN++), x: X(), f: flag(), u: rnd(3) ? m.serial : null, pad: rnd(process.env.PAD ? 14 : 40) ? null : 'p'.repeat(rnd(+process.env.PAD || 30000)) });
    const M = (a, p) => `MATCH (${a}:${V} {id: $${p}})`, drop = (m, v) => { delete m.v[v.n]; m.e = m.e.filter(e => e.a !== v.n && e.b !== v.n); };
    const time = m => Math.max(m.cut, now - rnd(pick([5, 50, 500])));
    const W = {
      create(m) { const rows = range(pick([1, 1, 3, 30])).map(() => row(m)); rows.forEach(r => m.v[r.n] = { ...r, s: false });
        return [pick([`UNWIND $rows AS r CREATE (v:${V}) SET v = r`, `UNWIND $rows AS r MERGE (v:${V} {id: r.id}) SET v += r`]), { rows }]; },
      set(m) { const v = any(m), p = pick(['x', 'f']); v[p] = p === 'x' ? X() : flag(); return [`${M('v', 'k')} SET v.${p} = $x`, { k: v.id, x: v[p] }]; },
      replace(m) { const v = any(m), r = { n: v.n, id: v.id, x: X(), f: flag(), u: ++m.serial, pad: null }; Object.assign(v, r); return [`${M('v', 'k')} SET v = $r`, { k: v.id, r }]; },
      swap(m) { const a = any(m), b = any(m), p = rnd(6) ? 'u' : 'id', q = { a: a.id, b: b.id }; [a[p], b[p]] = [b[p], a[p]]; return [`${M('a', 'a')} ${M('b', 'b')} WITH a, b, a.${p} AS x, b.${p} AS y SET a.${p} = y, b.${p} = x`, q]; },
      label(m) { const v = any(m); v.s = !!rnd(3); return [`${M('v', 'k')} ${v.s ? 'SET' : 'REMOVE'} v:${S}`, { k: v.id }]; },
      sweep(m) { const x = rnd(6), y = X(); vs(m).filter(v => v.x === x).forEach(v => v.x = y); return [`MATCH (v:${V}) WHERE v.x = $x SET v.x = $y`, { x, y }]; },
      remove(m) { const v = rnd(25) ? pick(vs(m).slice(1)) : vs(m)[0]; if (!v || vs(m).length < 4) return W.create(m); drop(m, v); return [`${M('v', 'k')} DETACH DELETE v`, { k: v.id }]; },
      again(m) { const v = pick(vs(m).slice(1)) ?? any(m); drop(m, v); const r = { ...row(m), id: v.id, u: v.u }; m.v[r.n] = { ...r, s: false }; return [`${M('v', 'k')} DETACH DELETE v CREATE (w:${V} {id: $k}) SET w += $r`, { k: v.id, r }]; },
      edges(m) { const h = hub(m), ty = rnd(4) ? E : F, out = rnd(3), count = m.e.length > 14000 ? 1 : pick([1, 1, 1, 5, 5, 100, 700, 3000]); now += rnd(40);
        const rows = range(count).map(() => { const o = any(m), e = { ty, n: ++m.serial, a: out ? h.n : o.n, b: out ? o.n : h.n, ts: odd && !rnd(200) ? null : time(m), y: rnd(50) }; m.e.push(e); return [o.id, e.n, e.ts, e.y]; });
        return [`${M('h', 'k')} UNWIND $rows AS r MATCH (o:${V} {id: r[0]}) CREATE (h)${out ? '' : '<'}-[:${ty} {n: r[1], ts: CASE WHEN r[2] IS NULL THEN null ELSE ${T('r[2]')} END, y: r[3]}]-${out ? '>' : ''}(o)`, { k: h.id, rows }]; },
      retime(m) { const h = hub(m), y = rnd(50), ts = time(m), ty = rnd(4) ? E : F, z = pick([0, 0, 10]); es(m, ty).filter(e => e.a === h.n && e.y >= y && e.y <= y + z).forEach(e => e.ts = ts); return [`${M('h', 'k')} MATCH (h)-[r:${ty}]->() WHERE $y <= r.y <= $y + $z SET r.ts = ${T('$ts')}`, { k: h.id, y, z, ts }]; },
      rey(m) { const y = rnd(50), z = rnd(50), ty = pick([E, F]); es(m, ty).filter(e => e.y === y).forEach(e => e.y = z); return [`MATCH ()-[r:${ty} {y: $y}]->() SET r.y = $z`, { y, z }]; },
      cutEdges(m) { const h = hub(m), y = rnd(50), z = pick([0, 0, 15]); m.e = m.e.filter(e => !((e.a === h.n || e.b === h.n) && e.y >= y && e.y <= y + z)); return [`${M('h', 'k')} MATCH (h)-[r]-() WHERE $y <= r.y <= $y + $z DELETE r`, { k: h.id, y, z }]; },
      merge(m) { const a = hub(m), b = any(m), ts = time(m), old = es(m, E).filter(e => e.a === a.n && e.b === b.n), n = ++m.serial; old.length ? old.forEach(e => e.ts = ts) : m.e.push({ ty: E, n, a: a.n, b: b.n, ts, y: 1 });
        return [`${M('a', 'a')} ${M('b', 'b')} MERGE (a)-[r:${E}]->(b) ON CREATE SET r.n = $n, r.y = 1 SET r.ts = ${T('$ts')}`, { a: a.id, b: b.id, n, ts }]; },
      rekey(m) { if (rnd(4)) return W.set(m); const v = any(m), k = v.id; v.id = K(keyN++); return [`${M('v', 'k')} SET v.id = $j`, { k, j: v.id }]; },
    };
    const expire = m => { m.cut = Math.max(m.cut, now - rnd(pick([60, 500]))); m.e = m.e.filter(e => e.ty !== E || e.ts === null || e.ts >= m.cut); return [`CALL keystone.expireBefore('${E}', 'ts', ${T('$c')}, {allowOtherTimes: true})`, { c: m.cut }]; };
    const write = m => W[pick([...Object.keys(W), 'edges', 'edges', 'create', 'set'])](m);
    const SCHEMA = [[`INDEX`, `FOR (v:${V}) ON (v.x)`], [`INDEX`, `FOR (v:${V}) ON (v.f)`], [`INDEX`, `FOR (v:${V}) ON (v.x, v.id)`], [`INDEX`, `FOR (v:${V}) ON (v.id, v.f)`], [`INDEX`, `FOR (v:${V}) ON (v.f, v.x)`], [`INDEX`, `FOR (v:${S}) ON (v.x)`], [`INDEX`, `FOR (v:${S}) ON (v.id)`], [`INDEX`, `FOR (v:${S}) ON (v.f)`], [`INDEX`, `FOR (v:${V}) ON (v.n)`],
      [`TEXT INDEX`, `FOR (v:${V}) ON (v.id)`], [`INDEX`, `FOR (v:${V}) ON (v.x, v.pad)`], [`INDEX`, `FOR ()-[r:${E}]-() ON (r.y)`], [`INDEX`, `FOR ()-[r:${E}]-() ON (r.ts)`], [`INDEX`, `FOR ()-[r:${E}]-() ON (r.n)`], [`INDEX`, `FOR ()-[r:${F}]-() ON (r.y, r.ts)`],
      [`CONSTRAINT`, `FOR (v:${V}) REQUIRE v.u IS UNIQUE`], [`CONSTRAINT`, `FOR (v:${S}) REQUIRE v.id IS UNIQUE OPTIONS {key: false}`], [`CONSTRAINT`, `FOR (v:${V}) REQUIRE (v.id, v.x) IS UNIQUE`], [`CONSTRAINT`, `FOR ()-[r:${F}]-() REQUIRE r.n IS UNIQUE`], [`CONSTRAINT`, `FOR ()-[r:${E}]-() REQUIRE r.n IS NOT NULL`], [`CONSTRAINT`, `FOR (v:${V}) REQUIRE v.id IS NOT NULL`]];
    const VR = 'v.n, v.id, v.x, v.f, v.u, size(v.pad), v:' + S, vr = v => [v.n, v.id, N(v.x), N(v.f), N(v.u), N(v.pad?.length), v.s], num = x => typeof x === 'number';
    const R = {
      all: m => [`MATCH (v:${V}) RETURN ${VR}`, {}, vs(m).map(vr)], count: m => [`MATCH (v:${V}) RETURN count(*)`, {}, [[vs(m).length]]],
      second: m => [`MATCH (v:${S}) RETURN ${VR}`, {}, vs(m).filter(v => v.s).map(vr)],
      by(m) { const l = pick([V, V, S]), o = any(m), ps = pick([['id'], ['x'], ['u'], ['f'], ['n'], ['x', 'id'], ['f', 'x'], ['id', 'f']]), q = Object.fromEntries(ps.map(p => [p, p === 'id' && !rnd(4) ? K(rnd(keyN)) : o[p] ?? true]));
        return [`MATCH (v:${l}) WHERE ${ps.map(p => `v.${p} = $${p}`).join(' AND ')} RETURN ${VR}`, q, vs(m).filter(v => (l === V || v.s) && ps.every(p => v[p] === q[p])).map(vr)]; },
      keys(m) { const k = any(m).id, l = pick([V, V, S]); return [`MATCH (v:${l}) WHERE v.id >= $k RETURN v.id ORDER BY v.id LIMIT 7`, { k }, vs(m).filter(v => v.id >= k && (l === V || v.s)).map(v => v.id).sort((a, b) => a < b ? -1 : 1).slice(0, 7).map(x => [x])]; },
      ends(m) { const d = '' + rnd(10); return [`MATCH (v:${V}) WHERE v.id ENDS WITH $d RETURN v.n`, { d }, vs(m).filter(v => text && v.id.endsWith(d)).map(v => [v.n])]; },
      xr: m => [`MATCH (v:${V}) WHERE v.x > 2 RETURN v.x ORDER BY v.x DESC LIMIT 9`, {}, vs(m).filter(v => num(v.x) && v.x > 2).map(v => v.x).sort((a, b) => b - a).slice(0, 9).map(x => [x])],
      ecount(m) { const ty = pick([E, F]); return [`MATCH ()-[r:${ty}]->() RETURN count(*)`, {}, [[es(m, ty).length]]]; },
      degree(m) { const h = hub(m); return [`${M('h', 'k')} RETURN COUNT { (h)-[:${E}]->() }, COUNT { (h)<-[:${E}]-() }, COUNT { (h)-->() }`, { k: h.id }, [[es(m, E).filter(e => e.a === h.n).length, es(m, E).filter(e => e.b === h.n).length, m.e.filter(e => e.a === h.n).length]]]; },
      newest(m) { const h = hub(m), d = rnd(2), l = pick([1, 10, 600]), ty = pick([E, E, F]); return [`${M('h', 'k')} MATCH (h)-[r:${ty}]->() WITH r ORDER BY r.ts ${d ? 'DESC' : ''} LIMIT ${l} RETURN ${U('r.ts')}`, { k: h.id }, es(m, ty).filter(e => e.a === h.n).map(e => e.ts ?? 1e9).sort((a, b) => d ? b - a : a - b).slice(0, l).map(x => [x === 1e9 ? null : x])]; },
      window(m) { const h = hub(m), a = now - rnd(pick([20, 100, 600])), out = rnd(2), l = es(m, E).filter(e => (out ? e.a : e.b) === h.n && e.ts !== null && e.ts >= a);
        return [`${M('h', 'k')} MATCH (h)${out ? '' : '<'}-[r:${E}]-${out ? '>' : ''}(o) WHERE r.ts >= ${T('$a')} RETURN count(*), sum(r.n), sum(o.n), count(o.f), sum(CASE WHEN o.f THEN 1 ELSE 0 END)`, { k: h.id, a }, [[l.length, sum(l.map(e => e.n)), sum(l.map(e => out ? e.b : e.a)), l.filter(e => m.v[out ? e.b : e.a].f != null).length, l.filter(e => m.v[out ? e.b : e.a].f).length]]]; },
      flagged(m) { const h = hub(m); return [`${M('h', 'k')} MATCH (h)-->(o:${V}) RETURN DISTINCT o.id, o.f`, { k: h.id }, [...new Set(m.e.filter(e => e.a === h.n).map(e => e.b))].map(n => [m.v[n].id, N(m.v[n].f)])]; },
      eby(m) { const ty = pick([E, F]), o = pick(es(m, ty)) ?? { y: 1, n: 1, ts: 1 }, p = pick(['y', 'n', 'ts']), x = p === 'n' && !rnd(3) ? rnd(m.serial) : o[p] ?? 1; return [`MATCH (a)-[r:${ty}]->(b) WHERE r.${p} = ${p === 'ts' ? T('$x') : '$x'} RETURN r.n, a.id, b.id, r.y, ${U('r.ts')}`, { x }, es(m, ty).filter(e => e[p] === x).map(e => [e.n, m.v[e.a].id, m.v[e.b].id, e.y, e.ts])]; },
      oldest: m => [`MATCH ()-[r:${E}]->() WHERE r.ts IS NOT NULL WITH r ORDER BY r.ts LIMIT 20 RETURN ${U('r.ts')}`, {}, es(m, E).filter(e => e.ts !== null).map(e => e.ts).sort((a, b) => a - b).slice(0, 20).map(x => [x])],
      pair(m) { const a = hub(m), b = any(m); return [`${M('a', 'a')} ${M('b', 'b')} MATCH (a)-[r]-(b) RETURN r.n`, { a: a.id, b: b.id }, m.e.filter(e => e.a === a.n && e.b === b.n || e.b === a.n && e.a === b.n).map(e => [e.n])]; },
      byId(m) { const h = hub(m), y = rnd(50); return [`${M('h', 'k')} MATCH (h)<-[r {y: $y}]-() WITH collect(elementId(r)) AS ids MATCH ()-[s]->() WHERE elementId(s) IN ids RETURN s.n`, { k: h.id, y }, m.e.filter(e => e.b === h.n && e.y === y).map(e => [e.n])]; },
      halves: m => [`MATCH (v:${V}) RETURN sum(COUNT { (v)-->() }), sum(COUNT { (v)<--() })`, {}, [[m.e.length, m.e.length]]],
    };
    const judge = (where, [q, p, want], got) => { const a = bag(want), b = bag(got), ok = J(a) === J(b); if (!ok) { broken = true; const A = new Set(a), B = new Set(b); console.log('WRONG', where, w, J({ text, dt, odd, q, p, want: a.length, got: b.length, missing: a.filter(x => !B.has(x)).slice(0, 4), extra: b.filter(x => !A.has(x)).slice(0, 4), made: [...made].map(i => SCHEMA[i][1]) }), '\n  ' + log.slice(-12).join('\n  ')); } t.check('BR3 BR4 world: ' + where, ok, q); };
    const read = m => R[pick([...Object.keys(R), 'by', 'by', 'eby', 'window'])](m), copy = m => ({ ...m, v: Object.fromEntries(Object.entries(m.v).map(([k, v]) => [k, { ...v }])), e: m.e.map(e => ({ ...e })) });
    const note = (q, p) => log.push(q + ' ' + J(p, (k, v) => k === 'pad' ? undefined : v).slice(0, 100));
    const once = async send => { const key = 'w' + t.id(); let doubt = false;
      for (;;) { const op = await send({ key, long: true }); if (op.is === 'ok') return true; if (op.code === 'rollback') return false;
        if (/AlreadyApplied/.test(op.code)) { t.check('ERR1 ERR5 world: AlreadyApplied only after a doubt', doubt, op); return true; }
        if (/ClientError|Schema|UnknownError/.test(op.code) && !/TimedOut|Terminated/.test(op.code)) { console.log('REFUSED', op.code, op.message, '\n  ' + log.slice(-6).join('\n  ')); broken = true; return false; }
        doubt ||= op.is === 'info'; } };
    { const [q, p] = W.create(m); await once(o => t.auto(q, p, o)); }
    for (let step = 0; step < steps && t.running && !broken; step++) {
      const d = rnd(100), next = copy(m);
      if (d < 52) { let [q, p] = write(next); const bump = !rnd(3); if (bump) q = 'MATCH (hot:Hot {id: 0}) SET hot.n = hot.n + 1 WITH 1 AS one ' + q; note(q, p); const style = pick(['auto', 'auto', 'execute']); if (await once(o => t[style](q, p, o))) { m = next; bumps += bump; } }
      else if (d < 78) { const script = [], back = !rnd(5); log.push('BEGIN'); for (const _ of range(1 + rnd(5))) { const s = !rnd(10) && es(next, E).length ? expire(next) : write(next); note(...s); script.push(s, ...range(rnd(3)).map(() => read(next))); } log.push(back ? 'ROLLBACK' : 'COMMIT');
        const metadata = rnd(3) || script.some(s => /CALL/.test(s[0])) ? undefined : { isolation: 'serializable' }; let first = true;
        if (await once(o => t.tx(async run => { for (const s of script) { const got = await run(s[0], s[1]); if (s[2]) judge('own writes', s, got); } return back ? 'rollback' : 0; }, { ...o, metadata }))) m = next; }
      else if (d < 83) { if (!es(m, E).length) continue; const [q, p] = expire(next); note(q, p); if (await once(o => t.auto(q, p, o))) m = next; }
      else if (d < 94) { const i = rnd(SCHEMA.length), [k, rest] = SCHEMA[i], q = made.has(i) ? `DROP ${k.replace('TEXT ', '')} s${w}_${i} IF EXISTS` : `CREATE ${k} s${w}_${i} IF NOT EXISTS ${rest}`; note(q, {}); await t.sure(q); made.has(i) ? made.delete(i) : made.add(i); }
      else if (d < 96) { const q = `CALL keystone.setTimeProperty('${pick([E, E, F])}', 'ts'${pick(['', ', 30', ', 200'])})`; note(q, {}); await t.sure(q); }
      else if (!held) { const at = m; held = t.tx(async run => { const s = R.all(at); const got = await run(s[0], s[1]); judge('held', s, got); ready(); for (const _ of range(12)) { await sleep(rnd(1500)); const s = read(at); judge('an old snapshot', s, await run(s[0], s[1])); } }, { read: true, long: true }).finally(() => { held = null; ready(); }); var ready; await new Promise(r => ready = r); }
      for (const _ of range(3)) { const s = read(m), op = await t[pick(['auto', 'execute'])](s[0], s[1], { read: true, long: true }); if (op.is === 'ok') judge('a read', s, op.value); }
    }
    await held;
    if (!broken) for (const i of [...made].filter(i => /UNIQUE/.test(SCHEMA[i][1]))) { const r = await t.sure(`CALL keystone.checkConstraint('s${w}_${i}')`); tally[J(r[0]?.slice(-2))] = 1; }
    for (const i of made) await t.sure(`DROP ${SCHEMA[i][0].replace('TEXT ', '')} s${w}_${i} IF EXISTS`);
  }
  return { start() { t.loop(clients, 1, live);
    t.loop(3, 15, async () => { const key = 'h' + t.id(); for (;;) { const op = await t.auto('MATCH (h:Hot {id: 0}) SET h.n = h.n + 1', {}, { key, long: true }); if (op.is === 'ok' || /AlreadyApplied/.test(op.code)) return bumps++; } });
    t.loop(1, 2500, async () => { const n = 'c' + t.id(); await t.auto('CALL keystone.checkpoint($n)', { n }, { long: true }); await t.auto('CALL keystone.dropCheckpoint($n)', { n }, { long: true, allow: /ClientError/ }); }); },
  async finish() { const [[n]] = await t.sure('MATCH (h:Hot {id: 0}) RETURN h.n'); t.check('DUR1 ERR5 world: the counter', n === bumps, { n, bumps }); t.note(`worlds ${worlds} ${J(tally)}`); } };
};
