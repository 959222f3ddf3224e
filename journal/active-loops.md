# As few loops as the load needs

[Pacing](pacing.md) has since brought the rest between turns back, and changed how many loops are active.

All figures are measured, on a 32-core virtual machine that was busy with other work. Runs in turn meant nothing there, so the variants ran at the same time, as
proxies of one cluster with an equal share of `fraud`. Compare only within a row.

## The problem

The cluster took nearly the same CPU at 4,000 traversals a second as at 8,000: 4.9 and 4.8 cores of six. The proxy's profile was flat, with no method of ours over
1%, and a third of it in the kernel. I had set out to cut copies and allocations. But no compiler flag or collector [moved it by over 10%](collector.md#the-flags-reviewed),
while the number of loops did:

| At 2,000 traversals a second for each proxy | 4 loops | 2 | 1 |
|---|---|---|---|
| The proxy's CPU for a traversal and its writes, µs | 703 | 507 | 338 |
| Of that, in the kernel | 257 | 175 | 102 |
| Times that a loop went to sleep | 2.25 | 0.93 | 0.25 |

The Java half shrinks too, since a loop that wakes for one message finds its code and data gone from the caches. So the cost of a message is mostly the cost of a
turn, divided by the messages in it. Connections were dealt out evenly, which makes turns as small as they can be.

## Options

| Option | Result |
|---|---|
| Fewer threads by default | The peak needs them |
| Several lanes on one thread | Not built. Each lane has its own connections to storage, so nothing would be batched |
| Choose a loop for each request | Not built. It costs two hand-offs a request, which is what we want to save |
| **Move connections between transactions** | Kept. A move is two `epoll_ctl` calls and one hand-off, and is rare |
| Let a loop rest between turns | Built, and not kept: see below |

| The proxy's CPU a traversal, µs, with four loops allowed | Even | Packed, first rule | Packed, and merging sooner |
|---|---|---|---|
| At 1,000 a second | 1,015 | 672 | |
| Its sleeps a traversal | 9.7 | 3.8 | |
| At 2,000 a second | 658 | 560 | 389 |
| Its sleeps a traversal | 4.1 | 2.6 | 0.8 |

The first rule merged loops only when the sum of their busy shares would fit, and called a loop full at 90%. It hardly merged, because that sum is inflated by the very
cost that merging removes. The last column credits a merge with 0.4 of a loop, and called a loop full at 97%. The code has 95%, since a loop's polls do not count
as busy, and one that never sleeps must still be seen as full. The number of loops doubles when one has been full for 20 ms, and falls after a second in which none was.

## What could go wrong

- **Long statements that start together** would share one loop to their end, since a fiber cannot move. So a connection is packed only after eight transactions
  in a row of under 50 ms. Loaders and reports stay on their own loops, which are now mostly free of quick work. A stall of the cluster sends every connection
  home, which is the right place to work off a backlog.
- **A storage node gives one thread to each of the proxy's connections.** Reads that are cheap for the proxy and dear for the node would have been held to one
  thread. A loop therefore also counts as full by the work that its replies report.
- **A large write has steps that cannot be interrupted,** such as growing a hash table, of 20 to 40 ms each. Yielding inside all of them would never be finished, so
  the quick connections leave instead: a loop that has given one transaction over five slices is chosen last for a second. Slices are counted, and not time, because a
  collection makes one slice long on every loop at once.
- **Admission is for each loop.** A loop whose statements queue for it is full too.

## The price

Clients that send their next query as soon as they have the last answer are paid in latency, and a busier loop has more of it. Traversals a second, with no writes:

| Such clients | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Even | 1,413 | 4,370 | 10,631 | 15,266 |
| Packed | 1,359 | 3,462 | 8,816 | 15,301 |

I looked for a way to tell them from a driver's pool under a light load, and found none: a pool reuses its warmest connections at once too.

## Resting between turns

A loop can also make its turns larger by sleeping, deaf to its sockets, until a least gap has passed since it last woke. That [gave nothing](turn-pacing.md) near the
peak, but at a light load it does. [rest-between-turns.patch](rest-between-turns.patch) has it.

| Packed, at 1,000 a second | No gap | 0.5 ms | 1 ms |
|---|---|---|---|
| The proxy's CPU a traversal, µs | 704 | 468 | 415 |
| Its sleeps a traversal | 4.7 | 1.9 | 1.1 |

It is not kept. Each hop's reply waits out the gap, so by arithmetic a lone client's traversal would go from 0.7 ms to over 2, and the CPU that it saves is CPU that
nobody was asking for. It is the next step for anyone who pays for idle cores.

## What a traversal costs now

`fraud` at size 0.5 and 7,000 a second, with its 0.75 writes a traversal, through one proxy of two loops, on the same busy machine. Packets are from `ss -ti`,
sleeps from `/proc`, and bytes from async-profiler.

| | CPU, µs | In the kernel | Sleeps | Packets sent |
|---|---|---|---|---|
| The proxy's loops | 210 | 72 | 0.34 | 1.83 to clients, 0.55 of reads, 0.78 of writes, 0.34 to the directory |
| Read loops | 131 | 21 | 0.75 | 0.53 |
| Core loops | 168 | 55 | 1.30 | 1.34 |
| Log threads | 85 | 69 | 1.90 | |
| The directory | 101 | 44 | 1.44 | 0.55 |

A warm read on the first loop now crosses two threads, the proxy's and a read loop, besides the directory's for its version. The proxy allocates 53 KB a traversal,
mostly the executor's columns, and collects it in under 1% of its time. So allocation and copying were left alone: encoding requests and decoding replies are under 4%
of its profile together, and sending packets is 28%. More than half of the cluster's CPU at this rate is on the write path.

Four small things were tried on the read path:

| Change | Result |
|---|---|
| Test three of a Bloom filter's probes at once, to save mispredicted branches in the outlier filter (5% of the proxy) | Nothing: 5.4% against 5.3. It was waiting for memory |
| Touch the filter's words for all of a hop's vertices first | 5.2% to 3.4, which is half a percent of the cluster. Not kept |
| Keep each vertex's bits in one block of the filter, and test them without a branch | 5.6% to 3.2, with two proxies profiled at once. Kept, since the proxies limit the peak on twelve machines. Timed alone, with the filter in the cache, it had gained nothing, and I nearly dropped it. It fetches 0.016% of vertices in vain, not 0.002% |
| Netty's pooled allocator in place of its adaptive one | Within 1% |

On 8 cores of a quiet machine at 13,000 a second, `fraud` took 497, 508 and 500 µs a traversal at 2fad793b, and 497, 528 and 462 at 498214b5, in turns. So the fair queues, the packed cache and
the changes above neither cost nor saved anything that shows there.

In `bench wide`'s `identity`, storage nodes' read loops take as much as the proxy, and a third of that is index lookups that visit all 1,024 partitions.

## On crowded hosts

Profiles of [two proxies among 24](wide-switches.md) showed all three loops at work, for a load of 0.2 to 0.4 cores. Reading gave two causes.

- A sixth of the traversals and a third of the writes took over 50 ms there, nearly all of it waiting. Few connections had eight quick transactions in a row, so most stayed on their
  own loops. Now a wait for the cluster counts only as far as the nodes worked for it.
- The mean load was wall time, and these loops stalled for 0.2 s in each second. Now the mean is the threads' CPU time. A loop that stays full is still found by wall time.

Together they took 11% off the CPU of 24 proxies, in turns [in one cluster](wide-switches.md#the-same-shape-again-with-no-switch-on). Neither was measured alone.
