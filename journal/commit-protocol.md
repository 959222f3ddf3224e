# The commit protocol, as a storage node runs it

The rules are in [docs/protocol.md](../docs/protocol.md). The shape came with the design: persist first, then publish, so that
the version, the routing and the commit decisions all come from one log and any replica can answer. It came with a randomised model
(5.1 million runs; not ours) that had no torn writes, threads or indexes. This page is what we decided inside that shape, and the
holes that the prose left. Replication has [its own page](replication.md).

## Why not the usual two

| Option | Why not (reasoned, not built) |
|---|---|
| Two-phase commit, with the decision in a participant | A reader that meets a pending write must ask that participant, or wait. A traversal touches about 180 nodes at the target, so it would do that all the time, and depend on each |
| A log tier first, and storage that follows it | A replica may lag the read version, so a read waits or is bounced. Here a replica holds every write before its version exists |

The price is paid by writers, who wait for two durable steps in a row, and by readers that meet a committed write whose outcome has not
arrived. We measured the second. In 70 s of `fraud` at 9,000 traversals a second, with one node killed and one paused, 4,613 of 3.4
million requests were asked again with verdicts: 0.13%. So we did not build the variant that returns pending rows with the answer, nor
the one in which the proxy tells backups directly.

## Decisions

**No undo.** Truncation must make a transaction pending again, and bring back nothing that a flush let go. An undo log in the memory
table would be a second path through the most delicate code, run only in failovers. So a truncated partition is rebuilt by replaying its
log into a new object, which readers see in one step. That needs the log in memory, which joins and resends need anyway, and it needs
manifests to take effect only once they are replicated. The cost is the log's bytes held twice, and a replay of one partition's tail.

**One encoding.** A prepare's bytes on the wire, less the partition, are the body of its log record, and a record is the same bytes in
memory, in an append and on disk. Nothing is encoded twice.

**No table of applied ids.** A duplicate prepare must be recognised until a flush passes it. At 44,000 prepares a second that is a hash
table of about a million entries, with a cache miss for each prepare. But a transaction commits after its snapshot, so a duplicate can match
only a commit above that snapshot. `Commits` is an append-only list with a running maximum of versions, searched from the end, and the
search nearly always stops at once. Only primaries keep it; a new one rebuilds it from the log.

**Outcomes force no sync.** Nobody waits for them but the directory's memory. They are sent and applied with the next round, which is what
keeps re-asked reads rare, and become durable with the next prepare or after 20 ms.

**One small message for each (transaction, partition).** We had planned one for each node. The transport already writes a turn's messages
in one call, and this way a reply has one status and a resend has one destination.

**Reads keep no state on the node.** A long answer is pulled with a cursor. The design allowed a broken stream to resume only on the same
manifest; the store's cursor names a place in key order, so it resumes on any replica.

## Holes, and what closes them

| Hole | Closed by |
|---|---|
| An abort can overtake its prepare, which then stays pending with no one to end it | Nothing new: the id is finished, so W6 answers "dead". A refusal therefore promises nothing about duplicates, and the proxy sends aborts to every participant |
| "Unknown id, so already applied" lets a deposed primary acknowledge a commit that was prepared under its successor | It acknowledges only a commit that is in its log or at or below its F |
| A "dead" verdict can be delayed past a change of primary | It is used only in the epoch that asked |
| "Refuse S < F" is too late if F means the installed manifest: a prepare can slip in during the upload and commit inside the flush | The floor rises when the flush starts, and a new primary takes it from the last manifest in its log, installed or not |
| The cut may drop a prepare whose abort comes after the manifest record; if that abort is then truncated, the prepare is gone | The cut looks only at records before the manifest |
| With an age limit of a minute, one idle transaction holds back every flush for longer than memory lasts under load, and all writes are refused | Close to that bound, flushes pass any snapshot older than two seconds. The reader gets a retryable error. Found by reasoning, not by a failure |
| Incarnations are small numbers, so a node of another cluster that takes over a port could answer for a copy id | Messages name a process by its random nonce. The first end-to-end run refused every read, because the proxy still sent the incarnation: the refusal was the rule working |

## Not built

The design has pins as replicated log records, so that a long scan or a backup could hold its manifest. A reader here holds only a
version, and fails retryably once a flush passes it. An export that outlasts the age limit under heavy writes therefore fails.
[Pins](pins.md) came later, in another form, and cured that.
