// `keystone export` fails, although no row has over 100 properties, since a header gathers the names of all earlier rows of its label until it
// passes import's limit of 2^20 characters. CONTROL=1 has as many names, but short ones.
const lib = require('../lib');
const {small, show} = require('./support');

lib.main(async () => {
  const c = small('a', 0), prefix = process.env.CONTROL ? 'p' : 'https://example.com/' + 'vocabulary/'.repeat(16);
  for (let row = 0; row < 60; row++) {
    await c.must('CREATE (n:Resource) SET n = $all', {all: Object.fromEntries(Array.from({length: 100}, (_, i) => [`${prefix}${row}_${i}`, 'x']))});
  }
  // With one core the export has one writer. With more, the graph needs up to that many times the names.
  const r = show('export', c.cli(['export', '--to', lib.scratch + '/copy'], {env: {KEYSTONE_JAVA_OPTIONS: '-XX:ActiveProcessorCount=1'}}));
  if (r.code !== 0 && !/would be longer/.test(r.err)) throw new Error('it failed for another reason');
  return r.code !== 0;
});
