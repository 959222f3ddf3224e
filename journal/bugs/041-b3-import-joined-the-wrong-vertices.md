# `import` joined edges to the wrong vertices, or skipped them

**Who found it.** The testers of files, of keys, of applications and of earlier leads, all models.

**How it showed.** Rows that all named one address went to two vertices, since a client moved it meanwhile. `from_account_number` was looked up by `id`. The same
flag went by `id` in one import and by `number` in the next. One edge's ends went by two properties. Clients that were being loaded as `Client:Person` were
missing as ends in `Person`. After a key's release, files with a `:LABEL` column were refused, and so were Neo4j's files with a bare `:ID` once keys were declared.

**Cause.** Each file worked out for itself what identifies its vertices, by the flag's label alone. An id space stood for a file's column, a constraint and a table
all at once. Values were looked up batch by batch, each at a new version.

**Fix.**

- `LabelIdentity` names the four states of a key. `Labels.identify` alone decides what a column of ids is to a label, for the flag's label and for each that a row names.
- `EndSpaces` collects every reading of an end, and refuses unless there is one. A heading can only stop an import, and never chooses. The property is printed.
- `Lookups` keeps one table for each constraint that ends go by, filled from every row that it binds.
- `EndsByValue` runs behind the fence, which covers every label that the constraint binds by then.

| Option for values | Verdict |
|---|---|
| Look them up early, check the owners behind the fence, and read again if one has changed | A label whose values keep moving would never load |
| Fence before the edges are read | Writers would wait for all of the parsing |
| Join the edges with the spilled entries, with no table in memory | A cell such as 7 has two entries in different buckets, so it takes several more shuffles |
| Spill such edges with their values, and look those up behind the fence | Chosen |

**Found on the way.** The advice to name the ends' columns dropped `@property` from the flag, so following it went by the key. Ends were read as text if their
label's integer keys came from rows with a `:LABEL` column, and then none was found. A flag's label overrode the property in `:START_ID(A@number)`.

**A gap in the first fix.** Once a key could come from its own column, such rows had two ids, and a flag's label chose the key even for ends headed `:START_ID`. Those
now go by their id space, and plain columns stop the import.

**A wrong guess.** Comparing all declared id columns of a label refused a graph that has both the keys 7 and `'7'`, which is allowed.

**Cost.** Edges that go by values are spilled once more, and writers wait during the lookups. The fence keeps answers true, so they are cached. These are single runs
on four shared cores, with 3 million edges among 500,000 vertices:

| Import | 0.4.0 | Now |
|---|---|---|
| By keys | 5.0 to 6.5 s | 5.4 to 5.6 s |
| By a constraint, with the vertices | 16.9 s | 10.7 s |
| By a constraint, to stored vertices | 19.1 s, about 2.5 s of it fenced | 9.4 s, about 4 s of it fenced. Without the cache, 23.4 s and over 8 s |

A label with no key and several unique properties needs `Label@property`
in an import of edges alone. Whether a heading names a stored property that is not unique is judged by a sample of 16 vertices a partition.

**Tests.** `EndPropertiesTest`, in which a lookup before the fence fails. `ImportStoriesTest` runs generated stories with a key that is released at a random step,
and with no key, through imports and an export.
