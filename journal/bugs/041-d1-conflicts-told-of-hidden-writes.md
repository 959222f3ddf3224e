# A serializable conflict told a limited user of hidden values

**Found by** the tester of rights (`finds/040-rights/serializable-conflict-tells-hidden-value.js` and `-property.js`).

**How it showed.** A user opened one transaction for each guess, with `MATCH (p:Patient {diagnosis: $guess})`, and made each unfit for a replay by
returning the time. A sealed patient was created. Exactly the right guess was refused. A user with no right on `Patient` at all did the same
by scanning its own label, since keys of values had no label.

**Cause.** A read's keys come of what storage was asked, and a write's of what it changes. Neither knows who may see what. Every kind of key
leaks so: a hidden vertex's existence, a hidden property of a visible row, an edge to a hidden vertex, and the wide keys of large writes.

## Options

| Option | Why not |
|---|---|
| Refuse serializable writes to limited users | They are the users for whom it is set by team |
| Give limited users only whole labels as keys | It still tells that something hidden was written, and such a writer starves |
| Writers add a key for each class of readers | A blind writer does not know a row's labels, nor an edge's writer those of its far end |
| Certify as before, and on a refusal check whether the visible answers have changed | The user changes a visible answer itself, in a snapshot transaction. Its commit then fails if and only if something checked, which is if a hidden write met it. This was the first design |
| Always ask everything again, and certify from the later version | A reader of a busy counter that it sees whole would lose to snapshot writers for ever, where it used to commit |
| **Always ask again what could meet a hidden write, and certify the rest as before** | |

## Fix

W54 in the protocol. `Clearance.mayMeetHiddenWrites` sorts each read, `Questions` keeps it, and `Recheck` asks again above the filter of rights.
The commit then has two certificates with one sequence number. Release 0.4.0's leader already refuses a commit if any of its certificates fails,
so this needs no new format, and does not wait for `admin finalize`.

A hidden write can still land between the recheck and the commit. That refusal is absorbed: the proxy checks again and prepares the same
changes, without a replay.

Keys of properties now also come with their label or type. Readers use those from level 4, when every writer lists them. That takes wholly
visible labels out of the recheck, and ends the starving of a scan by writers of another label (the tester of transactions' find 5).

Two things were nearly missed:

- The keys must also be those of the *later* answer. A sealed vertex that is created before the recheck and unsealed after it is in no answer
  at the reader's snapshot, so its row had no key.
- A read under a `LIMIT` may give other rows the second time, with no change at all. An ordered one falls back on comparing its whole answers at
  both versions. So does one that showed the transaction's own changes, whose digest says nothing of the stored graph.

## What the fix broke

The tester of the fix found four new bugs in it.

- **Write skew across a change of rights.** Reads were kept only while the user was limited, but after a refusal *all* keys were certified from
  the later version. A user who was denied, or given back, an unrelated type in mid-transaction had reads that nobody asked again. Such a
  refusal is now a loss. Keeping every serializable user's reads would also have done, at a digest of each row for those who gain nothing.
- **A limited writer starved at a busy row.** The recheck came before the prepare, to keep locks short. So it lost there every time, never met the
  conflict of its row, and never got the lock that follows from that. The prepare now comes first, and lapses after 500 ms as an early one does.
- **A batch of 200 vertices refused readers of other keys,** for every user. With two keys for each value, it passed the limit of 2,048 and stood for
  its whole label. I had noted that as a cost, and it was a bug. The second keys now count apart.
- **`EXISTS` at a busy vertex lost to edges that it never needed.** A cut read whose rows differed was compared whole. It now holds if the rows that
  it gave are still there (`TakenRows`).

It also found a read that the fix had missed. An edge is looked up by a unique value through the constraint's entry, which is read without the
filter, like the checks that keep the graph sound. A hidden edge that took the value had the guess refused. Such an entry is now guarded. If it
has changed, the recheck asks the scan that it stood for, which is slow but rare.

## Cost

- A limited user's serializable writer takes one more tick, and makes its guarded reads twice. Where the fallback is needed, it reads the whole
  list or label twice more, which is slow at a supernode.
- It loses to a snapshot writer that changes what it saw in a guarded read. It used to commit on the old answer.
- A write lists two keys for each value, and a certificate may take 64 KiB, where it took 32.
- Other users, and `churn`, pay one test for null for each read.

## What stays

- Hidden writers that meet a read's keys more often than a recheck takes still hold it up, and can starve it. That needs locks on what was read (C8).
- Under either isolation, writing a row conflicts with a write of its hidden properties. That tells that the row was written, and no value.
- Two `MERGE`s of one value conflict under either isolation, even if the first made a hidden vertex. That tells the value to a user who may merge
  that label. Like the conflict of a row, it ends in a replay that a client can notice. Both need the attempt to move to a later snapshot by its
  visible answers, where `ReadLog` compares the stored ones. That has not been tried.
- A hidden write during the recheck makes the commit later, and a later commit can meet a visible rival. That is time, which is not hidden.

`HiddenConflictTest` has the first three as known issues.

**Tests.** `HiddenConflictTest` meets 20 reads with 9 hidden writes, before and after `admin finalize`, and puts a write at each moment of a
commit. `SerializableReadsTest` now also runs every read against every visible write as a limited user. The broken variants are W54a to W54d.
