CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE;
UNWIND range(0, 1999) AS id CREATE (:Person {id: id, name: 'p' + toString(id), score: id / 7.0, active: id % 2 = 0});
// In parts, since the nodes have so little memory that they would refuse it whole.
UNWIND range(0, 999) AS n MATCH (a:Person {id: n % 2000}), (b:Person {id: n * 7 % 1999}) CREATE (a)-[:KNOWS {since: n}]->(b);
UNWIND range(1000, 1999) AS n MATCH (a:Person {id: n % 2000}), (b:Person {id: n * 7 % 1999}) CREATE (a)-[:KNOWS {since: n}]->(b);
UNWIND range(2000, 2999) AS n MATCH (a:Person {id: n % 2000}), (b:Person {id: n * 7 % 1999}) CREATE (a)-[:KNOWS {since: n}]->(b);
UNWIND range(3000, 3999) AS n MATCH (a:Person {id: n % 2000}), (b:Person {id: n * 7 % 1999}) CREATE (a)-[:KNOWS {since: n}]->(b);
MATCH (a:Person {id: 1}) MERGE (t:Tag {name: 'new'}) MERGE (a)-[e:HAS]->(t) ON CREATE SET e.at = datetime() RETURN a, e, t;
MATCH (a:Person {id: 2}) SET a.score = a.score + 1;
MATCH (a:Person {id: 3}) DETACH DELETE a;
MATCH (:Person {id: 5})-[k:KNOWS]-(:Person)-[l:KNOWS]->(c) WHERE k.since < l.since
RETURN c.name AS name, sum(l.since) AS total, count(DISTINCT CASE WHEN c.active THEN c END) AS active ORDER BY total DESC LIMIT 3;
MATCH (a:Person) WHERE a.id < 3 OPTIONAL MATCH p = (a)-[:KNOWS*1..3]->(a) RETURN a.id, collect(length(p));
// Each kind of read and operator. The cache keeps the lambdas that ran, and the JVM compiles any other as a trap.
MATCH (a:Person {id: 5})-[:KNOWS]->()-[k:KNOWS]->(c:Person) WHERE c.score > 1 RETURN sum(k.since), avg(c.score), min(c.name), max(k.since);
MATCH (a:Person {id: 5})<-[k:KNOWS]-(b) WHERE b.name STARTS WITH 'p' AND k.since IN [1, 2, 3] RETURN b, k, properties(b), labels(b), type(k);
MATCH (a:Person {id: 5})-[k:KNOWS]->(b) RETURN b.id ORDER BY k.since DESC SKIP 1 LIMIT 2;
MATCH (a:Person) WHERE a.active AND a.name IS NOT NULL RETURN count(*);
MATCH (a:Person) WITH collect(a.id) AS ids RETURN size(ids), [id IN ids WHERE id < 3 | id * 2], reduce(sum = 0, id IN ids | sum + id), any(id IN ids WHERE id = 1);
MATCH (a) RETURN DISTINCT a.active ORDER BY a.active;
MATCH (a:Person) RETURN a ORDER BY a.score DESC LIMIT 2;
MATCH ()-[k:KNOWS]->() WHERE k.since = 7 RETURN count(*);
MATCH (a)-[k:KNOWS]->(b) WHERE k.since < 3 OR k.since > 3998 RETURN a.name, k, b.name;
MATCH (a:Person {id: 5}), (b:Person {id: 9}) MATCH p = shortestPath((a)-[:KNOWS*..8]-(b)) RETURN p;
MATCH (a:Person {id: 5})-[:KNOWS*1..4]-(b) RETURN count(DISTINCT b);
MATCH (a:Person {id: 5}) WHERE EXISTS { (a)-[:KNOWS]->() } RETURN COUNT { (a)--() }, a {.id, .name};
UNWIND [5, 6] AS id MATCH (a:Person {id: id}) CALL (a) { MATCH (a)-->(b) RETURN b LIMIT 1 } RETURN b.id AS id UNION RETURN 0 AS id;
UNWIND range(1, 5000) AS n RETURN sum(n % 7), count(DISTINCT coalesce(toFloat(n), 0.0));
CREATE INDEX FOR (p:Person) ON (p.score);
CREATE INDEX FOR ()-[k:KNOWS]-() ON (k.since);
CALL db.awaitIndexes(30);
MATCH (a:Person) WHERE a.score = 1.0 RETURN a.id;
MATCH (a:Person) WHERE a.score > 280 RETURN a.id ORDER BY a.score LIMIT 2;
MATCH ()-[k:KNOWS]->() WHERE k.since > 3997 RETURN k.since;
MATCH (a:Person {id: 6})-[k:KNOWS]->() SET k.since = 0, a += {seen: true} REMOVE a.active WITH a MATCH (a)-[k]-() RETURN sum(k.since);
MATCH (:Person {id: 7})-[k:KNOWS]->() DELETE k;
UNWIND range(1, 100) AS n CREATE (:Note {n: n});
