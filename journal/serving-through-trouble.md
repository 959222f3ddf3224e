# Overload, scans and a failing bucket

[Swapping](swapping.md) ended the refusals for room. These are the causes that were left. Unless it says otherwise, a run is a single one of `churn` with
four nodes on 8 cores of a 32-core virtual machine, beside one or two other clusters. "Withheld" is the CPU that its host kept from it, and explains more of
the spread than any change does. [failures.md](../docs/failures.md) has the faults. No checked answer was wrong in those runs,
or on the overloaded machine. I did not keep that count for the others.

## Overload

`churn-overload` has 8,000 connections, and as many for cold traversals.

| Build | Size, offered a second | Withheld, s | Served | p50, p99 in ms |
|---|---|---|---|---|
| Swapping only | 4, 36,000 | 2; 43; 305 | 18,422; 10,683; 8,278 | 211, 561; 348, 1,131; 438, 1,466 |
| A square root added to the limit, and refusal on arrival | 1, 39,000 | 9 | 7,701 | 328, 1,655 |
| Also cut after three slow rounds | The same | 9 | 9,582 | 83, 1,045 |
| That, with a rest of 150 µs a refusal, not 400 | The same | 1 | 9,268 | 219, 1,835 |
| That, with 60 µs | The same | 1 | 8,791 | 210, 1,622 |
| 400 µs; 60 µs | 1, 54,000 | 1 | 14,067; 9,162 | 197, 631; 287, 1,614 |
| Also one limit for all loops | 4; 1, 42,000 | 173; 59 | 9,045; 5,929 | 383, 1,237; 182, 1,262 |

A trace of [the limit](concurrency-limit.md) showed three faults.

- A loop whose queue emptied now and then never refused, so its limit could not fall, and it never probed.
- Loops scaled their limits alike, so unequal ones stayed so: 635 beside 161. The restored test of that had one loop serve 1,470 of 30,000.
- Each probe met the other loops' crowd and raised the least wait by half, from 14 ms to over 200. I expected one shared limit to end that. It did not.

`BusyLoopsTest` then reproduced long waits with loops that work in turns, refusals that cost time, and writes that hold no place.

| In that model | Served a second, p50, p99 | With turns of far more uneven speed |
|---|---|---|
| As it was | 15,342, 81, 377 | Not run |
| All of the above | 15,539, 87, 264 | 10,272, 95, 782 |
| And a probe counts only statements that began in it | 15,652, 64, 172 | 10,769, 74, 249 |
| Or a probe that halves the waits does not raise the least | 15,218, 60, 138 | 10,080, 63, 362 |
| **Both** | 14,865, 48, 100 | 10,041, 51, 216 |
| Neither, but probing through lulls, with no drift upwards after a probe | 15,327, 56, 130 | Dropped: two tests of needless refusals failed |

**The chosen rule has not run on a quiet machine.** On one with five times as many runnable threads as cores, offered 15,000 a second, it served 2,072 at 123 and
995 ms, and the old one 3,306 at 225 and 1,548. That may be noise, or a real loss of throughput where waits have other causes. [A later run on a quiet one](peak-after-stalls.md#overload) showed no loss.

**Refusing all of the excess within 10 ms was given up.** With short rests, 29,000 refusals a second had a median of 102 ms, and less was served.

That later run's refusals had a median of 676 ms, and I looked for a queue in front of them. By reading, the time comes after them. The proxy sends the failure and then
rests the connection, and the benchmark stops its clock only when the `RESET` that follows is answered. The figures agree: 9,815 refusals a second are what four
loops allow at one in 400 µs, and at 676 ms each they hold about 6,600 of the 8,000 connections. The time to the failure itself has not been measured, and the rests stay,
for the reason above. The p99 of 241 ms for admitted requests was not traced. One candidate is the first 1.5 s, in which a queue counts as a burst and nothing is refused.

## Scans

Four scans of every transfer, at size 1 and 9,000 a second on a quiet host, took 5 to 10 s each and had 52,885 requests refused. The nodes spent 3.5 cores on
their read loops, 0.8 on collections and 1.1 on other threads. So queues were not the cause, but cores.

| Option | Judgement |
|---|---|
| A thread of low priority | Not built. It would hold up collections, and covers neither those nor the proxy |
| A fixed share of each node | Not built. It is too much on a full node, and far too little on a large one |
| **The proxy paces long reads by the short statements' waits** | It follows whatever is scarce. It cannot see another proxy's traversals |

A pace that rose by 10% a round overshot every 1.5 s in the model, with waits of 45 ms. At 3% no statement took 50 ms, and the scans got 73% of what was left.

| On the overloaded machine, at 2,500 a second | Refused | The scans took |
|---|---|---|
| Before | 60,044 | 22 s |
| Paced | 0, with a worst second of 1,138 ms | 38 s |

At 9,000 a second the paced build met only disturbed hosts, with three scans. At size 1 (59 s withheld) traversals fell 5 s behind after two benchings of
one node. At size 4 (173 s), with 10,000 connections, 25,142 requests were refused, some before the scans, while 100 transactions were idle. Nodes were benched every 9 s
throughout, so that run says little of any of the three. A scan's first 100 ms of work are not paced, and in the model that alone makes a third of a second slow.

## The bucket

In one of two outages at size 1, service collapsed after 10 s, and 3,687 reads failed with "No replica can answer in time". Some hot data must have gone cold.
By reading, two timers could do that: a move hands over cold after 6 s and more, and a primary switches to a new manifest cold after 7.5 s. I did not
learn which it was, and both now wait. `MoveTest` shows the first. Each such read also held a connection for 2 s or more, and asked no other replica, since a 503 counted as an overload.
A bucket that hangs instead still takes seconds for each read.

Holding back every move failed `StallTest`, rightly: a backup needs no warm cache. Only a move of the primary waits.

**The end of an outage is still the worst part.** After 40 s, the store's threads took 0.8 cores, other threads 1.3, compilers 1.2 and the blob service 1.0. Three
nodes were benched within 1.3 s, and service lagged by over 3 s for the 11 s that the run had left. At a lower rate, the bucket got about 1,000 deletes and 2,300
reads in the first two seconds, against a usual 200 reads a second. Nothing paces that backlog. Pacing it, and not benching while all nodes are short of
cores, are the next things to try.

[Four writes were refused for room](check-of-feed-rights-and-lookups.md#seen-and-left) 10 s after another outage, around a node's restart. That was not reproduced. By reading,
a node calls its flushes stalled as soon as any one has been owed or running for 2 s, even if the bucket answers again. A write that does not fit is then refused at once,
unless the tightest replica says that it is swapping. It does not say so while it is still under its threshold, or after a round that had too little to move. So such
refusals need neither an outage nor a full swap space. Whether those four came that way is unknown.

## Not examined

Two of eight nodes stood still for 60 ms in every 80, for 15 s, at size 2 on a quiet host. The first three seconds' p99 were 1,065, 264 and 110 ms, and the rest were
within 66. That run was still warming up, and had refused 675 requests in its last step of that.

Every process was killed only once, at 1,500 a second on the overloaded machine. `up` took 57 s there, which says nothing of a quiet one.
