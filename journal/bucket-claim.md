# Proving whose bucket it is

## The problem

Release 0.1.0 trusted its flags. Three losses were reproduced from that. A node given a mistyped bucket flushed there, cut its log, and left manifests
that named objects in a bucket that nobody else read. A cluster started from copies of the disks swept the original's objects away, since by F4 they were
garbage of earlier terms. And a replacement cluster's `backup --keep` rotated out the backups that were all that was left. All three have one cause: a
process acted on a store without asking whose it was.

## What was considered

Nothing here was measured against an alternative. The options were judged by the cases that each gets wrong.

| Option | Why not |
|---|---|
| The first node to find no marker writes one | A mistyped bucket has no marker either. Only the directory can remember that the cluster already has a bucket |
| The first node's bucket wins | If that is the mistyped one, every correct node stops. Two of three stewards must now show each other a vote in the bucket |
| Conditional PUTs as the lock | Not every S3 server has them, and they would not say which of two copies is the original |
| The marker holds the nodes' addresses | Nodes change address whenever they restart in a container. The directory's addresses are fixed by design |
| Each node compares its own `--directory` flag | One node may name the members by address and another by name. The leader now logs its `--members`, so all processes judge the same thing |
| Addresses alone | Old copies of all disks, started in place of the original, have the right addresses, and would sweep the newer state's objects |
| The marker holds the directory's version | A copy's version rises as it runs, and in the end overtakes it |
| One object for each renewal, the old ones deleted | It has no late-write race, but every explanation needs a listing, which loads the SDK in each node |

What remains is a serial that rises in the directory first and in the marker second, and only from a marker that matched. A copy that is behind can never
renew, so it stays behind. A paused steward's PUT can set the marker back, which a steward that has had a proof mends.

## Stop, or wait

A wrong bucket at start stops the node: as a member it would take primaries that it can neither read nor flush. The same finding in a node that has had
a proof does not, because then the bucket has changed and the caches may be all there is. A copy waits, so that a hand-over needs no restart.

The first draft of the hand-over told the directory and then wrote the marker. The new owner's nodes would have met no marker in between, and stopped. Now the marker
goes first, a lease passes, and the marker is read back, since the old owner's steward may have been in mid-renewal.

## A false alarm

A node that had been cut off from the directory found a marker ahead of its own claim, and told operators that another copy had used the bucket. Its claim was only
stale. The finding now stops writes at once, as before, but is reported only when the directory has gone on answering for 0.6 s without changing the claim. Numbering heartbeats would
prove that the claim is fresh, but would change two messages for the sake of a log line.

## Missing objects

Counting failed reads would have been cheaper than an audit, but it is wrong both ways. A replica that lags reads objects that were rightly deleted, and
a warm cache hides a real loss until the day that it matters. So a failed read only moves an object to the front of the audit.

## Backups

Letting a new cluster add to the folder, and pruning only its own, would have kept a timer working after a restore. But "the latest backup" would then be the empty
replacement's, and the timer's exit code 0 would hide that. So the folder is refused. Looking for relatives found two more: `--keep` deleted backups that it
could not read, those of a later format among them, and counted them towards the number kept.
