// `keystone export` fails with "Too many open files" on a small graph with many labels and types, since each of its threads keeps a file open for
// every combination of a type, a start's label and an end's label. CONTROL=1 has as many edges, under one label.
// The command gets 16,384 descriptors, or the machine's limit if that is lower.
const lib = require('../lib'), cp = require('child_process');
const {small, show} = require('./support');

lib.main(async () => {
  const c = small('a', 0);
  for (let i = 0; i < 40; i++) await c.must(`CREATE (:Label${process.env.CONTROL ? 0 : i} {number: ${i}})`);
  for (let i = 0; i < 12; i++) await c.must(`MATCH (a), (b) CREATE (a)-[:TYPE${i}]->(b)`);
  const r = show('export of 40 vertices and 19,200 edges', lib.cli(
    ['-c', 'ulimit -n 16384 2>/dev/null; exec "$@"', 'bash', lib.launcher, 'export', '--dir', c.dir, '--to', lib.scratch + '/copy'], {command: 'bash'}));
  if (r.code !== 0 && !/Too many open files/.test(r.err)) throw new Error('it failed for another reason');
  return r.code !== 0;
});
