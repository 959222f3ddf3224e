# `fraud` beside PostgreSQL with two standbys

Keystone keeps three copies, and its peers had only been measured with one. Arithmetic on short runs said that PostgreSQL with two synchronous standbys would tie with it.
**It does not: Keystone held 14,880 a second, and that peer ran out of cores between 8,100 and 9,000.** The aim of twice its rate is not shown.

Each row is one search with `bench fraud --peak --probe 5 --warmup 25 --seed 36919 --server-cores 0-7 --load-cores 8-11`, alone on a 32-core EPYC virtual machine. Keystone is 5aec1875.
The host withheld under 3 s in each. The last two rows ran on another machine. No wrong answer was reported.

| | Connections | Held for 60 s | Its p99 for traversals and writes, ms | Busy cores | Whole runs that missed |
|---|---|---|---|---|---|
| Keystone | 1,024 | 14,880 | 35.8, 48.9 | 5.9 | 15,922 |
| PostgreSQL, alone | 32 | 11,599 | 31.6, 32.4 | 6.3 | 13,280; 12,411 |
| Neo4j | 64 | 5,241 | 21.2, 22.4 | 6.7 | 6,000; 5,607 |
| PostgreSQL with standbys | 32 | 2,571 | 19.8, 30.8 | 2.6 | 2,751 |
| | 96 | 2,334 | 4.2, 18.8 | 2.4 | None before the search was stopped |
| | 320 | None before the search was stopped | | | 8,132; 7,600; 7,103 |

## The first figure was unfair

2,571 would have made Keystone 5.8 times as fast, but five cores were idle. The benchmark's default of 32 connections was chosen for a lone server. A commit that waits for standbys holds its connection,
and reads then queue behind it. With 96, reads stayed quick, but writes' p99 was 43 to 70 ms in every probe from 2,000 to 4,000 a second, whatever the rate. The three copies share one disk, which is the likely cause, and it was not traced.
Keystone's three copies share that disk too.

With 320, that tail was absent at low rates, which the connections alone can hardly explain. Probes of 5 s held 4,000, 6,000, 7,348 and 8,132, the last on 6.3 cores, and 9,000 overloaded it twice.
Whole runs at 7,600 and 7,103 kept traversals' p99 under 14 ms, and missed with writes' at 62 and 66. My limit of 280 s ended both searches, so **this peer's peak is not known.** The manual compares with 8,132, the most
that it held at all, which gives 1.8 times. A traversal cost it about 740 µs at 7,600, against Keystone's 399.

## Keystone's own figure fell

It held 17,300 just before release 0.3.0, with another seed and host, while lone PostgreSQL held 10,600. The ratio was 1.6 between two lower bounds, and is 1.3 between two peaks. Old and new servers were not compared on `fraud`.

## The first version

04c3f01 has no indexes or expiry, so it cannot run `churn`. It ran the small shape without them and without moves, as `bench recent --size 4 --nodes 4 --memory-percent 15 --no-flag-index --up=--disk-cache=4g`, with the flags above.
The benchmark's `DROP INDEX` was taken out for it. It loaded the graph in 71 s. **No whole run held.** Probes missed at 3,364 and 3,084 a second, and ten runs from 2,828 down to 1,538, on about 6 cores each.
It grew worse as the rate fell, so a fresh cluster may hold more than this search suggests. The search was stopped after 430 s.
