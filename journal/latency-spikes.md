# Where the spikes came from

`fraud` had spikes of 0.2 to 0.9 s with and without faults, moves doubled its p99, and a returning node brought seconds of refusals. We had
guessed at fsync stalls, log recycling and Raft snapshots. None of them showed up. Every figure here was measured on 8-core virtual machines,
with all servers on 6 cores, mostly in single runs. One machine's CPU a traversal varied by a third within minutes, so small differences mean
nothing. The current figures are in [docs/failures.md](../docs/failures.md).

The method that found everything was one table with a row for each second: the latencies, each kind of thread's CPU from `/proc`, system time, and
every safepoint over 12 ms. Each run paused, resumed, killed and restarted a node, and killed the leader, at 8,800 traversals a second.

## The first flush

The worst second was always the 79th, whatever the faults. Logs grow in step, so all 1,024 partitions fell due together. The flush code had
never run; the readers met a second segment for the first time, and were thrown back to the interpreter (100 deoptimisations a node in two
seconds); and each new primary listed its folder, which loaded the AWS SDK. Compilers took 1.9 cores and flushes 0.5.

| Change | That second's p99 |
|---|---|
| None | 141, 362, 403 ms |
| Compiler threads at nice 19 | Two seconds of refusals. The hot code stayed interpreted for longer |
| `PerMethodTrapLimit=0`, so that untaken branches are compiled too | 38, 80 ms, at the same CPU a traversal (353 against 348 to 367 µs) |
| `FlushHand`: flush early, at a pace that rises with the cube of memory used, and list folders later | No such second: 13 to 25 ms at worst |

Both are kept, since a first failover also takes new branches: with the flag its second was 26 and 29 ms, and without it 48 and 79.

## Page faults inside collections

Young collections that copied the same 8 MB took either 2 ms or 10 to 40, and the slow ones came with system time. The heap was growing, and
the first touch of a page is very slow in a virtual machine. Reads hedge around a pause, but every write waits for all three replicas.

| Heap | Pauses over 12 ms in 100 s | The median second's p99 for writes |
|---|---|---|
| As it was | 98 to 106 | 20 ms |
| Without huge pages | 58 | 18 ms |
| All touched at the start | 1, 10 | 13, 19 ms; but a restart took 3.5 core-seconds more, and p99 went to 121 and 360 ms |
| Touched a little ahead, by `HeapToucher` | 20 to 35 | 12 to 15 ms |
| That, with a young generation of fixed size | 9 to 21, mostly in the restarted node | |

This was also the cost of moves. A move loads a segment, so the heap grew faster. We had blamed the balancer's plans and the proxy's routing
tables, and changed neither.

## The second minute

Quiet runs had a spike of their own (p99 from 5 to 34 ms): two minutes after an import, every resident segment was copied to the disk cache at once.
Giving each its own second only moved the burst: a standby's copy is put off while any served one is being made, which was now always, and all of
those then went together. Each now retries only in its own second of each minute, and a quiet run of 105 s at 12,400 a second had no second over 14 ms.

## A returning node

Its 1,024 joins ran at once, through cold code, so they are now spread over about three seconds when the primary is busy. Its share of reads grows over nine
seconds (`EaseIn`): at 60% of peak, the second in which they began went from 18 to 28 ms to about 15. What is left is its JVM starting, compiling and loading 500 MB on the cores that the others serve from. Two collector threads in place of six made no clear difference.

## Adding a node

Filling a fifth node in ten seconds quadrupled p99 (5.6 to 25.6 ms), so a busy cluster now evens out 2% at a time, the pace that `churn` showed to be nearly
free. Refilling a drained node then had a p99 of 10.0 and 13.4 ms, beside quiet runs of 8 to 20.

The fifth node had been a cliff of its own, since it [set off the pacing of writes](scaling-out.md). A first move also met traps in compiled code,
as [a first flood](fair-shares.md#the-first-flood) did. Those cures went in together with two more: an added node is eased into its reads as a
restarted one is, and a busy cluster drains in 17 s where it took 11.5.

| At 12,400 a second: quiet, then during, p99 in ms | Before | After |
|---|---|---|
| From 3 nodes to 4 | 4.5, 13.3 | 5.2, 9.0 |
| From 4 to 5 | 6.4, 18.0 | 5.9, 9.8 |
| One of 4 is drained | 5.8, 24.2; 6.5, 8.8 | 5.5, 12.9; 7.2, 9.7 |
| One of 5 is drained | 15.4, 315; 14.3, 18.3 | 7.8, 10.3; 6.3, 11.0 |

What remains of a drain is about half a core more on six: new pages of the heap, the joins, and plans on the loop that answers ticks. Plans that stop
early and come half as often took a little off the directory, but gave no gain that we could see, and are not kept: on busier hosts, pairs were 7.3, 20.7;
37.6, 12.2; 10.0, 24.3; 9.9, 13.8 for drains, and 6.0, 13.7; 10.3, 16.4 for added nodes.

## The writes that a failover frees

With three nodes, every write waits for a paused one, and 5,000 then finish in one instant. At 12,400 traversals a second, a process's first
pause was far worse than its second (79 against 9 ms). We blamed the crowd, and spaced it out more and more, before buckets of 25 ms showed a
single stall of 50 ms at the moment of the failover: the directory was running nine stream pipelines for each partition, in the interpreter.

| A first pause, on one machine | That second's p99 |
|---|---|
| `Backlog` lets a late commit go every 150 µs | 61 to 106 ms |
| Every 400 µs | 63, 79 ms |
| That, and suspecting after 350 ms in place of 500 | 20 ms; not kept, since a restarted node's collections reach 220 ms |
| Every 400 µs, the fiber left asleep meanwhile, and resends to new primaries spread over several sweeps | 35, 55 ms |
| That, and plain loops in the directory: 7 to 10 ms for 1,024 partitions | 22 to 28 ms |

`Backlog` is now gone. Benching cut the wait for a paused node from about 900 ms to between 100 and 200, so the crowd is a fraction of what it was, and flow
control sends it in batches. We paused one of three nodes for 3 s under `fraud` at 9,000 traversals a second (size 0.5, servers on 7 cores, at `e3dd6ca`):

| | Slowest write, and traversals' p99 in the worst second, ms |
|---|---|
| With `Backlog`; the last two runs without early reads | 131, 53; 196, 102; 128, 47; 97, 34 |
| Without it | 131, 58; 148, 81; 198, 113 |

The traversals' tail follows the length of the stall either way. For equal stalls it is about a tenth longer without `Backlog`, which is less than the runs
differ by. That does not pay for three time constants and a delay of up to 300 ms on writes that are late already. It was not measured near the peak.

A killed node was noticed after 300 ms, in case its connection had only broken. A live node now calls again at once, so 50 ms will do. The
longest pause in writes went from about 400 ms to 200.

Serving the newest first, which keeps an overload's answers fast, turned a stall of 60 ms at 80% of peak into a p99 of 300 to 990 ms: the
oldest waited for the whole queue to drain. It now applies only while the queue grows.

## Restarting everything

`up` took 6.5 to 11 s at 16,384 partitions, and under load the cluster then stayed collapsed for over 20 s, at 1,024 partitions too.

- The directory lost its leader four times in ten seconds. Its election timeout was 150 ms, while its loop ran uncompiled over 16,384
  placements on starved cores, and each new leader had to collect the nodes' reports again. A new member now starts at 1.2 s.
- Queries' cold reads, 141 requests each, went ahead of the loads that would have ended them. When everything fits in memory, a reader now
  starts its object's load and waits for that. A small object also takes one request where it took two.

| At 5,000 traversals a second, from `up` until p99 is under 50 ms | Before | After |
|---|---|---|
| 1,024 partitions | 17 s | 10 s |
| The same, on a slower machine | Over 24 s | 17 s |
| 16,384 partitions | | 13 s, and `up` returned after 6.2 |
| The same, on the slower machine | Over 24 s, with no progress; `up` took 15.5 s | About 28 s, with the backlog falling; `up` took 11.6 |

What remains is eight JVMs compiling at once, and the backlog of an open-loop load.
