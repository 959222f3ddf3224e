# A null for an unused name left a write blind

**How it showed.** One transaction ran `SET a += $changes` with `{state: 'open', frozenFor: null}` while nobody had used the name `frozenFor`.
A rival committed `{state: 'frozen', frozenFor: 'fraud'}` first. Both were confirmed, and the vertex kept half of each.

**Cause.** A null whose name had no token was dropped from the patch. What was left removed nothing, so no row was read, the transaction was
blind, and its shared hold passed the rival. That the catalog lacks a name is an answer about the graph, but each caller had to remember to say
so. Tests of labels did, in five places.

**A relative.** `id(c) = $id` and `elementId(c) = $id` dropped an id whose label the catalog lacked, with no read. A write that was guarded by
the absence of that vertex was blind too. A later check found that it still was for `MATCH (c:!Account) WHERE id(c) = $id`, if the negation
left the planner only one label. The id's label is now looked up first in every case.

| Option | Verdict |
|---|---|
| Note the read in `Properties` | One more caller that must remember. It would have missed the ids |
| Make a token for a null's name too | Removals would use up names, which are limited and never freed |
| Let the graph note every failed lookup, for whatever purpose | `row.amount` on a parameter's map, and a name that is about to be made, would end blindness in the main job |
| Hide `Catalog` behind a type with no lookups | The compiler would enforce it, but some hundred uses of keys, constraints and indexes would need wrappers |
| **One class for lookups, and a rule in `ArchitectureTest`** | Chosen |

`NameLookup` reports each answer that rests on absence: to the write set while a statement runs, and to the plan while it is made, which tells
the write set each time that it is used. `noteLabelTest` and its callers are gone: `LabelPlanner` asks for the marks only when it needs them, and
asking is what ends blindness. The rule leaves out procedures, whose call ends blindness anyway, warnings, and the name of the creation stamp,
whose absence tells nothing of any element.

Two lookups were taken away, so that they do not end blindness: that of a map's key in `row.amount`, and those of nulls in a new element's map.

**Cost.** A write with a null for an unused name holds its vertex exclusively, as it does once the name is in use. So does a transaction that
uses such a name on a vertex that it has just created, where a used name would leave it blind. Speed was not measured. The change adds one pass
over a column of maps to each property that is read from it.

**Tests.** `UnusedNamesTest` has 20 removals, 25 guards and 9 writes that must stay blind. Each runs with unused names, from its cached plan, and
after a rival has used the names. Ten removals and both guards by id failed before. On real processes, nine forms of removal ran in an open
transaction beside a rival's first use: five left a mixture on 0.3.1, and none now.

**Not checked.** Limited users, and long runs that move (I5), which by their rule do not move once the names have changed. The rule in
`ArchitectureTest` cannot see a conclusion that is drawn from the length of `Tokens.names()`. The planner's remaining uses of that bound scans,
which end blindness themselves. The simulator has no workload with first uses of names.
