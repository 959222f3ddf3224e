# Reads no longer queue for the core loop

## The problem

On [96 machines](where-the-time-goes.md), a node's queue grew from 7% of slow reads' time to 41%. [On 18](peak.md) it was 58 to 67%, with no benching and no wait for the bucket. In each bad second one
node's core loop ran for 0.70 to 0.78 of the time and waited for a core for 0.15 to 0.22, while its machine was 30% idle and its read loops slept. At 80,000 a second, one such node turned away 49,806 reads.

There were three causes.

1. `CoreLoad` sent reads away at 85% of *CPU time*, which that loop can never reach.
2. A turn gave reads 2 ms. Once one read had been deferred, all later ones queued behind it, and a turn gave that queue only 0.5 ms. So the loop's capacity for reads fell just when it was short.
3. A team's long reads carry a badge of their own, and nodes took that for a rival team. One slow traversal thus put all short reads under the limits for teams, for a second. That included 32 MB of
   awaited cold bytes, which reads of the bucket filled, so that warm reads that lacked one page of the disk were shed. It was 96% of the nodes' refusals when a zone was lost.

The third was found within minutes of adding `storage_refused_reads`, which names the rule behind each refusal.

## The options

The load was `churn` on one machine. To take time from the core loops while other cores idled, **all nodes' core loops were pinned to one core, beside a spinner.** The options took turns in one cluster, for 3 to
6 s each, so a step inherits the backlog of the one before. The host was crowded, and answers were not checked in these runs. Four of six runs outlasted their time, mostly since the benchmark waits for every scan that has begun. One left nothing, and three
have the servers' metrics and no latencies. [read-loops-switches.patch](read-loops-switches.patch), against 87bed2ed, has the switches of the later runs.

| Squeezed, 3,600 a second on 4 cores, 6 s, twice | Refused by the proxy | Reads hedged | Seconds in reads of over 50 ms |
|---|---|---|---|
| Before | 18,864, 116 | 3,682, 18,714 | 190, 3,119 |
| The queue gets 2 ms of a turn | 20,581, 0 | 3,315, 28,600 | 147, 1,655 |
| No queue: the core loop hands the excess to the read loops, and sends their replies | 19,692, 0 | 3,650, 25,411 | 187, 1,636 |
| The same, after 1 ms | 14,043, 0 | 6,099, 14,649 | 572, 1,114 |
| All reads always go to the read address | 0, and 557 from the step before | 577, 722 | 20, 37 |
| **Handing over, and busy by the clock** | 0, 0 | 1,077, 631 | 92, 35 |

| µs of the nodes' loops for a traversal | 11,000 a second on 8 cores | 19,000, which was not held |
|---|---|---|
| Busy by the clock, with no handing over | 141, 125 | |
| Handing over, and busy by CPU time | | 124, 115, 128 |
| **Both** | 150, 136 | 131, 125, 133 |
| Both, but by the clock only while half a core idles | | 123, 145, 133 |
| Always the read address | 154, 187 | 122 |

Always using the read address is as good under the squeeze. It lost because it is dearer when nothing is short ([215 µs against 145](node-loops.md) on quiet cores), and gives reads and writes separate packets, which
cost a wide cluster more than its computing does.

## What each change gives

| Change | Gain |
|---|---|
| Busy by the clock: the loop's turns, with their waits for a core and its oversleeping, fill 85% of its time | Nearly all. Under the squeeze at 11,000 a second nothing was refused with it, and 25,006 requests in 5 s without |
| Handing over | None in a steady state, and **too little by itself.** It covers the tenths of a second until proxies have turned to the read address. The worst second's p99 as the squeeze began was 33 and 146 ms with it, and 369 and 205 without. That is weak evidence, and the node may still have been busy from the step before. It also replaces the queue, so the core loop refuses a warm read only when every read loop is 8,192 reads behind |
| Those two, on 18 machines | The queue is gone from slow reads' time, and a lost zone refused nothing. That build also had changes to routing |
| A team's long reads are no rivals of its short ones, and waits for the disk are counted apart | Beside scans, slow reads spent 0 to 4 s in nodes' queues in 9 s, against 37 and 72. The effect on refusals has only a unit test |
| Reads come back by a whole second's mean | **Not measured.** At first one bad tick kept them away for another second, and read loops still had half of the work for 3 s after the squeeze, at about 45 µs more a traversal |

**The cost.** On 8 full cores a core loop also waits for a core, so reads now leave it more often. That is about 7 µs in the table, of 365 in all, and the handing over may add as much. Separate runs at 17,000 a second took 371 to 411 µs
afterwards, and 333 to 353 before, but on different hosts. They came before the last change. A light load and an idle cluster were not measured. Neither rule acts there.

## What failed, and wrong guesses

- I expected handing over to be enough, since it costs no packet. But the core loop still decodes, encodes and sends, and every reply waits for its next turn.
- I expected the clock to hurt a machine whose cores are all short, and built a test for idle cores from `/proc/stat`. It changed nothing: at its peak the machine still has about one idle core.
- **Threads of their own for long scans,** with and without a lower priority, were built and taken out. In turns beside four scans, slow reads took 78 and 88 s with them, and 208 and 15 without.
- Refusing reads early for lack of CPU was not built. The other copies are colder, and a warm read costs about as little as its refusal.

## What stands in the way

**Scans.** At 12,000 a second beside `scans:4` nothing was refused, but the first two seconds had a p99 of 549 and 533 ms, and seven later ones of 104 to 204. That run had the scan threads for part of the time. Of the 601 s that slow reads took
as the scans began, 246 were in the proxy's admission, 143 in its stalls, 79 in nodes' stalls and 8 in nodes' queues. The servers used 7.5 of their 8 cores. So scans must be paced from their start, which only the proxy can do.

**20,000 a second on 8 cores** needs 400 µs at full use, and about 330 to keep the one core that idles. At 19,000 it took 365, and latency rose to seconds. Reads are 48% of the nodes' loops, or about 55 µs:

| Percent of the loops, at 18,000 a second | |
|---|---|
| Walking lists, and finding their records | 16 |
| Prefetching, which is waiting for memory | 11 |
| Cold reads | 10 |
| Decoding, setting up, replying | 3, 3, 2 |

Even half of that would be 8% of the whole, and no one function has over 4.2% of the loops. So nothing there was changed.
