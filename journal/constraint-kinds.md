# Constraints of existence and type, unique edges, and merging vertices

**Problem.** Only unique constraints on vertices existed, and a label's first one silently became its key.

**One record.** A separate list of rules would have needed its own states, fence, background build, draft, backup and import check. All of
those exist for `Unique`, so it got a `ConstraintType`. A rule of existence or type is a unique constraint without entries: its writers
read and hold the element, and its build only scans. The price is that a `SET` of a typed property is no longer blind.

**When it is checked.** Neo4j checks existence at the commit, so a later statement may supply the value. A statement therefore notes what
is still wrong in the write set, and the commit refuses that. An auto-commit statement fails at its own end.

**Unique edges.** An entry names the edge's start and id. The id is needed because a build must tell an edge from a parallel one.

- An import has ids only after it has spilled all edges, and knows which it skips later still. So edges' entries are a last step with
  segments of their own. Spilling them with the vertices' would have left entries for skipped edges.
- An edge expires without a write, so its entry would stay. A writer could take over an entry whose owner has gone. But the entry holds a
  vertex's key, which would outlive the deadline for erasure unless a sweep deleted it. That was not built, and the directory refuses the
  combination.
- Building the constraint for a million edges took 23 to 48 s on a heavily loaded machine, against Neo4j's 5.5 s.

**The key.** Refusing or no longer making a key would break programs. So a notification says what has happened, and
`OPTIONS {key: false}` declines it.

**`apoc.refactor.mergeNodes`.** Its rules were taken from 26 calls of APOC 5.26.19. By default the first vertex gets the last one's
properties, and so its key. Keeping the last vertex instead would be cheaper, but then a later row that names the first would fail. So the
first is created again under the new key, and `Replacements` carries the statement's variables along. A key cannot be a list, so `combine`
on it is refused, with the rule to write instead. With `produceSelfRel: false` and no `mergeRels`, APOC kept the edges between the merged
vertices as loops. Keystone drops them either way. A batch of calls shares one read: 1,000 merges took 94 ms at best.
