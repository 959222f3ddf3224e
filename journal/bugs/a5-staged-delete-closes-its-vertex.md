# A vertex stayed writable after its staged delete had committed

**Found by** the audit of the journal and docs, and independent testing of transactions and suspected losses (all models).

**How it showed.** "Delete if closed" and "reopen if closed" both succeeded on a supernode, and the update vanished. So did new edges that
were acknowledged after a reader had seen the delete. Three racing deletes each reported the vertex's balance as theirs to pay out. Clients
that kept updating its edges starved the delete for ever.

**Cause.** The statement only put the vertex on a list, which no writer but a delete consulted. The last stage then deleted whatever the
vertex had become.

**Fix.** The statement first puts the vertex in a *closure* in the catalog, which aborts the commits in flight, and is then replayed, so that
its conditions are tested on a vertex that can no longer change. Other writers wait until the vertex is gone, and are replayed. An import of its label waits too. The label's fence around the
last stage is gone.

A closure outlives its session. A proxy that takes one over gives it a new ticket, which aborts any listing still on its way, and only then
reads the list to decide between finishing and opening. The closure holds the label and 32 bits of the hash, and no key.

A delete that an earlier release had listed gets its closure from the first proxy that starts. At first the vertex went on losing writes until
then, for half a second after an upgrade and 3 s after a restore. The directory cannot read the list, but it knows when it meets an earlier release's
catalog, which has no id secret. It then adds one closure that stands for every vertex, and a proxy removes that once all that is listed has a closure of its own.
Having each proxy read the list before its first write would have needed nothing in the directory, but would make every restarted proxy depend on
one partition, and miss a restore. The cost is that writes wait for about half a second, once. At first an import then needed a proxy to have run, as independent testing of the fix found (a model). It now reads
the list itself, and needs one only if something is listed.
An earlier release's own restores add nothing, or its log would replay differently.

At first anyone could still delete one of its edges, so that two closed neighbours would not wait for each other. Independent testing of the
fix (a model) showed that a statement which summed the edges and deleted the vertex, and a later refund of one edge, then both paid it out.
Now only the stages themselves pass. A statement that would list a vertex waits for any listed neighbour, before it has anything to lose.

**Cost.** Writes to the vertex, and so deletes of its neighbours, wait for the whole delete, and fail as retryable after 20 s. The statement runs twice, and each closure
replays the writes in flight once. If another proxy takes over from one that stood still for several seconds, the first one's client is told
that the delete has begun, where it used to get too low a count. Not measured.

**Tests.** `ClosedVertexTest`, with the broken rules I3a to I3c, and `InheritedClosureTest` and `InheritedDeleteTest`, with I3e.

**On the way.** In the simulator the delete at first made no headway. Waiting writers kept their snapshots, and so did background work
while it paused, which held back the very flushes that the delete needed for room. Both now let go first. The simulator had never run the
proxies' janitor, and now does.
