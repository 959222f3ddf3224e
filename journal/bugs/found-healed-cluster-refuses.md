# A healed cluster refused requests, or answered late, on busy cores

**Found by** the independent check of the promises (a model). A cluster that has been healed for 10 s should refuse nothing, and answer within 5 s.
There were three causes. The runs here had seed 904417, on 4 cores.

## Refused for a share

**How it showed.** A team of two large writers had seven requests refused, and an ordinary team five, soon after every process had started. One
run of the `teams` scenario did not repeat it, so it was reproduced on a simulated loop.

**Cause.** When light teams are late, the busiest is held to its share, whatever made them late: here, cold processes on busy cores. Its line then
never empties, or one commit leaves a debt of seconds. After 1.5 s either counted as an overload, although a few clients cannot make a line grow.

**Fix.** For its share, a team is refused only once over 64 of its transactions wait on one thread, or one has waited 20 s. Quotas are as they were.

**Tests.** `LateRivalsTest`. Both teams were refused before the fix, and a flood still is.

## "No replica can answer in time"

**How it showed.** It had been seen in the `index` scenario, which held this time. In `txn`, 38 of 4,498 requests were refused after the blob service had
restarted, some within 60 ms, at about 100 requests a second.

**Cause.** A node sheds its newest reads once its queue for the blob store has stood for 0.3 s, and the proxy failed such a read at once. That run
made 2.4 million cold reads, against 0.3 million in one without refusals, so a few wide reads kept the queue standing, and reads of a dozen keys were shed.

**Fix.** A read that is shed asks again every 100 ms, for 0.7 s. At most 32 a thread may begin to in that time, so a real overload is shed as before. This
replaces the asks that a read [earned by hedging](d11-one-cold-read-overloads-itself.md).

**Cost.** In an overload, up to about 300 more requests a second from each thread. Not measured. A queue that stands for longer still refuses.

**Tests.** `ReadRouterTest.aFewReadsWaitForABurstAtANodeToPass` failed before the fix.

## Answers after over 5 s (open)

**How it showed.** 3 answers in `teams`, 5 and 21 in two runs of `txn`, and 40 in `clocks`. Each that was looked at came within 25 s of starting all
eleven processes at once, with the cores 96 to 100% busy. Only the second run of `txn` had the cores to itself.

**Cause.** Too little processor time. In that run each thread was sampled every 2 s. Starting took the cores for the first 8 to 10 s, which is all of the time
that the promise allows. For the next 30 s the JVMs' compilers took 1 to 1.5 cores, while the clients' backlog ran in code that was not yet compiled. No
process was idle or waiting for a timeout.

**Fix.** None. It needs a cheaper start, or more cores: `txn` and `clocks` held on eight. `StarvedStartTest` is expected to fail.
