# Overload at the proxy

The queue and its limit were [reworked later](flow-control.md#one-fair-queue). The first figures here are from `fraud` at size 0.3, every role on 8 cores, in runs of 8 to 15 s. With 1,024
connections and no refusals the cluster then topped out near 22,000 traversals a second.

## Burst or overload

After an election, half a second of queries arrives at once, and none may fail. In an overload,
queueing only makes everyone late. The two look alike at first, so the rule is CoDel's: a queue that
has not been empty for 1.5 s is an overload, and from then on nobody waits more than 10 ms in it. A
statement holds a place only while it needs a core: not while it waits for its version, its client,
a cold read or its commit. So a stalled partition cannot fill the places.

I started with 256 places a thread. The benchmark's 1,024 connections never filled them, so the
queue formed at the client and nothing was refused. It is now 64.

## Refusing is not free

| Offered about three times the peak | Served |
|---|---|
| Refuse everything at once | 6,200 a second |
| Refuse at once, then rest the connection | 18,700 a second |

The first version collapsed, and with two proxy threads did so even just above its peak. A refusal is
two round trips (the failure, then RESET), and a socket write was about a quarter of the proxy's CPU
already. Refused clients came straight back, each turn of the loop served hundreds of them, and the
admitted statements advanced one hop a turn.

Now the failure is still sent at once, but beyond 2,500 refusals a second for each thread the
connection is left unanswered for a while afterwards. Drivers back off by themselves, and never
notice.

## Serving the rest on time

These figures were measured with `bench overload` on an 8-core VM: the servers on 4 cores, where the peak
was 8,300 to 9,500 traversals a second, and 8,000 connections. Each is one run of 15 to 60 s, offered 25,000
to 30,000. Latency counts from the intended start, with up to 5 ms of waiting for a connection.

| | Served a second | p50, p99 in ms |
|---|---|---|
| In order, but the newest first once the oldest has waited 30 ms | 10,000 | 28, 71 |
| That only while the queue grows | 9,800 | 30, 721 |
| The newest first throughout an overload, and before it unless the queue drains | 11,600 | 23, 58 |
| Also fewer places while what is served is slow | 11,100 | 21, 49 |

Taking the newest first is wrong after a stall: it made a 60 ms stall a worst second of 300 to 990 ms, since
the oldest waited for the whole backlog. But asking for a growing queue failed the other way. Once an overload
holds every connection its queue stops growing, and for the 1.5 s until refusals begin everyone was served 700
ms late. So a queue is now taken in order only if it is young, or shrinks by one for every ten admitted.

| Places in an overload | 64 | 32 | 16 |
|---|---|---|---|
| Served a second | 9,900 | 8,200 | 7,600 |
| p50 in ms | 27 | 21 | 17 |

A fixed cut to three quarters failed the unit tests, rightly: where places and not cores are the limit, it
throws away a quarter of the throughput for nothing. So places shrink only while over 1% of admitted
statements are slow, and never where hops are long.

## What is still missed

The excess is not all refused at once, and with Bolt I don't think that it can be on the same cores.

| Refusals a second | Served a second | p50 in ms |
|---|---|---|
| 7,400, with rests (64 places) | 9,900 | 27 |
| 18,500, with rests a quarter as long (32 places; 8,200 with the usual rests) | 6,200 | 26 |
| 35,700, with no rests (64 places) | 1,700 | 281 |

With no rests the proxy's two threads did little but refuse, which makes about 45 µs for each refusal: two
reads and two writes on a socket. Three times the peak leaves 35,000 requests a second to refuse. So a request
that reaches the proxy is sent its failure first, but the answer to the RESET after it takes up to a second,
and two thirds of the excess finds the client's pool empty.

Spread over 900 teams, the same overload was served at 8,300 a second with a p99 of 94 ms. Each team is then
within its two guaranteed places, so twice as many run at once. Commits in flight are bounded only by the
number of connections.

Fewer places for such a crowd were tried, at 36,000 a second for 60 s on 4 cores, where the peak was about 12,400. None is kept: one
machine's throughput drifted by more than most of these differ.

| Served a second, p99 in ms | One team | 200 teams | 900 teams |
|---|---|---|---|
| As it is | | 14,200, 59 | |
| Spare places shrink too | 12,300, 50 | 16,000, 58 | |
| Also down to a quarter of the places, slow from 35 ms, and the wait for a place counts | 10,600, 46 | 12,000, 49 | 11,700, 51 |
| That, but a quarter only when all teams are overloaded | 12,800, 43 | 13,500, 47 | 11,400, 52 |
| That, without counting the wait for a place | | | 11,000, 57 |

Counting the wait nearly met the aim, and failed `PacingTest`: modest teams were still refused five seconds after a flood had begun to yield.
Most likely fewer places lengthen that wait, which then asks for fewer places.

## Large transactions

Trying oversized input by hand found two faults. A 300 MB transaction overfilled the connection to
a primary, which was dropped with everyone else's messages on it, and ended 20 s later in a retryable
error that could never succeed. And a message too large to send threw from a timer, which would have
halted the proxy. Prepares now wait while a connection is backed up, and writes past 256 MiB are
refused at once. 
A transaction within that limit, but larger than a storage node's room for unflushed writes, then had the same fault and a
worse one: for its 20 s its pending prepares kept the node full, so nobody could write. A node that stays full for 2 s now looks for one transaction that holds half of the
room, and refuses that one for good. Refusing at once took 1 s, but would fail a stage of a large delete that a flush was about to make room for. The proxy could refuse it before sending anything, but would need every node's budget, and would
also refuse the many that fit because the bound is soft.

## Measurements of release 0.1.0

Measured with `keystone bench fraud --size 0.3`, in single short runs:

| Run | Result |
|---|---|
| `--rate 50000 --connections 3072`, on 6 cores of an 8-core VM, about three times its peak | 16,000 traversals a second were served, against 15,100 with few connections and no refusals. Their p99 from sending was 121 ms. Refusals are paced, so most of the excess waited at the client |

When clients of two proxies increment the same 16 vertices and one proxy is killed, the slowest write
through the other takes about 0.6 s.
