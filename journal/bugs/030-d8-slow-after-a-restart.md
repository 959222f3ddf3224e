# After everything restarted, service came late

**Found by** the checker of promises and by `verify`, over two releases. Busy cores were blamed, and they are a large part of it. Four causes
are fixed. **A restart on one core, or under a heavy load, still misses the promise,** so `StarvedStartTest` stays a known issue.

All runs were on a 32-core virtual machine whose other cores were busy. The same start cost 19 to 31 s of CPU from one minute to the next,
so single runs compare only roughly.

## A constraint's build went one partition at a time

`verify` with seed 9101 failed again at the first try. The five violations that it printed were a `CREATE CONSTRAINT` that took 14 s, three
writes of its label, and one other write. A run that only killed everything printed a build and four such writes.

A build sized its next pass to last a second, going by its last one. A pass has several round trips, however little it finds. Once those
took half a second, it never grew past one partition. Writes that break the constraint wait for the build (U2).

A pass that found fewer rows than one transaction takes now grows until it lasts up to ten times the quickest. The cost is a pin that is
held longer when a scan is slow and finds little. In `SlowBuildTest`, a build over 64 partitions took 36 simulated seconds, and now takes 8.

## New proxies waited for each other's dead sessions

A leader opens no session while another proxy's is live and unheard, as that may be another cluster's (W15). So with two proxies or more,
all waited for the old sessions to expire: 1.5 s, and 2.2 s under a leader that stalled. An address from which a new proxy has called no
longer counts as a stranger's. The new case of `CopiedDirectoryTest` failed without that.

## Each process built the parsers of all 18 commands

That was 380 ms of the 700 in a member's main thread, under a profiler. `Main` now builds the one that runs, which took about 180 in the
blob service. `ParserTest` covers it, but calls a new method, so it cannot be run without the change.

## New nodes waited out the silence of the old

A leader registers no node, and serves no client, until each old process is heard or suspected (W15). That took 0.77 s from its election. It
now suspects all together once each node's new process has called, and it has heard none of the old. On real processes that took 0.28 s. If a
node stays away, it waits as before. `RestartOfAllTest.newNodesDoNotWaitOutTheSilenceOfTheOld` failed without it.

## Where the time goes

In `verify` on four cores, compilers took about half of all CPU for 30 s after each restart: C2 about 1.1 cores, and C1 0.9. This is a
restart of nine processes on one core, with only the parser's fix and the nodes' compiler thresholds in every role:

| Until | Seconds |
|---|---|
| The proxies listen, and the members have compared logs | 15.4 |
| There is a leader | 17.2 |
| The dead nodes are suspected, and the new ones registered | 18.2 |
| The dead proxies' sessions expire | 20.2 |
| Both proxies are ready | 21.2 |

On four cores of a busy machine, nine processes cost 28 to 37 s of CPU, and answer after 7 to 10 s. By `perf`, C2 takes 26% of that, C1 21%,
and the JVM's own work in main threads, mostly loading and linking classes, 13%. Of our code only `Preloading` stands out, with about half of the Java samples in a
node's or a proxy's main thread. The cores are hardly idle, so what is left is not waiting.

With `churn --size 0.5 --nodes 4 --rate 3000`, which was more than those cores served before the kill, the first answers came after 11 s. Traversals then took up to 10 s
for another 11 s, on full cores.

## What did not help

I expected flags to close the gap. These ran side by side, each on one core, with the parser's fix. `up` needs another second or two.

| | Ready after, s | CPU, s |
|---|---|---|
| The flags of 0.3.0 | 18.2 | 17.3 |
| The nodes' thresholds in every role | 16.2 | 15.2 |
| That, and the cache mapped at a fixed address | 15.9 | 14.6 |
| C2 four times later than on nodes | 17.5 | 14.9 |
| That, and C1 twice as late; or less inlining in C1 | 16.2; 16.1 and 17.6 | 14.1; 14.4 |
| C2 fifteen times later | 17.0 | 14.3 |

What the compilers save, the loops partly spend in slower code. With C2 four times later, members under load took as much CPU as before.
A cache without linked classes and the JVM's load feedback changed nothing. Not tried: a cache for each role, though every process loads all
15,900 cached classes. A release archive has no cache until `keystone build` is run, and then took 37 s.

Later, with the machine busier, one core took 30.4 s. With no C2, C1 much later and no huge pages, another took 22.6 s beside it. So the compilers' flags alone will not bring
`StarvedStartTest` within its 15 s. Lowering C2's priority at the top of `main`, before the flags are parsed and the classes loaded, made no
difference that four restarts could show. `up` twice returned just as the dead proxies' sessions expired, but that was chance: queries were answered before it.

**The nodes' thresholds in every role were not kept.** They take 12% off an idle start, but nothing off an outage under load, and the end of
the warm-up was worse in all three pairs of `churn` runs. This pair differed only in those flags, with
`--size 1 --nodes 4 --rate 3000 --warmup 25 --at 8-9:kill:all` on four cores:

| Flags | The warm-up's last p99, ms | `up` took, s | The last failure was due after, s | Failed requests |
|---|---|---|---|---|
| Of 0.3.0, and of today | 33 | 24 | 23 | 89,474 |
| The nodes' thresholds | 185 | 26 | 22 | 91,466 |

Nearly all of those found no connection. So the time to serve again under a heavy load (H2) is **not fixed**.

## Every run

All but the last had four cores. `verify` had `--rate 400` and, unless said, 240 s. The earlier runs' lengths and cores are not recorded, so these may
differ. "Before" is 1ee2cf2c. **"After" has the first three fixes and also those thresholds.** All that passed, but for 7310442, [passed again without them](030-checks-of-the-fixes.md).

| Run | Build | Result |
|---|---|---|
| `power`, seed 462685 | Before | Held. After five losses of all power it served in 8.5 to 14.8 s |
| | After | Held. After six, in 5.0 to 12.2 s |
| `failover`, 648489 | After | Held. It served within 9.5 s of every heal |
| `verify --cold --copies --imports`, 9101 | Before | **Failed** `AVAILABLE`, 11 times. The recovery took 64 s |
| | Only the parser, and later compiling | Passed, in a quieter minute. 25 s |
| | After | Passed. 34 s |
| | The first three fixes, with today's flags | Passed. 27 s |
| The same without copies, for 150 s of `KILL_ALL` | Before | **Failed** `AVAILABLE`, 9 times |
| `verify --feed --copies --teams 3`, 9103 | After | Passed |
| `verify --cold --copies --imports`, 7310442 | After | Passed |
| `StarvedStartTest` | After, with members compiling later still | **Still late** |
