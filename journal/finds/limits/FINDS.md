# Limits: the fixes of C1 to C5

Tested at 1aba9a9a, on a machine with a load of 80 to 180.

## 1. Cached large rows are not read while the bucket hangs (AVL9; broken by 9dafd111; mostly fixed)

`bucket-outage-stops-cached-large-rows.js`. Nodes have a heap of 580 MiB and `--memory 64m`, and rows of 16.5 MB in their disk caches. The bucket is paused, and
nine more such rows are written. 3 to 5 of 6 reads then get no answer, for as long as it was watched (over 70 s). The same reads answer in the outage before
those writes, and in 0.4.0 after them (114 ms). It showed in 2 of 3 runs. It did not show with 15 MB rows at 600 MiB, 12 MB at the heap of `up`, or 3 MB with the feed on.

Cause: a flush keeps its claim on the ledger while its upload waits, and a read of a large page waits behind it.

Fixed by "Read cached large rows while jobs wait for the bucket" (2 of 2 runs pass). What stays, by reading, with no test: such reads wait until the node finds the
bucket out of reach (up to about 10 s), and for as long as only uploads hang.

## 2. The upgrade run fails SEAMLESS (not attributed)

`verify --planned --feed --catalog --upgrade-from` 0.4.0, seed 1, went forward, back and forward, and finalized. 29 checks passed (COPY and IMPORT were not
tried), and SEAMLESS failed for 4 of 86,602 requests. Other clusters ran on its four cores meanwhile. It was run once, and not on 0.4.0 alone.

- One auto-commit read got "The transaction's version is no longer stored" after 2.4 s, on the way back to 0.4.0.
- Three `Retain` calls got "Someone else has changed a setting meanwhile". One took 3.3 s, in a mixed cluster. Two came after finalizing, as proxies restarted.
  That refusal is older than these commits.

## What held

- `catalog-survives-restarts-and-restores.js`: roles, privileges, constraints and indexes at level 4 are the same after a rebuild, a kill of everything, and a
  restore of the latest time. It has no users. The restore began at a checkpoint taken after the rebuild.
- `paused-proxy-stops-large-reads.js`: a paused proxy does not hold up another's readers of 4 MB rows. Beside 90 such readers one client got 7 answers in 4 s, and
  19 in 0.4.0 (one run each).

## Tests that the commits altered

| Test | Verdict |
|---|---|
| `RoutingUpdatesTest`, `LongReplayTest`, `PatientFollowerTest`, `StarvedFollowerTimeoutTest` | As strict. Only signatures changed |
| `EditionsTest`, `ElectionTimeoutTest`, `FetchedBytesTest`, `MemoryAccountingTest` | As strict. Cases were added |
| `ShortReadTest` | As strict. The same request is built by a helper, and a case was added |
| `SoundHistory` | Stricter: a catalog's bytes, and not its version |
| `MemoryLogGroup`, `Run` | No check was loosened. Five seeds in 13 now play differently |
| `MessageMemoryTest` (3d64016c) | It follows a changed rule: a stalled sender is now hung up on. It still shows that the second message arrives, and now requires the hang-up. It no longer shows that the stalled message is delivered |

The rewritten broken rule A4 was not read.

## Leads

- `paused-proxy-stops-writes.js`: after a proxy with large writes was paused, another's write of 6 MB took 3.9 s, and small ones 0.4 s. One run under heavy load, with no
  control. `Arrival` gives each stalled connection 3 s in turn, and a sender whose window stays shut for 3 s breaks its connection (`TCP_USER_TIMEOUT`).
- `RestorePoint.Builder` applies differences across epochs that overlap after a rebuild (Q10). Restore from a checkpoint before the rebuild.
- By reading, C5's gate on terms is sound. No run aimed at slow links, votes or a hanging disk.
- d8965ac4 charges paths and procedures' rows, so statements near `--query-memory` that 0.4.0 ran may be refused. Not tried.
