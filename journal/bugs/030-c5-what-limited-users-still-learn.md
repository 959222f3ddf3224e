# What a limited user can still learn

**Found by** the checks of the fixes of C5 and C6, by models. None of the designs below was built.

## That a vertex has hidden edges

A user who may delete a vertex can be answered in three ways if it has an edge that is hidden from that user. Deleting the edge is a write without the
right. Keeping it leaves an edge without an end. Refusing tells of it, unless every delete is refused, which makes the privilege useless. A merge deletes
a vertex, so the same holds. No fix exists, and 0.3.0 promised the refusal.

**Test.** `HiddenDataTest.aDeleteOrAMergeTellsNothingOfHiddenEdges`, expected to fail.

## A vertex's events from before a label hid it

The list in the page on rights lacked this in 0.3.0, but the page on the feed promised it: a cursor always gives the same events, and a vertex that
gains a denied label shows as deleted. To drop the earlier events would break the first, and renumber `seq` under a consumer. The deletion would still give
the vertex's last visible state. So the list was incomplete, and the behaviour is as it was. Nothing from after the label shows.

**Test.** `HiddenDataTest.aCursorGivesTheSameEventsOnceALabelHidesTheirVertexAndThenItsDeletion`.

## The partition of a hidden key

A shard is a range of partitions, and a transaction's vertices come by partition. With 1,024 partitions that tells 10 bits of a hash that has no
secret. Either way tells the same, so both must change.

| Design | What stands in its way |
|---|---|
| The proxy shards hidden keys by a digest with the secret | A consumer that has cursors from 0.3.0 would get a vertex's events in two shards, out of order. Each shard would also read the whole feed |
| Nodes order vertices by that digest | A transaction can be archived twice, and readers drop repeats by their places. All nodes must change at one version |

A fix exists: a flag in the feed's setting, made when it is turned on, which selects both. That changes the catalog's format, and would not
help a feed that is already on. It stays open.

**Tests.** Two of `HiddenKeyOrderTest`, expected to fail.

## A cursor that is refused at a vertex with many edges

This needs a cursor from before a privilege first named the label. The reader cannot work the edges out, since flushes have passed that version. Only archiving
them for every label would do, which [lost](030-b4-edges-that-come-into-sight.md): each `SET v:Flagged` on a supernode would hold the archive up, and with it
the point to which a lost cluster can be restored. A change of rights calls for a new copy anyway, and the refusal says to take one.

**Test.** `SightInFeedTest.aLaterPrivilegeGetsManyEdgesToo`, expected to fail.
