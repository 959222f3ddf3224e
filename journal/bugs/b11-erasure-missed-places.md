# B11: erasure missed several places

**Found by** the audit of the journal and docs, and by independent testing of storage, of the operators' tools and of suspected losses
(models). There were eight scripts. In each, deleted or expired data was still stored after `admin erase` had returned, or after the deadline.

| What stayed | Cause | Fix |
|---|---|---|
| Edges that had expired just before the command | The catalog thins out its past cutoffs, so a partition whose turn came late was judged by an older one | The request carries the cutoffs. A merge uses them once its manifest has reached the request's version |
| An edge whose time is -2^63 | The segment's writer took that for no time | It tests the type too. A segment of an earlier release counts as if it had one |
| A deleted vertex's key, in the far half of an expired edge | A delete does not see expired edges, and scheduled purges did not count them | A segment that may hold expired edges makes a purge due once it is as old as a hidden row would have to be |
| A text that had become an index's common value | The catalog held it for good | Only booleans and absence become common values. Proxies withdraw a stored text when they start |
| An import's late uploads, and those that release 0.1.0 forgot | A session's folder was listed once | Each round, and the command, list all imports (`OrphanedImports`) |
| What the bucket's former holder wrote in later terms | A sweep ignored the tenure | Objects of an earlier tenure go, unless a manifest names them |
| An upload that arrived after it was given up | The client forgot it | `LateUploads` deletes it again for 15 minutes, and the command says that it may arrive |

**The dangerous part** is the sweep of imports, since running imports upload to the same folders. It deletes only what no manifest names and
whose session the directory has retired (`SessionCensus`). A deposed primary's manifest could lack a later import, so the node waits for an
image as late as the census, and checks that it still leads.

**Choices.** Each node could have taken the cutoffs from its own catalog when it was first asked. But a backup that is asked later would then
demand more than its primary purges, for ever. Withdrawing a common text in each round, as proposed, would have needed the command to wait
for every member's log to be cut, and a proxy could declare it again meanwhile. A flush that absorbs a segment keeps that segment's age,
since it drops no expired edge, and a trickle of writes would otherwise put the purge off.

**Two gaps** were closed later.

- A node forgot its unanswered uploads when it restarted, and never learnt that a new primary had deleted one. Writing them down would not
  survive a crash in mid-request, or a lost machine. So every term but the first assumes that there are some: it sweeps once after 15 minutes,
  and every 30 s until then if an erasure has asked. The command says in how many partitions that is so.
- An import of the bucket's former holder was spared while a session with its number was live here, and the command's own session is a likely
  one. Only a session with a fence can attach anything, so only that now shields an object of an earlier tenure, and the command waits for it.
  An import reads the tenure again behind each fence, or one that took its fence just after the sweep's look would lose its uploads.

No node can recall a request, so such an object can still come back for a minute, or for 15 if its partition's primary changes after the
command.

**Cost.** Version 3 of the segment reference has a time. Partitions with expiring edges are rewritten about every four days, once after an
import, and once after the upgrade. Traversals that read a nearly constant string lose their shortcut. Each node makes up to 17 more
listings in a round, and a term costs two. Not measured.

**Tests.** Three in `TimeLayoutTest`, `OrphanTest`, and `CommonValueTest`, with the broken variants C6, C6a, F4c and X3a.
