# An expiry is no delete, and conflicted with nothing

**Found by** the tester of commits, a model.

**Two edges from two `MERGE`s.** One matched an edge and renewed its time. The cutoff passed the old time, so the other found none and created
one. Both committed, since only a creating `MERGE` held the pair. A change of the time of an expiring type's edge now holds it too (E6). The
cost is that such changes of two parallel edges conflict, and one is replayed.

**An edge without its end.** A statement matched an edge, raised the cutoff past it, deleted its start, and gave it a new time. The delete's
read no longer saw the edge, and only edges that the statement had *written* were remembered. A change of an expired edge whose end is
deleted now does nothing, as for a deleted edge. Treating every edge with a deleted end as deleted would be wrong, since `DELETE a` may come
before `DELETE r`.

**Tests.** The new cases of `ExpiredWriteTest`. The first version of the one for `MERGE` expected the first commit to fail. It succeeds,
rightly: its replay matches the rival's edge.
