# Fair shares by work

The aim: with 900 teams at 60% of the peak, one more floods the cluster with heavy and cold queries, and
the others keep a p99 of 50 ms and see no refusal. Every figure here was measured, with `bench teams`
and `bench cold-teams` on 8-core VMs (6 cores for all servers), in single runs. The flood has 300
connections that resend at once. [docs/teams.md](../docs/teams.md) has the rules, and the release's figures are [at the end](#measurements-of-release-010).
[One fair queue](flow-control.md#one-fair-queue) later replaced the separate queues that are described here.

## Why queues were not enough

Each team already had a queue in the proxy, and the next place went to the team with the fewest. That
counts statements. One place can be a scan that keeps three storage threads busy, and two guaranteed
places for each of 900 teams meant no limit at all.

I considered three designs on paper, and built the third.

| Design | Against it |
|---|---|
| Fair queueing at each resource | Teams also meet in the collector, the kernel's scheduler, the compiler and the disk, where we have no queue. It never idles, so a flood takes every core to 100% |
| A fixed part of the capacity for a heavy team | Nobody knows the capacity, and a team with 99% of the honest load would lose most of it to one small rival |
| Pace teams at the proxy, by feedback from the others' latency | It needs tuning, and reacts late |

The proxy sees all of a statement's work, since replies report the node's time and cold reads. So one
token bucket for each team serves both the quota and the share. Fair queueing stays underneath, in the
proxy's places and the nodes' read loops, for the time before feedback bites and for floods that come
through many proxies.

Work is wall time on a loop, which costs two clock reads for each resumption and each read. A thread's
processor clock is a system call. The price is that a collector's pause is charged to whoever was running;
a team's burst is large enough to hide that.

## What each step bought

| In memory, 9,000-10,000 traversals/s | The others' first seconds | Later seconds' p99 |
|---|---|---|
| No flood | | 5 ms |
| Ceiling, and turns at the nodes | 3 s with p50 up to 1.1 s, and 12,503 refusals | 10-98 ms |
| Also: replies cut at 0.5 ms, at least 1 ms paid in advance, at most two statements waiting in mid-course, and 250 ms of rest after a refusal | One second with p99 569 ms, no refusal | 19-46 ms |
| The same flood again, on the same processes | 26 ms | 23-90 ms; 37 ms over the run |

Those four changes went in together, so I can't say which mattered most. My wrong guess was that feedback
would be quick enough. A flood is all inside before its first statement has reported any cost, and one
reply could examine two million rows.

What a steady flood still costs is mostly the proxy's collector. Under the flood it paused two to four times a second for
11 to 18 ms on average, against 2 ms without, since large statements' rows survive young collections.
Pacing their processor time doesn't shrink what they hold.

| 15% in memory, disk cache, 100 teams, 3,000 traversals/s | Refusals | p99 of traversals, writes |
|---|---|---|
| No flood | 0 | 5, 14 ms |
| The flood's fetches go last | 415 | 242, 217 ms |
| Also: 5 ms paid when a read turns out cold, rounds of 256 KiB, and a team's cap counts all that its reads hold | 0 | 19, 38 ms |

A cold read reports its cost hundreds of milliseconds late, so the advance of 1 ms let all 300 in. I think
that they then filled the node's 256 MiB for fetches, but did not confirm which limit refused the others.

That run did not generalise. With 900 teams the cluster collapsed for good after 23 s, and it did so with no flood too. The cause was
[hedging to cold standbys](cold-collapse.md), and not shares.

One of my suspects was a fault all the same. The floor was a sixth of all work, in which a cold read counts as 250 µs, ten times what the
disk's costs. So the others' own misses gave the flood over a core, by my estimate, where half of one was spare. At size 6 and 60% of the
peak, 61,499 of their requests were refused. With the floor taken from processor time alone, none was in four runs, at
6,800 to 11,000 traversals a second. Those at the highest rates had fewer writes behind them, so the comparison is not exact.

Two of those four began with a second of 0.6 to 1.3 s. My own polling of the metrics made the proxy review its teams in the pause
before the run, find none active, and lift the ceiling. The two runs without polling had no such second. Keeping the level through an idle
spell would cure it, but would hold back a lone team's first 100 ms. It is not built.

## The first flood

At 15,000 a second, the first flood that freshly warmed processes met stalled them for about 3 s, and 12,000 to
16,000 of the others' requests were refused. A second flood did not. There were two causes, and curing either alone
left most of the stall.

**The hottest methods were thrown away.** `-Xlog:deoptimization` named the very bytecodes: `new EdgeScanReader` in
`PartitionReader.read`, whose constant had never been resolved; a call on a class that was not yet initialised; a lambda
and a string concatenation that had never been linked; handlers that had never run; speculated types; and calls bound
to the only subclass loaded so far.

| Tried, at 15,000 a second | Refusals |
|---|---|
| Nothing | 15,936 |
| Plan new texts off the loop, in case the parser's first use was the stall; not kept | 3 s of them |
| Load every class, without initialising or resolving; not kept | 5 s of them, on a slower machine |
| Initialise every class, and `-XX:-UseTypeSpeculation -XX:-ProfileExceptionHandlers` | 10,055 |
| Also inline less, so that a lost method takes less with it | 4,642, and no more CPU a traversal (271 µs, against 281 to 310) |
| Also resolve every class constant, and link lambdas in the start-up cache's rehearsal | 0 and 3,018, with no trap in any read path |

I had meant to run each kind of read in every server as it starts. That needs a scratch graph in each process, and covers
only the branches that someone thought of. `Preloading` covers all classes, for 0.6 to 0.9 s of CPU without the cache,
most of which is loading that would come anyway. It reaches the constant pool through a JDK-internal class. Only lambdas
depend on the rehearsal, so a rare branch of a hot method should make its lambda in a method of its own.

**A scan was not paced.** The last row's second run had no trap and stalled all the same. The ledger showed 53 statements
doing 1.7 s of work in 1.1 s, under a ceiling of half a core. To the proxy, a read that waits for its team's turn looks
cold, so 5 ms was paid for it, in debt or not, and counted as work bought. Each reply cost a tenth of that. Cold code
made the replies slow enough to be noticed as put aside, which is probably why only a first flood showed it. The 5 ms is now a
deposit, which buys nothing.

| 40 teams, 13,000 a second, the flood's first 8 s, two machines | p99 of traversals, writes |
|---|---|
| The deposit alone | 3,623 refusals; 334, 360 ms |
| The same, without the start-up cache | 242, 301; 315, 299 ms |
| Both cures | 21, 32; 20, 31 ms |
| Both, without the start-up cache | 22, 31; 28, 38 ms |

These runs had 900 teams at 13,200 a second, on builds that also held two changes that were not kept: cheaper plans in the balancer, and fewer places in an overload.

| The other teams | p99 of traversals, writes | Refused |
|---|---|---|
| No flood, 30 s | 7, 17 ms | 0 |
| Flood, 30 s | 22, 30 ms; 49, 60 in its first second | 0 |
| Flood, 60 s, on a machine shared with other work, where the run without a flood had 100, 336 ms | 25, 36 ms | 0 |
| Flood there, with teams sized by Zipf's law and a storage node killed, 30 s | 26, 39 ms | 0 |

## Not blaming the busiest team

The first ceiling cut to 70% of the busiest team's rate whenever others were late. On reading it again:
any pause or failover makes others late, so an honest team with half the load would be throttled for
seconds after each. Now a team keeps twice what it has done without harm, and only lateness that goes on
wears that away. A flood is held back from its first moment, and so never proves anything.

A paced transaction that held the turn at a contended element would have made other teams' writers wait
for its quota. It now runs on, into debt.

## Left as it is

- Quotas are divided evenly among proxies. Exchanging usage through ticks would let a team spend all of
  it at one proxy, at the cost of traffic that grows with teams times proxies.
- Within a held-back team, two long statements on a thread keep its short ones out.
- Primaries take commits in order of arrival. Only the proxy's pacing stands between a team's large
  writes and everyone else's. Large transactions were [later sent in rounds](large-writes.md), with write room shared by team.

## The rules as built

| Work | Counted as |
|---|---|
| Planning, executing and encoding rows | The time that the transaction holds a proxy's thread |
| Reads | The time that they hold a storage node's thread, which each reply reports |
| Writes | 15 µs for each change and 150 ns for each byte, an estimate for three replicas with their flushes and merges |
| A cold read | 250 µs against the share, and one against `coldReads` |
| Memory | Parameters, rows, sorts, sets, writes and unsent results, in steps of 32 KiB. A transaction that holds under 256 KiB is not held to the quota |

Sockets, ticks, flushes, index builds and sign-ins are charged to nobody, so the teams' sum is less than the cluster's processor time.

A team that is alone is limited only by its quotas, and a busy team may use whatever the others leave.

| Resource | How it is shared |
|---|---|
| CPU | When over 1% of light teams' statements wait more than 25 ms, the proxy lowers a ceiling on the work allowed for each share. It raises the ceiling again when the waits end. The ceiling never falls below a team's share of the current work, or below a sixth of the CPU in use for a team of average share. A sudden large load starts at that floor, and doubles in a second |
| | A team may keep up to twice the load that it has recently run without delaying others, so a failover does not throttle it. Lasting delays remove that allowance within seconds |
| Running statements | Each proxy thread runs 64 at once at first, and up to `--max-running` while statements queue and finish quickly. Teams that wait take turns of 1 ms of work. As many slots again are reserved for teams that are running fewer than two |
| Proxy memory | A team may use two thirds of the memory that other teams are not using, whatever its share |
| Storage threads | Competing teams take turns of half a millisecond |
| Cold reads | Teams take turns of 256 KiB at the disk cache and the blob store. One that is waiting for 32 MiB on a thread is refused |
| [Room for unflushed writes](../docs/storage.md#memory) | A team may use seven eighths of the room that other teams are not using, whatever its share. Its writes then wait for flushes |
| Logs, and connections to nodes | A large transaction sends each primary about 85 KiB, or 1,500 small changes, at a time. One row is never divided |

Turns are in proportion to shares. Among teams that have some of their turn left, the earliest deadline goes first. When a node's queue is
too long, the newest query of a team that has had its turn is refused first.

A team that is over its share or a quota is first delayed: new transactions wait to start, and running ones wait between steps. One long
statement takes only what the team's short ones leave. While two wait, the team starts no others on their thread. A large commit is paid
for once it has taken effect, which delays its answer by up to 20 s. Once its queue has lasted 1.5 s, new transactions get
`Neo.TransientError.Request.NoThreadsAvailable`, with a message that names the team and the limit.

A proxy never refuses a running statement for its share, though the statement can time out. One that alone needs more memory than the quota
fails with an error that is not retryable.

A queue that drains within 1.5 s is a burst, and nothing is refused. It is served in order, or newest first once it grows, since those
statements can still be on time.

A queue that lasts longer is an overload. A statement that has waited 10 ms is then refused with a retryable error, and fewer run at
once while a tenth of those that are served take over 36 ms. The overload ends after half a second with no refusal.

## Measurements of release 0.1.0

```sh
./keystone bench teams --peak --server-cores 0-5 --load-cores 6-7      # --skewed, --teams N, --flood KIND,...
./keystone bench cold-teams --size 6 --peak --probe 0 --rate 17000 --server-cores 0-5 --load-cores 6-7
./keystone bench overload --peak --server-cores 0-3 --load-cores 4-7   # --times N, --teams N
```

These are single runs, at size 1 unless stated, on 8 cores of AMD EPYC virtual machines. No checked answer was wrong.
`teams` spreads `fraud` over 900 teams with 2,700 connections, whose peak was 20,700 traversals a second, and offers
12,400. One more team then keeps 300 connections busy with scans, deep traversals, large collections, computation and
large writes: the first flood that those processes meet. `cold-teams` does the same to `recent`, with 15% of the graph in memory.

| The other teams | p99 of traversals, writes | Refused |
|---|---|---|
| No flood, 30 s | 6, 15 ms | 0 |
| Flood, 30 s | 21, 30 ms; 34 for traversals in the worst second | 0 |
| Flood, 40 teams, without the [start-up cache](../docs/deployment.md#the-keystone-command), 8 s, two runs | 28, 38 and 22, 31 ms | 0 |
| `cold-teams`, 3,000 a second, 60 s | 27, 47 ms | 0 |
| `cold-teams` at size 6, 6,800 a second: 60% of the peak that the same run found, 60 s | 27, 33 ms | 0 |
| `cold-teams` at size 6, 10,300 a second: 60% of another run's peak, 60 s | 34, 48 ms | 0 |
| **The same rate, with the flood and the load both starting on an idle proxy**, 60 s | 122, 191 ms, from a first second of 0.6 s | 0 |

The row in bold misses the aim of 50 ms. A proxy that has found no team active has no ceiling until its next look, 100 ms later, which lets a whole flood in. The peak of
`cold-teams` falls as writes [outgrow the window's memory](../docs/tiers.md#limits), from 17,100 to 11,300 in these two searches. At size 1 a node has only
6 MB for unflushed writes: at 4,000 a second, with 100 teams, the flood's slow transactions filled that, and the writes' p99 was 121 ms.

`overload` offers three times the peak for 60 s over 8,000 connections, and then 60% of it. A request that finds
no free connection within 5 ms is dropped. These runs had the servers on 4 cores and offered 36,000 traversals a second. A like
machine's peak was 12,400.

| | One team | 200 teams |
|---|---|---|
| Traversals served a second | 12,300 | 14,200 |
| p99 of what was served, from its intended start | 49.7 ms | **59 ms** |
| Requests refused a second | 7,600 | 7,400 |
| Requests a second that found no connection | 33,800 | 30,800 |

Many teams miss the aim of 50 ms. With 900, on a slower machine and over 30 s, it was 94 ms. Shorter runs are worse, since an overload's first
1.5 s are its slowest. Refusals end within about 0.3 s of the overload, and p99 is under 30 ms in the second after it.

In another such run, the proxy's resident memory went from 1.0 to 1.1 GB.
