# The fixes for width, on 96 machines

[The last run](wide-tail.md) led to changes in pacing, relays, benching and admission. The simulator likes them, but it has only a model of the noise.

## The questions

1. With everything on, is `churn` served at 38,400 a second with no refusal, and at which rate does 50 ms hold?
2. Are healthy nodes still benched, or leaders replaced?
3. How many packets and syncs does it take now?
4. Do index builds and moves end within 20 s?
5. How much of the tail goes when clients favour the least busy proxy, as the official drivers do?

## The set-up

a0b6a3a7 as it is, which has no archive yet, with the seed 52903. There were 36 proxies of 4 cores, so 372 server cores with the blob services, and 6
generators. Each row is one run of `churn`, in the order given. No request was refused in a measured run, and no answer was wrong in 8.4 million. It
took 18 minutes and 129 core-hours.

**These hosts were quieter than the last two runs':** they withheld 2 to 6% of the time, against about 12. So not all of the gain is the code's, and no change
was measured by itself here.

| Offered | Seconds | Traversals' p50, p99 | Writes' p99 | Longest index build, s | Verdict | µs: storage, proxy | Packets | Syncs a write |
|---|---|---|---|---|---|---|---|---|
| 38,400 | 60 | 24, 120 | 125 | 47 | Missed | 912, 621 | 34 | 1.0 |
| 38,400, `--least-busy` | 60 | 23, 97 | 109 | 32 | Missed | 847, 610 | 34 | 1.0 |
| 19,200 | 30 | 15, 72 | 91 | 21 | Missed | 1,385, 815 | 40 | 2.5 |
| 19,200, `--least-busy` | 30 | 15, 47 | 72 | 24 | Missed | 1,405, 810 | 39 | 2.7 |
| 9,600 | 30 | 9, 27 | 49 | 17 | Held | 2,436, 1,265 | 53 | 5.2 |
| 9,600 | 60 | 9, 29 | 54 | 23 | Missed | 2,461, 1,288 | 54 | 5.3 |

| The floor, with the servers stopped and no hold | p99 of the median sender | Of the worst |
|---|---|---|
| 9,600, just as the servers were killed | 45 | 55 |
| 19,200 | 14 | 49 |
| 38,400 | 15 | 38 |

## The answers

1. **38,400 a second are served, at 2.4 times the p99 that is wanted.** No rate held for a whole minute. The floor is 15 ms, so this time the network is
   no excuse.
2. **Yes.** Nodes returned from 420 benchings in 14 minutes. Of those, 364 fell in the six minutes around 38,400 a second, in bursts of 120 a minute. At the
   lower rates there were 3 to 23 a minute. The leader was replaced three times, on margins of 16 ms, and one of those was under load. The simulator's
   noise gave about one benching, so it lacks whatever happens here.
3. Syncs meet their aim of 1.3 at the full rate. Packets miss theirs of 20.
4. Index builds do not. No run was faulted for its moves.
5. A fifth to a third of the traversals' p99. Each such run came second, so it was also the warmer.

## What to look at next

From 19,200 to 38,400 a second, these grew far faster than the load:

| | 19,200 | 38,400 |
|---|---|---|
| Segments that the storage machines sent again, a second | 22 | 1,060 |
| Hedges for a traversal | 0.03 | 0.31 |
| Cold reads for a traversal | 0.38 | 0.68 |
| Blob requests a second | 2,900 | 8,400 |

So the trouble has moved to the storage machines, which were 60% busy, mostly outside the JVM. My guess is a loop: a late node draws hedges and a benching,
both send reads to cold copies, and their fetches fill other nodes' tunnels. That was not shown. A run with hedges to cold copies off, and another with benching
off, would tell.
