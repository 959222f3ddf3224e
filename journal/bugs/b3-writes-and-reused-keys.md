# A writing clause saw its own work, or lost track of a reused key

**Found by** independent testing (models) of Cypher, and of suspected losses.

| How it showed | Cause | Fix |
|---|---|---|
| `UNWIND range(1, 9000) AS i CREATE (:P {first: NOT EXISTS { (:P) }})` stored false from row 8,193 on. A `DELETE` with a subquery deleted too much | The planner assumed that these clauses evaluate all rows first, but the step works in pieces | Their subqueries and computed targets are worked out into slots before the step, which waits for all its input |
| A deleted vertex from a `UNION`'s first part deleted the new one that its second part made with the same key | Rows that a union had passed on were not brought up to date | A writing union in a subquery holds its rows until its last part has run |
| `SET a['x'] = a.y, a['y'] = a.x` did not swap | Only plain names were grouped | A name in quotes is a plain name |
| A batch deleted a vertex that an earlier batch, or another transaction, had created with the key of the one that was matched | A vertex value is a label and a key, and each batch reread it by those | Creation stamps, below |

**A wrong guess.** The plan was to group every computed assignment. Neo4j groups only literals: with `WITH 'x' AS p`, it runs
`SET a[p] = ...` item by item, as Keystone already did.

## Creation stamps

Comparing rows cannot tell an update from a delete and a create, and primaries forget deletes at a flush. So a keyed vertex gets a hidden
property, a number that was never used before. A value that leaves one of a statement's transactions takes its vertex's stamp along, and is
a deleted vertex in the next unless the stamp is the same. This one mechanism also covers the statement's own batches, so replacements need
not outlive a transaction. It mended a third case too, in which a deleted vertex that a batch returned showed an internal id.

Stamping every vertex of every database would cost space for a case that most never meet. So stamps begin when the property gets its name,
which the first batched statement that carries stored values makes. That statement then starts again, so that its version is after the
name. Whoever re-creates a key later has seen the delete, and so the name. That argument had a hole, which independent testing (a model) found: one
transaction can delete and re-create a key, and be open when the name is made. Such a transaction now makes the name itself.

Making the name at the first delete was rejected: a team at its quota of names could then not have deleted anything. Failing on doubt for
imported vertices was rejected too, since any schema change would then have ended a long statement. Imports stamp their vertices.

At first all deleted vertices left a batch under one stamp, so [those that had one key were equal](found-deleted-vertices-equal-after-batches.md).

**Cost.** One read of stamps for each 8,192 rows that carry keyed vertices into batches, and one in each batch that returns some. From the
first such statement on, each new keyed vertex has one more integer. An import that is reading its files at that one moment fails, and must
be run again. Not measured.

**Tests.** Four paragraphs of `known-answers.txt`, `ReusedKeysTest` and `StampedImportTest`.

**A regression.** Independent testing of the fix (a model) found that a team at its quota of names could no longer delete a vertex and use its
key again, since the stamp's name was charged to it. That name now counts against no team (`NameLimitsTest`).
