// A checker, not a find. Limited serializable writers number their writes by counting what they see, beside hidden writers. The cluster
// goes from release 0.4.0 (PREVIOUS_KEYSTONE) to this build and is finalized, while leaders, nodes and a proxy are killed or paused.
// No number may be used twice or skipped, and no confirmed write may be missing. CONTROL=1 uses snapshot isolation, which must fail.
const {run, must, sleep, neo4j, int, launcher} = require('../lib'), {site, main, previous, until} = require('./site');
const isolation = process.env.CONTROL ? 'snapshot' : 'serializable', PASSWORD = 'first-password';
const KINDS = {
  hop: 'MATCH (c:Card {id: g}), (s:Shop {id: 0}) WITH c, s, COUNT { (c)-[:PAID]->(x WHERE NOT x:Sealed) } AS n CREATE (c)-[:PAID {g: c.id, n: n, id: $id}]->(s)',
  scan: 'OPTIONAL MATCH (t:Ticket {g: g}) WITH g, count(t) AS n CREATE (:Ticket {g: g, n: n, id: $id})',
  top: 'CALL (g) { OPTIONAL MATCH (t:Seat {g: g}) RETURN t.n AS m ORDER BY m DESC LIMIT 1 } CREATE (:Seat {g: g, n: coalesce(m + 1, 0), id: $id})',
  own: 'MATCH (c:Card {id: g}), (s:Shop {id: 0}) CREATE (c)-[e:SENT {g: g, id: $id}]->(s) WITH c, e MATCH (c)-[:SENT]->() WITH e, count(*) AS n SET e.n = n - 1',
  whole: 'MATCH (c:Card {id: g}) OPTIONAL MATCH (t:Note {g: g}) WITH c, g, count(t) AS n CREATE (:Note {g: g, n: n, id: $id, tier: c.tier})',
  row: 'MATCH (c:Till {id: g}) SET c.n = c.n + 1 CREATE (:Slip {g: g, n: c.n - 1, id: $id})'};
const STORED = {hop: '()-[e:PAID]->(:Shop {id: 0})', scan: '(e:Ticket WHERE NOT e:Sealed)', top: '(e:Seat WHERE NOT e:Sealed)', own: '()-[e:SENT]->(:Shop {id: 0})', whole: '(e:Note)', row: '(e:Slip)'};

main(async () => {
  const s = await site({proxies: 2, build: who => ['proxy0', 'member0', 'node0'].includes(who) ? launcher : previous()}).up();
  await must(s.driver(0), "CALL keystone.setUser('root', {password: $p, role: 'admin'})", {p: PASSWORD});
  const as = name => [0, 1].map(i => s.driver(i, neo4j.auth.basic(name, PASSWORD))), root = as('root'), ana = as('ana');
  for (const text of [...['Card', 'Shop', 'Till'].map(l => `CREATE CONSTRAINT FOR (c:${l}) REQUIRE c.id IS KEY`),
    'CREATE (:Shop {id: 0}), (:Shop:Sealed {id: 1}), (:Ticket:Sealed), (:Seat:Sealed)',
    'UNWIND range(0, 2) AS id CREATE (:Card {id: id, pin: 0, tier: 1}), (:Till {id: id, n: 0, pin: 0})',
    'CREATE ROLE r', 'GRANT MATCH {*} ON GRAPH * TO r', 'GRANT WRITE ON GRAPH * TO r', 'DENY TRAVERSE ON GRAPH * NODES Sealed TO r',
    'DENY READ {pin} ON GRAPH * NODES Card, Till TO r', `CREATE USER ana SET PASSWORD '${PASSWORD}' CHANGE NOT REQUIRED`, 'GRANT ROLE r TO ana']) await must(root[0], text);
  const pick = list => list[Math.floor(Math.random() * list.length)], confirmed = new Set(), errors = {};
  let busy = true, ids = 0;
  const write = async (kind, mode, driver) => {
    const id = `w${ids++}`, parameters = {id, g: int(pick([0, 1, 2]))}, text = `WITH $g AS g ${KINDS[kind]}`, metadata = {isolation};
    let r;
    if (mode === 'explicit') {
      const session = driver.session(), transaction = session.beginTransaction({metadata});
      r = await transaction.run(text, parameters).then(() => transaction.commit()).then(() => ({}), e => ({code: e.code, error: e.message}));
      session.close().catch(() => {});
    } else if (mode === 'batch') r = await run(driver, `UNWIND [$g] AS g CALL (g) { ${KINDS[kind]} } IN TRANSACTIONS`, parameters, {metadata});
    else if (mode === 'keyed') {
      const all = await Promise.all(ana.map(each => run(each, text, parameters, {metadata: {isolation, idempotencyKey: id}})));
      r = all.find(each => !each.error) || all[0];
    } else r = await run(driver, text, parameters, {metadata});
    if (r.error) { errors[r.code] = (errors[r.code] || 0) + 1; if (!/Transient|Unavailable|SessionExp/.test(r.code) && errors[r.code] < 3) console.log(kind, mode, r.error); await sleep(100); } else confirmed.add(id);
  };
  for (const kind in KINDS) await write(kind, 'plain', ana[0]);
  const workers = Array.from({length: 12}, async (_, i) => { while (busy) await write(pick(Object.keys(KINDS)), pick(['plain', 'explicit', 'batch', 'keyed']), ana[i % 3 ? 0 : 1]); });
  workers.push((async () => {
    for (; busy; await sleep(60)) await run(pick(root), pick(['CREATE (:Ticket:Sealed {g: $g, n: 9999})', 'CREATE (:Seat:Sealed {g: $g, n: 9999})',
      'MATCH (c:Card {id: $g}), (s:Shop {id: 1}) CREATE (c)-[:PAID]->(s), (c)-[:SENT]->(s)', 'MATCH (c:Card {id: $g}) SET c.pin = c.pin + 1']), {g: int(pick([0, 1, 2]))}, {metadata: {isolation}});
  })());
  const stage = async what => { await sleep(7000); console.log(`${what}: ${confirmed.size} confirmed, leader ${await s.leader()}`); };
  await stage('mixed');
  if (!process.env.CONTROL) {
    const paused = s.running[await until('a leader', s.leader)];
    paused.kill('SIGSTOP'); await sleep(4000); paused.kill('SIGCONT');
    await stage('leader paused');
    for (const who of ['member1', 'member2']) await s.restart(who, launcher, undefined, 'SIGKILL');
    await stage('members killed and upgraded');
    for (const who of ['node1', 'node2', 'proxy1']) await s.restart(who, launcher, undefined, 'SIGKILL');
    await until('finalize', async () => (await s.cli(['admin', 'finalize'])).code === 0);
    await stage('finalized');
    await s.restart(await until('a leader', s.leader), launcher, undefined, 'SIGKILL');
    await stage('leader killed');
  }
  busy = false;
  await Promise.all(workers);
  let wrong = 0;
  const stored = new Set();
  for (const kind in KINDS) {
    const rows = await must(root[0], `MATCH ${STORED[kind]} RETURN e.g, e.n, e.id ORDER BY e.n`), next = [0, 0, 0];
    const bad = rows.filter(([g, n, id]) => n !== next[g]++ | stored.has(id) | !stored.add(id));
    console.log(`${kind}: ${rows.length} stored, ${bad.length} wrong`, bad.slice(0, 2));
    wrong += bad.length;
  }
  const lost = [...confirmed].filter(id => !stored.has(id));
  console.log(`${lost.length} lost`, errors);
  return wrong + lost.length > 0;
});
