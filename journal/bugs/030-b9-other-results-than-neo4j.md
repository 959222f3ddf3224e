# `SET`, fuzzy scores and APOC gave other results than Neo4j

**Found by** the testers of answers, applications and indexes, all models.

| What | Cause | Fix |
|---|---|---|
| `SET n += a, n += b`, with two rows on one element | Only a read of the graph began a new stage | So does a lookup in a map, such as `row.a`, which Neo4j 2026.08's plans take for a read of that property |
| Fuzzy scores | All near words had the commonest one's frequency | Each has its own |
| `addLabels`, and the maps of `apoc.merge.*` | Arguments were worked out after the first write | They are bound first. Null labels are none, and `apoc.merge.node` refuses an empty identity |
| `map.clean`, `map.fromPairs`, `map.removeKey`, `coll.pairs`, `text.capitalize`, `fromJsonMap` | Corners that nobody had compared | APOC 5.26.0's answers |

**A wrong guess.** The first fix began a stage wherever two items might set the same property. That fitted Neo4j's plans for 256 pairs of
items, but only because nearly all of them looked something up in the row. One of 150 random statements showed it.

**Cost.** None was measured. Stages used to run row by row, which would have cost the Kafka sink a read for each record, so independent
stages are now prepared for a whole batch.

**Tests.** Four cases of `known-answers.txt` failed without the fixes. All 150 random `SET` statements now agree with Neo4j.

**Left as it is.** APOC orders the keys of `toJson` by a hash table. The differences after `DELETE` and in durations that earlier entries
describe were not looked at again.
