# The feed showed hidden keys, and named vertices otherwise than the graph

**Found by** the tester of derived data (`finds/040-feed`: `release-changes-ids-in-a-limited-feed.js`, `feed-shows-a-hidden-key-declared-meanwhile.js`
and `feed-names-an-end-by-its-old-key.js`).

## During and after a release

**How it showed.** A user could not read `email` on `Vip` vertices, and so on none. While the key was released, its feed named vertices
`s:1:new0@x`, and `o:…` before and afterwards, so its copy kept deleted vertices. Afterwards it read the key on every other vertex.

**Cause.** "Hidden on all" was enforced only for the key in the id. A release repeats the value in the row, where the vertex's own labels
decided. The feed then took a state that had the value as leave to use the plain id: it had a second rule for ids, beside the one that it
used for shards.

**Fix.** `VisibleGraph` hides a present or former key in every row of the label if it is hidden on any. `Subjects.hidesKeyOf` is the feed's
only rule, for the id, the keys and the state. Events are rendered when they are read, so those already archived are mended too.

## A relabelling that was open while a key changed

**How it showed.** A transaction unsealed a vertex, and committed after another label had got a key. The revealed edge's far end was named by
an id with the hidden key in it. After a release, the end was named by its old value, which another vertex had taken.

**Cause.** A relabelling stores the keys of all labels as of its snapshot, but its commit passed every rise of the fence that was not about a
label which it wrote (C5).

**Fix.** Such a commit passes only if the keys and key constraints are what they were. It is otherwise replayed.

Putting all labels into its scope was the first idea. That misses a label that is made after the snapshot, which was the tester's case. So the
proxy decides alone, and does not let the directory pass later rises for it. That costs such a commit one more tick for each rise.

**What 0.4.0 has archived.** A text in an id can only be a key, so such an end is now opaque even if its commit knew of no key. An integer
cannot be told from a generated one. It shows until that history ages out, as does an end's old key.

**Test.** `KeysInFeedTest`, and the broken variant C5j.
