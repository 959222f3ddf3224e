# Pins: how a long read keeps its version

## The problem

Versions live only in memory, and a flush at F ends every version below F. A running snapshot holds flushes back, but for a minute at most, and for
two seconds when memory is nearly full, since one idle reader must not stop everyone's writes. So an export of a large graph beside writes could
never finish, and a backup had nothing to stand on. With pins turned off, the simulator's long reader (`LongReadTest`) fails in 6 seeds of 6.

## What a pin holds

The first design had a reader pin "its manifests and changes". The options below were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Keep the old memory table, by a reference | Nearly no code. But it holds up to 512 MiB a node for each pin, outside the budget, and a restart or a move loses it |
| Keep the log back to the pin, and replay it for the reader | It survives moves, but the log is in memory too, and every joiner is sent it |
| Stop a flush at each pin, and go on with another | No new code in the store. But each pin costs a round of upload, replicate and install, just when memory is short |
| Write a side segment for each pin, with all changes up to it | One round, but k pins cost k times the flush, and slow queries are most common in an overload |
| **Cut one flush's output at each pin** | One round, and each change is written once. The pinned version is a prefix of the new list of segments |

The manifest carries those prefixes. That was the real gain: replication, joins, restarts and the garbage collector already follow the manifest, so
none of them changed. The read path tests `version >= F` as before, and looks for a pinned view only where it used to refuse. The store's model test
reads at random pins between flushes, merges and imports.

With many pins the prefixes [proved too dear](bugs/idle-transactions-took-the-caches.md), and their segments are now written beside the flush's own.

## Who knows of a pin

The first design made pins log records. But the thing to get right is a race: the news that lets a flush pass a version must not overtake the news of
its pin. The first travels in ticks and heartbeats, so the second goes in the same messages, and there is no race. Nothing is stored, a dead reader
needs no clean-up, and a lost pin is safe, because a copy without the prefix refuses.

Three things were wrong at first.

- **A new leader has not heard of a stalled reader.** Nodes ended a pin once the leader had heard from every live session. A backup that was paused for
  8 s at a time, beside a kill of the leader, failed: its session had expired, so the new leader waited for nobody. This had been foreseen and judged too
  rare, and the first run on a real cluster met it. Now only the leader that named a pin can end it at once; otherwise it lasts 30 s.
- **Keeping the version is half of it.** A read that found no replica failed, and a replay at a new version is no help to a long one. Pinned reads now ask
  again. Overload was at first left out, so as not to add to a storm, and the long reader failed in 8 seeds of 400 when a cold node was throttled. With that
  waited out too, 600 seeds pass. Pins are capped at 16, which bounds the added load.
- **A process that only reads never refreshed its routing**, which came with new versions. It now follows the ticks while it has a pin.

A query is pinned after 1 s, but goes on holding flushes for 10 s, so that a spell of slow queries does not cut every flush into pieces. Both times were chosen, not
measured.

## At full size

[The entry on backups](backup.md#measurements-of-release-010) has the run: an export stalled for 160 s through writes, moves, kills and an election equalled one taken at rest.
