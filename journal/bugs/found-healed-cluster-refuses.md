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

**Cost.** In an overload, up to about 300 more requests a second from each thread. Not measured. A queue that stands for longer still refuses a read that is under a second old.

**Tests.** `ReadRouterTest.aFewReadsWaitForABurstAtANodeToPass` failed before the fix.

## Answers after over 5 s (open)

**How it showed.** 3 answers in `teams`, 5 and 21 in two runs of `txn`, and 40 in `clocks`. Each that was looked at came within 25 s of starting all
eleven processes at once, with the cores 96 to 100% busy. Only the second run of `txn` had the cores to itself.

**Cause.** Too little processor time. In that run each thread was sampled every 2 s. Starting took the cores for the first 8 to 10 s, which is all of the time
that the promise allows. For the next 30 s the JVMs' compilers took 1 to 1.5 cores, while the clients' backlog ran in code that was not yet compiled. The
cores were never idle.

**Fix.** None. It needs a cheaper start, or more cores: `txn` and `clocks` held on eight. `StarvedStartTest` is expected to fail.

It was looked at again once [starved processes no longer blamed each other](e5-benching-in-turn.md#the-second-attempt), with the same seed on 4 cores. It stayed: 23 and 13 late answers in two
runs of `txn`, 23 in `clocks` and 14 in `teams`. All but one came within 27 s of a start of every process. That one came 11 s after a start of the blob service.

| Question | Finding |
|---|---|
| Do processes say that they are ready too early? | No. Nine were restarted on one core three times. A proxy's `/ready` passed after 30 to 35 s, within a second or so of `up` returning. A read then took at most 1.0 s, and a write 2.3 s |
| Does the start wait for anything but the core? | It waits 0.75 s for the dead nodes to be suspected, and 1.5 s for the dead proxies' sessions (W15). But the core was never idle in those three starts |
| Would less compiling do? | No. With only the quick compiler, restarts under `txn` served after 11 to 18 s, against 16 to 20, and 5 answers were late, against 12 |
| Could a request be refused in time instead? | That breaks the other half of the promise, which is to refuse nothing. Nor can a process that has no core refuse |

So no rule can keep the promise whatever the cores do. On this machine a start costs about 3.5 s of a core for each process, and the promise allows 10 s from when they are launched.
