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

**Two relatives** were leads of the testers of promises and of the catalog. Both showed in the simulated cluster.

- A plain `DELETE` counted a vertex's live edges. Deleting an edge that the statement's own cutoff had hidden then stood for deleting a live one, which
  was left without its end. A transaction with cutoffs of its own now counts again when the count reaches zero.
- An edge that lacked a required property expired before the constraint's scan, and an older transaction renewed it. A change of an expiring type's
  time now checks the edge's constraints.
  The test of this first failed for another reason: a build's scan ignored cutoffs, and so refused a constraint for expired edges until a merge had
  dropped them. That is fixed too, and explains why the tester never saw the lead.

**A second tester**, a model, attacked the fix on real processes, and showed the first of those relatives. It also found these, which now have tests that failed:

- The fix held the pair for an edge that its own transaction had created, so two new edges conflicted. Only a committed edge's time holds now.
- Two `MERGE`s of a path to a vertex without a key still left two paths, since the rival's new vertex makes another pair. A `MERGE` over an
  expiring type now notes the names that it would hold, and a new time takes them. So such `MERGE`s with equal properties conflict even from different starts, as they
  always did when they create.
