// Once a batch has committed, an error loses all from ", retry" on, even if those are the user's own words. CONTROL=1 says "come back".
const {cluster, main} = require('../lib');

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 4]);
  const text = `Locked, ${process.env.CONTROL ? 'come back' : 'retry'} with order 4711`;
  const {error} = await c.run(
    'UNWIND [1, 2] AS i CALL (i) { CREATE (:Z) WITH i CALL apoc.util.validate(i = 2, $text, []) } IN TRANSACTIONS OF 1 ROW', {text});
  console.log(error);
  if (!/Locked/.test(error)) throw new Error('the guard did not fail');
  return !error.includes(text);
});
