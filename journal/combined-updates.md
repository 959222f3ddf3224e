# Combined updates

## The problem

One vertex took about 250 updates a second, however many clients there were, against 4,700 for updates that were spread out. Each loser
[held its turn](replay.md#oldest-first) through a version, a read, a prepare and a commit. Additions that commute would not serve
`WHERE m.balance >= $x`, so the waiters now run one after another and share one commit (W40 to W42). Commuting additions were not built.

## Where it departs from [the first design](batches.md#combined-updates)

| That design | Built | Why |
|---|---|---|
| A statement may read anything, under the earlier ones' writes | Only the rows of vertices that it writes or guards, and the group holds them | That design **breaks snapshot isolation**. See below |
| Keep the contested row's answer | One fetch of all rows that the lost attempts touched | A payer's row, or a key's record, would cost each statement a round trip, one after another |
| The first waiter leads | A group has a fiber and a lifeline of its own | The leader's timeout or termination is then no special case |
| Errors are held until the commit | One that fails leaves, and runs alone | Its error is then always true of a real snapshot |
| A new phase and a third kind of stake | Neither | A member is `Running` and has prepared nothing |
| With the feed on, a share is a list of sections | Nodes always store the sum. A statement's own changes ride inside its capture | The memory table, the limit on rows, indexes and rebuilds never meet two changes of one row |
| The feed's order and cursors gain a number | The proxy sets aside the ids after the group's own | No cursor, archive file or reader changes |

**The anomaly.** A group reads at S and commits at C. Its second statement sees the first's write, which belongs to C, but not a rival's
write of another row between S and C. A reader in between sees the rival and not the first. No single order explains both. Checking such a
read at the prepare, as W11 does, is not enough, since the rival may commit after the check. So a row that was only read gets an empty
exclusive patch. Holding any row that a statement reads would make every group contend for, say, one row of settings. So a statement that reads
a vertex which it neither writes nor guards leaves. That also means that no statement in a group ever waits for storage.

## Taking turns between proxies

Primaries refuse a prepare, and keep no queue. So each commit goes to whichever proxy's try began at the right moment, and the wait is
geometric. In the simulator, with 2,500 debits a second and about 4.5 ms for a commit, p99 in ms:

| After a commit, a line rests for | 2 proxies | 8 proxies | Prepares for a commit, with 8 |
|---|---|---|---|
| Nothing | 82 | 240 | 17.7 |
| 0.95 of its last rest, and a quarter of the time lost, counting at most 4 commits' time | 17 | 72 | 6.3 |
| 0.98, a quarter, 2 | 16 | 71 | 5.4 |
| 0.9, half, 4 | 16 | 64 | 5.7 |
| 0.9, half, 2 | 17 | 82 | 7.1 |
| 0.9, all, 2 | 18 | 70 | 4.8 |
| 0.95, half, 2 | 17 | 73 | 5.1 |
| 0.95, all, 1 | 19 | 62 | 4.1 |
| **0.97, half, 2** | 17 | 57 to 60 | 3.7 to 4.1 |
| The same, kept as a multiple of the latest commit's time | 30 | 71 | 4.1 |

These are single runs of one seed, of 3 to 5 simulated seconds. The last row was meant to adapt to slow clusters. It lost, probably since a
commit's time varies by a tick, and that then scales the whole rest.

## Measured

On 8 cores of a crowded machine, with three storage nodes, 64 partitions, and the client on another core. All counts were exact.

| 64 clients of the JavaScript driver, updates a second | Spread out | One vertex | Share |
|---|---|---|---|
| Before | 4,698 | 256 | 5% |
| A proxy of 16 threads, three runs after one to warm up | 5,374, 4,235, 5,465 | 5,173, 4,493, 4,626 | 96%, 106%, 85% |
| One of eight proxies, with two threads | 4,751 | 5,438 | 114% |
| One of eight proxies, with one thread | 4,744 | 3,501 | 74% |

| 5,000 guarded debits a second, offered at a fixed rate | Served | p50, ms | p99 | ms between commits |
|---|---|---|---|---|
| Before, one proxy | 155 | 7,400 | 10,800 | |
| One proxy | 4,975 | 30 | 42 | 15 |
| The same, spread over 100,000 vertices | 4,975 | 14 | 23 | 3 |
| One proxy, each also crediting another vertex and adding an edge | 4,971 | 38 | 73 | 21 |
| Eight proxies, with rests of at most 100 ms, two runs | 4,943 | 129, 121 | 1,200, 1,260 | 21, 20 |
| Eight proxies, with rests of at most 250 ms, two runs | 4,954, 4,960 | 29, 40 | 79, 430 | 5.6, 8 |

The last row also has other changes to ticks and backups, so the longer rest may not be what gained. In their first 15 s, eight cold proxies
on those cores had a p99 of over 4 s.

**The target of 50 ms through eight proxies is missed.** A fair round is eight commits, which is 44 ms at best, and 120 ms when
[pacing](pacing.md) makes each take 15. Only one group for the whole cluster can do better, which means forwarding a busy row's statements to one
proxy. A queue at the primary would cut the tail, but not the round.

## Wrong guesses

- A statement that a group could not take was at first told that it had lost again. That loss seemed short, so an update of 12 s took a
  turn and held it for 10, where it should have kept nobody waiting. `SlowUpdateTest` caught it. Such a statement now takes the step that its
  first loss called for, and one that has read edges never joins.
- A proxy's threads take turns too, and a connection whose transactions take over 50 ms [goes back to its own thread](active-loops.md). With
  many threads that would sustain itself, so time in a group does not count. This was reasoned, and was not measured without the change.

## Left out

- **Managed transactions** show their rows before they commit, so they cannot see each other's writes. They still take a commit each.
- One group for all of a proxy's threads. It needs statements that hand the rows from thread to thread, which the simulator cannot check.
- A group waits for its version before it fetches. Running at the last known version, as W11 does, would save one trip of four.
