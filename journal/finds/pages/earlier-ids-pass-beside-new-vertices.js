// An import gave A the ids of a bare :ID. A later file of edges with those ids is refused, as import.md promises, unless the same import also
// adds a vertex of A. Then the ids are read as keys, and other vertices are joined, with exit 0. CONTROL=1 leaves the new vertex out.
const {cluster, main, scratch} = require('../lib'), fs = require('fs'), path = require('path');
const file = (name, text) => (fs.writeFileSync(path.join(scratch, name), text), path.join(scratch, name));

main(async () => {
  const c = cluster(['--memory', '128m', '--partitions', 4]);
  await c.must('CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE');
  if (c.cli(['import', '--nodes', 'A=' + file('a.csv', ':ID(A),id:long,name\n0,1,Ann\n1,0,Bo\n')]).code) throw new Error('the first import failed');
  for (const [type, vertices, flag, ends] of [
    ['PLAIN', 'id,name\n5,Cy\n', ':A:A', 'from,to'], ['MARKED', 'id:ID(A),name\n6,Di\n', '', ':START_ID(A),:END_ID(A)']]) {
    const more = process.env.CONTROL ? [] : ['--nodes', 'A=' + file('more.csv', vertices)];
    console.log(ends, 'exits with', c.cli(['import', ...more, '--edges', `${type}${flag}=${file('e.csv', ends + '\n0,1\n')}`]).code);
  }
  const edges = await c.must('MATCH (a)-[e]->(b) RETURN a.name, type(e), b.name');
  console.log('the files mean Ann to Bo, and the graph has', JSON.stringify(edges));
  return edges.some(([from]) => from !== 'Ann');
});
