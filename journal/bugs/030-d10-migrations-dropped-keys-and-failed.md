# neo4j-migrations dropped the keys of empty labels, and then failed

**Found by** independent testing of the clients, a model, and left open.

**Cause.** `<apply/>` drops every constraint, in the order of `SHOW CONSTRAINTS`, and a key with vertices cannot be dropped. Keys that came earlier
were gone by then, and a label that gains vertices without its key can never have one.

**Fix.** While the library holds its lock, keys with vertices are listed first, so it fails before it has dropped anything. Only vertices that the
user sees count, so the order tells nothing hidden.

**A wrong guess.** The library's own constraints were to show, without a read, that it is running. The test showed that it leaves them behind. Only
the vertex of its lock comes and goes.

**Cost.** In a database that the library has ever used, `SHOW CONSTRAINTS` scans the lock's label, and so needs every partition. Others read nothing.

**Open.** `<apply/>` still fails there. It could succeed only if a key were dropped without its vertices moving, or if `DROP` reported what has not
happened. Neither was built.

**Test.** `MigrationsApplyTest.aFailureAtAKeyWithVerticesHasDroppedNothing`, on real processes, which failed before.
