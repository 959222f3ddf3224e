RETURN toString(point({x:1,y:2})), toString(point({x:1,y:2,z:3.5})), toString(point({latitude:1,longitude:2})), toString(point({latitude:1,longitude:2,height:1e21}))
RETURN point({latitude:1,longitude:190}), point({latitude:1,longitude:-180}), point({latitude:1,longitude:180}),point({latitude:1,longitude:540}),point({latitude:1,longitude:-540}), point({x:-190.1,y:2,srid:4326}), point({latitude:1,longitude:2,z:3})
RETURN point({latitude:91,longitude:1})
RETURN point({x:0.0/0.0,y:1})
RETURN point({x:1.0/0.0,y:1})
RETURN point({x:null,y:1}), point(null), point({x:1,y:1,z:null}), point({x:1,y:1,foo:null}), point({x:1,y:1,crs:null})
RETURN point({x:1,y:1,foo:2})
UNWIND [{X:1,Y:2}] AS m RETURN point(m)
UNWIND [{x:1}] AS m RETURN point(m)
UNWIND [{}] AS m RETURN point(m)
RETURN point({x:'1',y:2})
RETURN point({x:true,y:2})
RETURN point({x:1,y:2,crs:'WGS-84'}), point({x:1,y:2,z:3,crs:'cartesian-3D'}), point({x:1,y:2,z:3,srid:4979}), point({x:1,y:2,height:3})
RETURN point({x:1,y:2,crs:'foo'})
RETURN point({x:1,y:2,srid:1})
RETURN point({x:1,y:2,srid:7203.0})
RETURN point({x:1,y:2,crs:1})
RETURN point({x:1,y:2,srid:7203,crs:'cartesian'})
RETURN point({x:1,y:2,z:3,crs:'cartesian'})
RETURN point({x:1,y:2,crs:'cartesian-3d'})
RETURN point({latitude:1,longitude:2,crs:'cartesian'})
RETURN point({latitude:1,longitude:2,x:3,y:4}), point({latitude:1,longitude:2,z:3,height:4})
RETURN point(point({x:1,y:2}))
WITH point({latitude:1,longitude:2,height:3}) AS p RETURN p.x,p.y,p.z,p.latitude,p.longitude,p.height,p.crs,p.srid,p.X
WITH point({x:1,y:2}) AS p RETURN p.z
WITH point({x:1,y:2}) AS p RETURN p.latitude
WITH point({x:1,y:2}) AS p RETURN p.foo
WITH point({x:1,y:2,z:1}) AS p RETURN p.height
WITH point({x:1,y:2}) AS p RETURN p{.x}
WITH point({x:1,y:2}) AS p, point({x:2,y:3}) AS q RETURN p<q,p<=q,p<=p,p>=p,p<p,p=q,p<>q,p=1,[p]<[q],[p,1]<[p,2], point({x:0.0,y:1})=point({x:-0.0,y:1})
UNWIND [point({x:0.0,y:1}),point({x:-0.0,y:1})] AS p RETURN count(DISTINCT p), collect(toString(p))
UNWIND [point({x:2,y:1}),point({x:1,y:2}),point({x:0,y:0,z:0}),point({latitude:1,longitude:2}),point({latitude:1,longitude:2,height:1}),'a',[1],date('2020-01-01'),datetime('2020-01-01'),{a:1}] AS p RETURN toStringOrNull(p) ORDER BY p
RETURN point.distance(point({x:0,y:0}),point({x:3.1,y:4})), point.distance(point({x:0,y:0,z:1}),point({x:3,y:4,z:7})), point.distance(point({x:0,y:0}),point({x:3,y:4,z:1})), point.distance(null,point({x:1,y:1}))
RETURN point.distance(point({latitude:48.1,longitude:11.6}),point({latitude:40.4,longitude:-3.7})), point.distance(point({latitude:48.1,longitude:11.6,height:100}),point({latitude:48.2,longitude:11.7,height:5000})), point.distance(point({latitude:0,longitude:0}),point({latitude:0,longitude:180}))
UNWIND [1,'a'] AS x RETURN point.distance(x,point({x:1,y:1})), point.withinBBox(x,point({x:1,y:1}),point({x:1,y:1})), point.withinBBox(point({x:1,y:1}),x,point({x:1,y:1}))
RETURN point.distance(1,2)
WITH point({x:1,y:1}) AS p RETURN point.withinBBox(p,p,p), point.withinBBox(p,point({x:2,y:2}),point({x:0,y:0})), point.withinBBox(p,point({x:0,y:0,z:0}),point({x:2,y:2,z:2})), point.withinBBox(p,null,p)
UNWIND [[180,55],[0,55],[-179,55]] AS c WITH point({longitude:c[0],latitude:c[1]}) AS p RETURN point.withinBBox(p,point({longitude:179,latitude:50}),point({longitude:-179,latitude:60})), point.withinBBox(p,point({longitude:-179,latitude:60}),point({longitude:179,latitude:50}))
RETURN point({x:1,y:1}) IS :: POINT, [point({x:1,y:1})] IS :: PROPERTY VALUE, [point({x:1,y:1}),point({x:1,y:1,z:1})] IS :: PROPERTY VALUE
RETURN 'a'+point({x:1,y:1})
CREATE (n:PP {a:[point({x:1,y:1}),point({x:1,y:1,z:1})]}) RETURN n.a
CREATE (n:PP {latitude:1,longitude:2,name:'x', a:[point({x:1,y:1})]}) RETURN point(n), n.a
UNWIND [point({x:2,y:1}),point({x:1,y:2})] AS p RETURN min(p), max(p), toStringList(collect(p)), toIntegerOrNull(max(p))
CREATE POINT INDEX pi FOR (n:F) ON (n.at) OPTIONS {indexConfig:{`spatial.cartesian.min`:[-100.0,-100.0]}}
CREATE TEXT INDEX ti FOR (n:F) ON (n.name)
CREATE TEXT INDEX ti2 FOR (n:F) ON (n.name,n.x)
CREATE FULLTEXT INDEX fi FOR (n:F|G) ON EACH [n.name,n.city]
CREATE FULLTEXT INDEX fi2 FOR (n:F) ON EACH [n.name] OPTIONS {indexConfig:{`fulltext.analyzer`:'nope'}}
CREATE FULLTEXT INDEX fi3 FOR (n:F) ON EACH [n.name] OPTIONS {indexConfig:{foo:'nope'}}
CREATE FULLTEXT INDEX fr FOR ()-[r:R|S]-() ON EACH [r.memo] OPTIONS {indexConfig:{`fulltext.analyzer`:'english',`fulltext.eventually_consistent`:true}}
CALL db.awaitIndexes()
SHOW INDEXES YIELD name,type,labelsOrTypes,properties WHERE type<>'LOOKUP' RETURN * ORDER BY name
CALL db.index.fulltext.listAvailableAnalyzers() YIELD analyzer,stopwords RETURN analyzer
CREATE (a:F {id:1,name:'Orla Venwick',city:'Oslo'}),(b:G {id:2,name:['Orla','Fenwick Kemp'],city:'Orla'}),(:F:G {id:3,name:'Tobrin van der Venwyck'}),(:F {id:4,name:42}),(:F {id:5}),(:F {id:6,name:''}),(:H:F {id:7,city:'oslo east'}), (a)-[:R {memo:'paying the invoices'}]->(b), (a)-[:S {memo:'invoice paid'}]->(b)
CALL db.index.fulltext.queryNodes('fi','orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','orla AND oslo') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','name:orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','venwick~') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','venwick~0.7') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','"orla fenwick"') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','"tobrin venwyck"~2') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','*') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','*:*') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','name:*') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','-orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','*:* -orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','NOT orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','orla -kemp') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','*wick') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','V?NW*') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','/ven.*k/') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','name:[a TO p]') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','orla^3 oslo') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','nope:orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','42') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi',' ') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','orla AND') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','"orla') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','?!') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','.') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','ab~') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','name:(orla oslo)') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','Orla-Venwick') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','venwick~3') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi','/[/') YIELD node,score RETURN node.id,round(score,5) AS s ORDER BY s DESC, node.id
CALL db.index.fulltext.queryNodes('fi',null)
CALL db.index.fulltext.queryNodes('nope','a')
CALL db.index.fulltext.queryNodes('ti','a')
CALL db.index.fulltext.queryNodes('fr','a')
CALL db.index.fulltext.queryRelationships('fr','invoicing') YIELD relationship, score RETURN relationship.memo, round(score,5) ORDER BY relationship.memo
CALL db.index.fulltext.queryNodes('fi','orla oslo',{skip:1,limit:1}) YIELD node RETURN node.id
CALL db.index.fulltext.queryNodes('fi','orla oslo',{limit:1.0,foo:1}) YIELD node RETURN node.id
CALL db.index.fulltext.queryNodes('fi','orla oslo',{limit:-1}) YIELD node RETURN node.id
CALL db.index.fulltext.queryNodes('fi','orla oslo',{limit:0}) YIELD node RETURN node.id
CALL db.index.fulltext.queryNodes('fi','Orla oslo',{analyzer:'whitespace'}) YIELD node RETURN node.id
MATCH (n:F) WHERE n.name CONTAINS 'enw' OR n.name ENDS WITH '' RETURN n.id
CREATE CONSTRAINT ru FOR ()-[r:R]-() REQUIRE r.memo IS UNIQUE
SHOW REL UNIQUE CONSTRAINTS YIELD name, type, entityType, labelsOrTypes, properties, ownedIndex, propertyType RETURN name, replace(type, '_PROPERTY_', '_') AS typeInCypher5, entityType, labelsOrTypes, properties, ownedIndex, propertyType
MATCH (a)-[r:R]->(b) CREATE (b)-[:R {memo: r.memo}]->(a)
MATCH (a)-[:R {memo: 'paying the invoices'}]-(b) RETURN a.id, b.id
CREATE CONSTRAINT FOR (n:F) REQUIRE n.x IS :: MAP
CREATE CONSTRAINT FOR (n:F) REQUIRE n.x IS :: LIST<INTEGER>
CREATE CONSTRAINT FOR (n:F) REQUIRE n.x IS :: INTEGER NOT NULL
CREATE CONSTRAINT FOR (n:F) REQUIRE (n.x, n.y) IS NOT NULL
CREATE CONSTRAINT FOR (n:F) REQUIRE n.x IS REL KEY
