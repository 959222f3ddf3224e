# Where the spikes came from

`fraud` had spikes of 0.2 to 0.9 s with and without faults, moves doubled its p99, and a returning node brought seconds of refusals. We had
guessed at fsync stalls, log recycling and Raft snapshots. None of them showed up. Every figure here was measured on 8-core virtual machines,
with all servers on 6 cores, mostly in single runs. One machine's CPU a traversal varied by a third within minutes, so small differences mean
nothing. The release's figures are [at the end](#faults-and-moves-on-release-010).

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
`FlushHand` was later replaced by [flushing the longest logs](../docs/storage.md#flushes-and-merges).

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

## Faults and moves on release 0.1.0

Measured with `fraud` at size 1, every answer checked and none wrong. All servers shared 6 cores of an 8-core AMD EPYC virtual machine. Its host was
shared too, and the same build's CPU a traversal varied by a third between runs, so every run is shown. [errors.md](../docs/errors.md) has the guarantees, and
[directory.md](../docs/directory.md#failures) the timeouts.

### A process fails

Three storage nodes, at commit `5f47c45` and 12,400 traversals a second: 60% of a peak that two searches put at 19,300 and 20,600. Each cell has three
runs. In the one shown third, the machine was slow throughout: its p50 was 5.3 ms, against 1.9 and 2.2.

| Event | Traversals' p99 in the worst second, ms | Slowest write, ms | Errors |
|---|---|---|---|
| Nothing | 6 in a usual second; about 20 in the third run | | None |
| A storage node is paused | 28, 26, **412** | 897, 872, 897 | None |
| It resumes | 8, 9, **refusals** | | Retryable refusals for 3 s in the third run |
| A storage node is killed | 13, 12, 36 | 274, 262, 311 | None |
| It starts again, on the same cores | 27, 37, **refusals** | 134, 277 | Retryable refusals for 15 s in the third run |
| The directory's leader is killed | 39, 40, 108 | 60, 68, 150 | None |
| A storage node is killed at 16,500 a second, 80% of peak | 40, 31, and 26 in a run that was refusing work before the kill | 365, 344, 361 | None from the kill |
| One of two proxies is killed, at 9,000 a second | | 83, 124, 85 | Only on its own connections: 168, 205, 189 |

```sh
./keystone bench fraud --rate 12400 --seconds 100 --warmup 27 --connections 10000 --server-cores 0-5 --load-cores 6-7 \
  --at 10:pause:storage-1 --at 16:resume:storage-1 --at 35:kill:storage-0 --at 41:up --at 65:kill:leader
```

- New writes are taken again about 0.2 s after a kill and 0.6 s after a pause.
- A waiting write holds its connection, so a client needs enough for 0.6 s of its writes, or its traversals queue behind them.
- A starting JVM takes about two cores for a few seconds. Where it shares them with a cluster near its peak, that is an overload.

A [rolling restart](../docs/runbook.md#restarts) of every member, storage node and the blob service, at the same rate, had no error. Its worst second was 52 ms and
its slowest write 180 ms (one run, at `0d04112`).

### Partitions move

Four storage nodes, in alternating runs of 15 s on one cluster. Each figure is traversals' p99 over a run, in ms. There was no error.

| Commit, traversals a second | Quiet, then with 2% of partitions moving |
|---|---|
| `d897ffc`, 12,400 (60% of peak) | 6.0, 6.3; 19.5, 7.1; 5.9, 10.1 |
| `cf4f738`, 6,700 (60% of a slower machine's peak) | 20.1, 18.2; 9.3, 10.1; 13.8, 20.7 |
| `5f47c45`, 9,000 (peak not measured) | 10.2, 6.8; 7.9, 11.8; 11.8, 10.4 |

With 2% moving, p99 is 1.05 times the quiet run's in the median pair, and within the aim of 1.2 in six pairs of nine; quiet runs differ from each other by
as much.

Adding or draining a node **misses** that aim. These runs are at 12,400 a second, with the code of `1eb210a`: 40 s from an added node's start, or 18 s from a
drain's. The new node and the `keystone` command ran on the same six cores. There was no error.

| Event | Quiet, then during | Times | Took |
|---|---|---|---|
| From 3 nodes to 4 | 5.2, 9.0 | 1.7 | Over 40 s, since a busy cluster fills a node 2% at a time |
| From 4 to 5 | 5.9, 9.8 | 1.7 | The same |
| One of 4 is drained | 5.5, 12.9; 7.2, 9.7 | 2.3, 1.3 | 17.3 s |
| One of 5 is drained | 7.8, 10.3; 6.3, 11.0 | 1.3, 1.7 | 14.4 s |

The worst second was 30 ms. On busier hosts the ratios reached 2.8. With the fourth node no node has every partition any more, so a traversal costs 10 to
20% more CPU from then on.

```sh
run='./keystone bench fraud --dir D --keep --rate 12400 --seconds 15 --connections 2048 --server-cores 0-5 --load-cores 6-7'
$run --up='--storage 4 --memory 2g'
./keystone admin churn 2 --dir D/keystone; $run
./keystone admin churn 0 --dir D/keystone; $run
$run --at '0:run:./keystone admin drain storage-3 --dir $DIR'
$run --at '0:run:./keystone up --storage 5 --dir $DIR'
```

### Everything is killed

At 5,000 traversals a second, offered without a break, just before `0d04112`. One run each, on a faster and a slower machine.

| Partitions | `up` returns after | The backlog is gone after |
|---|---|---|
| 1,024 | 3.3 s, 5.4 s | 10 s, 17 s |
| 16,384 | 6.2 s, 11.6 s | 13 s, over 24 s |
