# A statement read two values for a hidden property that it had set

**How it showed.** After `SET n.balance = 5`, a later `MATCH` gave null for `m.balance` beside `{balance: 5}` for `properties(m)`, if the first label hid
the property or the vertex was new. Edges had the same fault, which no row listed. Each setting also took 112 bytes, even of one property.

**Cause.** Remembered rows had the statement's values. The filter of reads knew of them only for stored vertices, and only after it had already
struck out the properties that never show.

**Fix.** Every value that a statement has written shows to it, on any element. `OwnSight` owns that rule. As a read starts, it looks among the changes
that the read is sent with, and says which values are the statement's. A later write is not among them, so its stored value cannot show. That replaces
`firstSet` and its counter. Memory counts once for an element's property, and not at all for a new vertex.

| What lost | Why |
|---|---|
| A hidden property stays null even for its writer | It needs no record. But `SET n.balance = 5, n.copy = n.balance` would remove a stored `copy`, and the manual promised otherwise |
| Values show until the transaction ends | The write set alone could tell for vertices. But an edge's change holds its hidden properties too, and a later statement's answers would change |
| Adding the missing cases to `firstSet` | A number for each setting, and 112 bytes for each new vertex |

**Cost.** A read that takes such values along, and uses a hidden property, is filtered in the proxy. A written hidden property of an edge takes 112 bytes, once.
A hidden key stays null for its writer, since a key shows on all vertices of a label or on none.

**Tests.** `OwnLabelsTest`, with the variant Sec4, `OwnSightTest`, and `LimitedUserTest.aStatementSeesWhatItFoundAndWhatItWrote`. Not checked: real processes, and full-text
searches after a write in one statement.
