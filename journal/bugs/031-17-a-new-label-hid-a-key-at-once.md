# A statement's new label hid a key from it at once

**How it showed.** For a user with `DENY READ {id} ON GRAPH * NODES Masked`, the first `MATCH (n:Account) SET n:Masked SET n.copy = n.id` read
null for the key, and so removed a stored `copy`.

**Cause.** Whether a label's key shows follows from the names of marks in the catalog. A statement makes its names before it runs, and no rollback
takes them back. So the same happened in three more ways: when the proxy ran the statement again, to the earlier statements of a replayed
transaction, and to every batch of `IN TRANSACTIONS`.

**Fix.** A statement sees what it could see when it began. It notes how many names there were, and only marks among those hide a label's keys
(`VisibleGraph.asFound`). `Inputs` keeps the count for replays, and batches share it. A replay or a later batch can meet a stored vertex that
really has the newer mark. Its key must not show, and null would be the old loss, so the statement fails with `Forbidden`.

| What lost | Why |
|---|---|
| Leaving out the new marks only in the attempt that made them | A conflict would bring the loss back, by timing |
| Hiding the key as soon as a privilege could hide it | The simplest. But the copy is then always null, and users who look up `Account` by `id` today would find nothing |
| Refusing the first use of such a label | It loses nothing, but refuses a permitted write |
| A scan for the new mark at each replay | It cannot tell an earlier batch's marks from a rival's |
| Keeping the keys with no check | A long statement in batches could read the keys of vertices that others create hidden |

**Cost.** That one statement reads the marks of every vertex of the label that it meets. A statement in batches that meets a vertex which an earlier
batch has masked now fails, where it went on with null keys. Running it again works, with the keys hidden.

**What stays.** Once the name exists the key is hidden, even if its statement failed. So a client's own second try reads null, as the manual says.

**Tests.** `OwnLabelsTest`, with the variants Sec5 and Sec6, and `LimitedUserTest.aStatementSeesWhatItFoundAndWhatItWrote`, whose statements set labels that
no vertex has had. Not checked: real processes, and concurrent batches.
